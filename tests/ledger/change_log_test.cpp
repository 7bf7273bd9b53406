#include "ledger/change_log.hpp"

#include <gmock/gmock.h>

namespace holdup::ledger {
namespace {

using testing::ElementsAre;
using testing::Field;

auto has_key(const std::string& key) { return Field(&Write::key, key); }

// Keys a and b at revision 11, c and d at 12, and e and f at 13, each of about 1,000 bytes.
ChangeLog three_transactions(ChangeLog::Limits limits) {
  ChangeLog history(limits);
  history.apply({true, 10, {}});
  char key = 'a';
  for (Revision revision = 11; revision <= 13; ++revision) {
    Update update{false, revision};
    for (int i = 0; i < 2; ++i) update.writes.push_back({{key++}, std::string(900, 'v'), revision});
    history.apply(update);
  }
  return history;
}

TEST(ChangeLog, CutsChangesBetweenTransactions) {
  const ChangeLog history = three_transactions({.reply_bytes = 2500});
  EXPECT_EQ(history.changes(10)->revision, 12);
  EXPECT_THAT(history.changes(10)->writes, ElementsAre(has_key("a"), has_key("b"), has_key("c"), has_key("d")));
  EXPECT_THAT(history.changes(12)->writes, ElementsAre(has_key("e"), has_key("f")));
  EXPECT_THAT(history.changes(13)->writes, ElementsAre());
  EXPECT_FALSE(history.changes(9));
}

TEST(ChangeLog, NeverGivesHalfOfAForgottenTransaction) {
  const ChangeLog history = three_transactions({.recent_bytes = 3500});
  EXPECT_FALSE(history.changes(11));
  EXPECT_THAT(history.changes(12)->writes, ElementsAre(has_key("e"), has_key("f")));
}

TEST(ChangeLog, PagesThroughWhatIsLeft) {
  ChangeLog history = three_transactions({.reply_bytes = 2500});
  history.apply({false, 14, {{"b", std::nullopt, 14}}});
  EXPECT_THAT(history.page(""), testing::FieldsAre(14, ElementsAre(has_key("a"), has_key("c"), has_key("d")), true));
  EXPECT_THAT(history.page("e"), testing::FieldsAre(14, ElementsAre(has_key("e"), has_key("f")), false));
}

}  // namespace
}  // namespace holdup::ledger
