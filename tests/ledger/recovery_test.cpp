#include "ledger/recovery.hpp"

#include <gmock/gmock.h>

namespace holdup::ledger {
namespace {

using enum Order;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr LogEnd kEmpty;

LogEnd log_to(std::uint64_t term, std::uint64_t index) { return {true, 7, term, index}; }

auto plan(LogEnd a, LogEnd b, LogEnd c, int attempt = 0) {
  return plan_recovery({{"a:1", a}, {"b:1", b}, {"c:1", c}}, attempt);
}

TEST(Recovery, NoTwoStartedMembersCanElectWithoutTheLatestLog) {
  const std::vector<LogEnd> ends = {log_to(1, 3), log_to(2, 9), log_to(2, 50), log_to(3, 20), log_to(3, 21)};
  for (std::size_t choice = 0; choice < ends.size() * ends.size() * ends.size() * 4 * 8 * 2; ++choice) {
    std::array logs = {ends[choice % 5], ends[choice / 5 % 5], ends[choice / 25 % 5]};
    for (std::size_t i = 0; i < logs.size(); ++i) {
      logs[i].unpromoted = (choice / 500 >> i) % 2 == 1;
      if (choice >= 4000) logs[i].committed = std::min(logs[i].index, logs[i].term == 2 ? 20UL : 21UL);
    }
    const auto latest = std::ranges::max(logs, {}, &LogEnd::position).position();
    if (latest.first == 1) continue;
    const auto orders = plan(logs[0], logs[1], logs[2], static_cast<int>(choice / 125 % 4));
    int started_behind = 0;
    for (std::size_t i = 0; i < logs.size(); ++i) started_behind += orders[i] == resume && logs[i].position() < latest;
    const auto stays = std::ranges::find(orders, stay) - orders.begin();
    const auto has_its_commits = [&](const LogEnd& log) {
      return log.term == logs.at(stays).term && log.index >= logs.at(stays).committed;
    };
    const bool learner_left_out = choice / 125 % 4 == 2 && stays < std::ssize(logs) && logs.at(stays).unpromoted &&
                                  std::ranges::all_of(logs, has_its_commits);
    EXPECT_LE(started_behind, learner_left_out ? 2 : 1) << choice;
    EXPECT_GE(std::ranges::count(orders, resume), 2) << choice;
  }
}

TEST(Recovery, RanksByTermAndThenTriesTheOtherPair) {
  EXPECT_THAT(plan(log_to(2, 90), log_to(3, 20), log_to(3, 10)), ElementsAre(stay, resume, resume));
  EXPECT_THAT(plan(log_to(2, 90), log_to(3, 20), log_to(3, 10), 1), ElementsAre(resume, resume, stay));
  EXPECT_THAT(plan(kEmpty, log_to(3, 20), log_to(3, 10), 1), ElementsAre(stay, resume, resume));
}

TEST(Recovery, FirstDoesWithoutAMemberThatMayBeALearner) {
  LogEnd learner = log_to(2, 20);
  learner.unpromoted = true;
  EXPECT_THAT(plan(learner, log_to(2, 20), log_to(2, 10)), ElementsAre(stay, resume, resume));
  EXPECT_THAT(plan(learner, log_to(2, 20), log_to(2, 10), 1), ElementsAre(resume, resume, stay));
  EXPECT_THAT(plan(learner, log_to(2, 20), kEmpty), ElementsAre(resume, resume, stay));
}

TEST(Recovery, DoesWithoutALearnerThatIsAheadOnlyByWhatWasNotCommitted) {
  const LogEnd learner{true, 7, 2, 22, 20, true};
  EXPECT_THAT(plan(learner, log_to(2, 21), log_to(2, 20), 2), ElementsAre(stay, resume, resume));
  for (int attempt = 0; attempt < 8; ++attempt) {
    EXPECT_EQ(plan(learner, log_to(2, 21), log_to(2, 19), attempt)[0], resume) << "the last may be an old disk";
    EXPECT_THAT(plan_recovery({{"a:1", learner}, {"b:1", log_to(2, 21), true}, {"c:1", log_to(2, 20), true}}, attempt),
                testing::Not(testing::Contains(go_on_alone)));
  }
}

TEST(Recovery, ErasesNoVotersLogForALearners) {
  const auto with_learner = [](bool given_up) {
    const LogEnd learner{true, 7, 2, 22, 20, true};
    return plan_recovery({{"a:1", learner, given_up}, {"b:1", log_to(2, 21), true}, {"c:1", kEmpty, true}}, 2);
  };
  EXPECT_THAT([&] { with_learner(false); }, ThrowsMessage<Error>(HasSubstr("a:1 may be only a learner")));
  EXPECT_THAT(with_learner(true), ElementsAre(stay, go_on_alone, stay));
}

TEST(Recovery, FoundsOnlyIfNobodyHasSeenAnElection) {
  EXPECT_THAT(plan(kEmpty, log_to(1, 3), kEmpty), ElementsAre(found, found, found));
  EXPECT_THAT(plan(log_to(2, 4), log_to(1, 3), kEmpty), ElementsAre(resume, resume, stay));
  EXPECT_THAT([] { plan(kEmpty, log_to(2, 4), kEmpty); }, ThrowsMessage<Error>(HasSubstr("a:1 and c:1 are missing")));
  EXPECT_THROW(plan(kEmpty, {false, 7, 2, 4}, kEmpty), Error);
  EXPECT_THROW(plan_recovery({{"a:1", kEmpty}, {"b:1", kEmpty}, {"c:1", kEmpty, true}}, 0), Error);
}

TEST(Recovery, FoundsNothingOverALogThatCannotBeRead) {
  EXPECT_THROW(plan(kEmpty, {.unreadable = true}, kEmpty), Error);
}

TEST(Recovery, ErasesNoBackupThatCannotBeReadYet) {
  std::vector<Candidate> members{{"a:1", log_to(2, 9)}, {"b:1", {.unreadable = true}}, {"c:1", log_to(2, 8)}};
  for (Candidate& member : members) member.log.restored = true;
  EXPECT_THAT([&] { plan_recovery(members, 0); }, ThrowsMessage<Error>(HasSubstr("b:1 cannot be read")));
  members[1].given_up = true;
  EXPECT_THAT(plan_recovery(members, 0), ElementsAre(go_on_alone, stay, stay));
}

TEST(Recovery, WaitsWhenADamagedLogProvesTheOthersBehind) {
  EXPECT_THAT(plan({false, 7, 2, 31, 30}, log_to(2, 30), log_to(2, 9)), ElementsAre(stay, resume, resume));
  EXPECT_THAT(
      [] {
        plan({false, 7, 2, 32, 31}, log_to(2, 30), log_to(2, 9));
      },
      ThrowsMessage<Error>(HasSubstr("a:1 is damaged")));
}

TEST(Recovery, ErasesNoLogOfAnotherLedgerEvenOnAnOperatorsWord) {
  EXPECT_THAT(
      [] {
        plan_recovery({{"a:1", log_to(2, 9)}, {"b:1", kEmpty, true, 8}, {"c:1", kEmpty, true}}, 0);
      },
      ThrowsMessage<Error>(HasSubstr("the directory of b:1 belongs to")));
}

TEST(Recovery, IgnoresALogOfAnotherLedger) {
  const LogEnd foreign{true, 8, 99, 999, 999};
  EXPECT_THAT(plan(foreign, log_to(2, 9), log_to(2, 8)), ElementsAre(stay, resume, resume));
  EXPECT_THROW(plan(foreign, log_to(2, 9), kEmpty), Error);
}

std::vector<Candidate> five(const std::array<LogEnd, 5>& logs) {
  std::vector<Candidate> members;
  members.reserve(logs.size());
  for (const LogEnd& log : logs) members.push_back({std::to_string(members.size()), log});
  return members;
}

TEST(Recovery, OfFiveNoThreeStartedMembersCanElectWithoutTheLatestLog) {
  const std::array ends = {kEmpty, log_to(2, 50), log_to(3, 20), log_to(3, 21)};
  for (unsigned choice = 0; choice < 1U << 10U; ++choice) {
    std::array<LogEnd, 5> logs;
    for (unsigned i = 0; i < logs.size(); ++i) logs[i] = ends[(choice >> (2 * i)) % 4];
    if (std::ranges::count_if(logs, &LogEnd::usable) < 3) continue;
    const auto latest = std::ranges::max(logs, {}, &LogEnd::position).position();
    for (const int attempt : {0, 1, 3, static_cast<int>(5 + 2 * (choice % 7))}) {
      const auto orders = plan_recovery(five(logs), attempt);
      int started_behind = 0;
      for (std::size_t i = 0; i < logs.size(); ++i) {
        started_behind += orders[i] == resume && logs[i].position() < latest;
        ASSERT_TRUE(orders[i] == stay || (orders[i] == resume && logs[i].usable)) << choice;
      }
      ASSERT_LE(started_behind, 2) << choice;
      ASSERT_GE(std::ranges::count(orders, resume), 3) << choice;
    }
  }
}

// etcd may still have three voters, of which the two with older logs could elect each other.
TEST(Recovery, OfFiveThatWereStillGrowingTheLatestLogStartsWithOneOther) {
  std::vector<Candidate> members = five({log_to(2, 9), log_to(2, 8), log_to(2, 3), kEmpty, kEmpty});
  for (Candidate& member : members) member.log.few_voters = true;
  members[0].log.committed = 9;
  for (const bool latest_has_few : {true, false}) {
    members[0].log.few_voters = latest_has_few;
    for (int attempt = 0; attempt < 20; attempt += 2) {
      EXPECT_THAT(plan_recovery(members, attempt), ElementsAre(resume, resume, stay, stay, stay));
      EXPECT_THAT(plan_recovery(members, attempt + 1), ElementsAre(resume, stay, resume, stay, stay));
    }
  }
}

// The second member's backup was taken just before it acknowledged entry 9. Only the first knows of a fourth voter.
std::vector<Candidate> five_at_a_promotion() {
  std::vector<Candidate> members = five({log_to(2, 9), log_to(2, 8), log_to(2, 3), kEmpty, kEmpty});
  members[0].log.committed = 8;
  members[1].log.few_voters = members[2].log.few_voters = true;
  return members;
}

bool ever_starts_both_older_logs(const std::vector<Candidate>& members) {
  for (int attempt = 0; attempt < 20; ++attempt) {
    const std::vector<Order> orders = plan_recovery(members, attempt);
    if (orders[1] != stay && orders[2] != stay) return true;
  }
  return false;
}

// An image does not know that it was restored, so its log reads as after a power cut.
TEST(Recovery, OfFiveADiskImageFromTheMomentOfAPromotionNeedsAnOperatorsWord) {
  std::vector<Candidate> members = five_at_a_promotion();
  EXPECT_FALSE(ever_starts_both_older_logs(members));
  members[1].given_up = true;
  EXPECT_THAT(plan_recovery(members, 4), ElementsAre(resume, resume, resume, stay, stay));
}

TEST(Recovery, OfFiveThatWereRestoredFromThatMomentTheLatestLogGoesOnAlone) {
  std::vector<Candidate> members = five_at_a_promotion();
  for (Candidate& member : members) member.log.restored = true;
  for (int attempt = 0; attempt < 20; ++attempt)
    EXPECT_THAT(plan_recovery(members, attempt), ElementsAre(go_on_alone, stay, stay, stay, stay)) << attempt;
}

TEST(Recovery, OfFiveTwoBackupsFromBeforeTheyGrewNeverStartTogether) {
  std::vector<Candidate> members = five({log_to(2, 90), log_to(2, 89), log_to(2, 88), log_to(2, 6), log_to(2, 5)});
  members[0].log.committed = 88;
  members[3].log.few_voters = members[4].log.few_voters = true;
  for (int attempt = 0; attempt < 20; ++attempt) {
    const std::vector<Order> orders = plan_recovery(members, attempt);
    EXPECT_TRUE(std::ranges::count(orders, resume) == 3 && (orders[3] == stay || orders[4] == stay)) << attempt;
  }
}

TEST(Recovery, OfFiveEveryQuorumWithTheLatestLogGetsItsTurn) {
  std::set<std::vector<Order>> plans;
  for (int attempt = 0; attempt < 10; ++attempt)
    plans.insert(plan_recovery(five({log_to(2, 9), log_to(2, 8), log_to(2, 7), log_to(2, 6), log_to(2, 5)}), attempt));
  EXPECT_EQ(plans.size(), 6);
}

TEST(Recovery, OfFiveThreeLostLogsNeedAnOperatorsWordForEach) {
  std::vector<Candidate> members = five({log_to(2, 8), kEmpty, log_to(2, 9), kEmpty, kEmpty});
  for (const int lost : {1, 3, 4}) {
    EXPECT_THAT([&] { plan_recovery(members, 0); }, ThrowsMessage<Error>(HasSubstr("1 and 3 and 4 are missing")));
    members[lost].given_up = true;
  }
  EXPECT_THAT(plan_recovery(members, 0), ElementsAre(stay, stay, go_on_alone, stay, stay));
}

}  // namespace
}  // namespace holdup::ledger
