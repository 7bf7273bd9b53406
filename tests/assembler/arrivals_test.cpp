#include "assembler/arrivals.hpp"

#include <gtest/gtest.h>

namespace holdup::assembler {
namespace {

// The two that did not answer could carry the fence without the copy.
TEST(Arrivals, OneCopyIsEnoughOnlyOnceASecondHolderHasAnswered) {
  const cluster::JobRecord job{.stream = 1, .workers = 1, .first = 5, .next = 5};
  const wire::Span span{5, 5, {{"a", 1}, {"b", 1}, {"c", 1}}};
  const cluster::Poll::Reply empty{.boot = 1, .accepting = true, .quiet_for = kSecond};
  cluster::Replies<cluster::Poll> replies{{"a", empty}};
  for (cluster::BitSet& workers : replies.at("a").present) workers.set(0);
  EXPECT_EQ(awaited({}, job, span, replies, true).peers, (std::set<wire::Address>{"b", "c"}));
  replies.emplace("b", empty);
  EXPECT_TRUE(awaited({}, job, span, replies, true).empty());
}

}  // namespace
}  // namespace holdup::assembler
