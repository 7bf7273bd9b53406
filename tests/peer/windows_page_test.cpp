// Which windows a pass of repair may skip.
#include <gtest/gtest.h>

#include "replication/replicate.hpp"

namespace holdup::replication {
namespace {

using WindowSummary = SummariseWindows::Summary;

// Peers a and b share a zone, and the copies of d do not count.
bool is_skipped(const std::map<wire::Address, std::optional<WindowSummary>>& summaries) {
  const std::vector<wire::Address> peers{"a", "b", "c", "d"};
  cluster::Replies<SummariseWindows> replies;
  for (const auto& [peer, summary] : summaries) {
    replies[peer].windows.emplace_back(5, 1);
    replies[peer].summaries.push_back(summary);
  }
  const WindowsPage page = page_of(replies, {"a", "b", "c"}, {1, {{"a", "x"}, {"b", "x"}}, peers});
  EXPECT_EQ(page.earliest, store::StreamWindow(5, 1));
  return page.doubtful.empty();
}

TEST(WindowsPage, SkipsAWindowOnlyIfAllThatAnyPeerHasIsOnEnoughThatCount) {
  const WindowSummary whole{{1, 3}}, first{{1, 0}}, second{{0, 3}}, other{{1, 5}}, shed{{1, 3}, true};
  EXPECT_TRUE(is_skipped({{"a", whole}, {"c", whole}}));
  EXPECT_TRUE(is_skipped({{"a", first}, {"b", second}, {"c", whole}, {"d", whole}}));
  EXPECT_FALSE(is_skipped({{"a", whole}, {"c", first}}));
  EXPECT_FALSE(is_skipped({{"a", whole}, {"b", whole}}));
  EXPECT_FALSE(is_skipped({{"a", whole}, {"d", whole}}));
  EXPECT_FALSE(is_skipped({{"a", whole}, {"c", shed}}));
  EXPECT_FALSE(is_skipped({{"a", whole}, {"c", whole}, {"d", other}}));
  EXPECT_FALSE(is_skipped({{"a", whole}, {"b", std::nullopt}, {"c", whole}}));
}

}  // namespace
}  // namespace holdup::replication
