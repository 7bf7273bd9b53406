#include "assembler/arrivals.hpp"

#include <gtest/gtest.h>

namespace holdup::assembler {
namespace {

// The two that did not answer could carry the fence without the copy.
TEST(Arrivals, OneCopyIsEnoughOnlyOnceASecondHolderHasAnswered) {
  const cluster::JobRecord job{.stream = 1, .first = 5, .next = 5};
  const wire::Launch launch{"", 1};
  const cluster::SourceTable table{.runs = {{.launch = launch, .sources = {{7, {.workers = {0}}}}}}};
  const wire::Span span{5, 5, {{"a", 1}, {"b", 1}, {"c", 1}}};
  cluster::LedgerState ledger;
  for (const wire::Seat& seat : span.seats) {
    ledger.peers[seat.peer] =
        std::make_shared<cluster::Stored<cluster::PeerRecord>>(cluster::PeerRecord{.boot = seat.boot});
  }
  const cluster::Poll::Reply empty{.boot = 1, .accepting = true, .quiet_for = kSecond};
  cluster::Replies<cluster::Poll> replies{{"a", empty}};
  replies.at("a").closed = {7};
  replies.at("a").steady.emplace_back(launch, cluster::BitSet()).second.set(0);
  EXPECT_EQ(awaited(ledger, job, table, span, replies, true).peers, (std::set<wire::Address>{"b", "c"}));
  replies.emplace("b", empty);
  EXPECT_TRUE(awaited(ledger, job, table, span, replies, true).empty());
}

}  // namespace
}  // namespace holdup::assembler
