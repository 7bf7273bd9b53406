// A member never votes on a disk that may be old or empty.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <set>

#include "ledger/audit.hpp"
#include "ledger/harness.hpp"
#include "ledger/member.hpp"
#include "ledger/system.hpp"
#include "ledger/voters.hpp"
#include "ledger/wal.hpp"

namespace holdup::ledger::test {
namespace {

using testing::UnorderedElementsAre;

class Supervision : public testing::Test {
 protected:
  explicit Supervision(int founders = 3) {
    cluster.founders = founders;
    for (int peer = 0; peer < founders; ++peer) cluster.start({peer});
    for (int peer = 0; peer < founders; ++peer) cluster.await_voting({peer});
    write_through(0);
  }

  void write_through(int peer, int count = 5) {
    for (int i = 0; i < count; ++i) {
      const std::string key = std::to_string(committed.size());
      cluster[peer].put(key, committed[key] = "value of " + key);
    }
  }

  void expect_nothing_lost(std::initializer_list<int> peers) {
    cluster.await_voting(peers);
    write_through(*peers.begin(), 1);
    for (const int peer : peers) {
      std::map<std::string, std::string> contents = cluster[peer].contents();
      EXPECT_EQ(contents.erase(kRestoredKey) == 1, is_restored) << "at peer " << peer;
      EXPECT_EQ(contents, committed) << "at peer " << peer;
    }
  }

  void expect_no_voting(std::initializer_list<int> peers) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1200));  // two elections
    for (const int peer : peers) {
      EXPECT_FALSE(cluster[peer].status().voting);
      EXPECT_FALSE(cluster[peer].commit({{}, {{"never", std::nullopt}}}));
    }
  }

  // Leaves the latest writes on the leader's disk alone, with the third member running but frozen before them.
  std::array<int, 3> lose_a_followers_writes(bool restore_old_disk) {
    const int leader = cluster.leader();
    const int stale = (leader + 1) % 3;
    const int lagging = (leader + 2) % 3;
    const int copied = cluster[stale].status().pid;
    freeze(copied);
    cluster.keep_disk(stale);
    kill(copied, SIGCONT);
    const int frozen = cluster[lagging].status().pid;
    freeze(frozen);
    const std::string padding(900'000, 'x');  // more than the kernel holds for the frozen member
    for (int i = 0; i < 12; ++i) cluster[leader].put("padding", committed["padding"] = padding);
    write_through(leader);
    cluster.kill({leader, stale});
    restore_old_disk ? cluster.restore_disk(stale) : cluster.erase_disk(stale);
    kill(frozen, SIGCONT);
    return {leader, stale, lagging};
  }

  // Peer 0 is the learner. The leader has sent it an entry that the third member lacks.
  void cut_power_beside_a_learner(int& leader) {
    cluster.kill({0});
    write_through(1);
    for (const int peer : {1, 2}) cluster[peer].refuse_promotions();
    cluster.start({0});
    ASSERT_TRUE(cluster.comes_to_say(0, "not now"));
    ASSERT_TRUE(eventually([&] { return cluster[leader = 1].status().leader || cluster[leader = 2].status().leader; }));
    freeze(cluster[3 - leader].status().pid);
    cluster[leader].commit({{}, {{"never", std::nullopt}}});
    cluster.kill({0, 1, 2});
  }

  void overwrite(int peer, const std::string& file, std::streamoff offset, std::size_t size) const {
    std::fstream stream(cluster.directory(peer) / "etcd/member" / file);
    ASSERT_TRUE(stream.seekp(offset) << std::string(size, '\x55'));
  }

  void give_up(int through, int lost) {
    try {
      cluster[through].give_up_member(cluster.address(lost));
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("not back yet"));
    }
  }

  Cluster cluster;
  std::map<std::string, std::string> committed;
  bool is_restored = false;
};

constexpr const char* kFirstLog = "wal/0000000000000000-0000000000000000.wal";

class StaleDisk : public Supervision, public testing::WithParamInterface<bool> {};

TEST_P(StaleDisk, WaitsForTheLeaderWhenTheThirdLags) {
  const auto [leader, stale, lagging] = lose_a_followers_writes(GetParam());
  cluster.start({stale});
  EXPECT_TRUE(cluster.comes_to_say(stale, "waiting for " + cluster.address(leader)));
  expect_no_voting({stale});
  EXPECT_EQ(cluster[stale].status().pid, 0);
  cluster.start({leader});
  expect_nothing_lost({lagging, stale, leader});
}

INSTANTIATE_TEST_SUITE_P(OldOrEmpty, StaleDisk, testing::Bool());

TEST_F(Supervision, RollsThroughIntactEmptyAndOldDisks) {
  cluster.kill({0});
  cluster.keep_disk(0);
  write_through(1);
  cluster.start_voting({0});
  cluster.kill({1});
  cluster.erase_disk(1);
  write_through(2);
  cluster.start_voting({1});
  cluster.kill({0});
  cluster.restore_disk(0);
  cluster.start({0});
  expect_nothing_lost({0, 1, 2});
}

TEST_F(Supervision, RecoversFromAPowerCutThatDamagesALog) {
  cluster.kill({0, 1, 2});
  cluster.start({0, 1, 2});
  expect_nothing_lost({0, 1, 2});

  cluster.kill({0, 1, 2});
  overwrite(0, kFirstLog, 600, 4);
  EXPECT_FALSE(read_log_end(cluster.directory(0) / "etcd").usable);
  cluster.start({0, 1, 2});
  expect_nothing_lost({0, 1, 2});
}

TEST_F(Supervision, RecoversWithoutALogThatCannotBeRead) {
  cluster.kill({0, 1, 2});
  const std::filesystem::path log = cluster.directory(2) / "etcd/member" / kFirstLog;
  std::filesystem::remove(log);
  std::filesystem::create_directory(log);
  cluster.start({0, 1, 2});
  expect_nothing_lost({0, 1, 2});
}

TEST_F(Supervision, RecoversWhenTheLatestLogHasADamagedDatabase) {
  cluster.kill({2});
  write_through(0);
  cluster.start_voting({2});
  cluster.kill({0, 1, 2});
  overwrite(0, "snap/db", 0, 8192);
  cluster.start({0, 1, 2});
  expect_nothing_lost({0, 1, 2});
}

class FlippedBit : public Supervision, public testing::WithParamInterface<int> {
 protected:
  static constexpr char kNextFieldOfAPut = 0x10;  // after its key; then come its revisions
  static constexpr std::size_t kToModRevision = 3;

  void await_saved() {
    write_through(0, 1);
    const std::string last = "value of " + std::to_string(committed.size() - 1);
    ASSERT_TRUE(eventually([&] { return read_file(database).find(last) != std::string::npos; }));
  }

  // `place` is given where the text ends and the byte there, and says which byte to damage, if any.
  void flip(const std::string& text, const std::function<std::optional<std::size_t>(std::size_t, char)>& place) {
    const std::string bytes = read_file(database);
    std::fstream file(database);
    int flipped = 0;
    for (std::size_t at = 0; (at = bytes.find(text, at)) != std::string::npos; ++at) {
      const auto byte = place(at + text.size(), bytes[at + text.size()]);
      if (byte && file.seekp(static_cast<std::streamoff>(*byte)).put(static_cast<char>(bytes[*byte] ^ 1))) ++flipped;
    }
    ASSERT_GT(flipped, 0);
  }

  void restart_all_and_compare() {
    cluster.start({0, 1, 2});
    for (const int peer : {0, 1, 2}) EXPECT_EQ(cluster[peer].contents(), committed) << "at peer " << peer;
    expect_nothing_lost({0, 1, 2});
  }

  const std::filesystem::path database = cluster.directory(GetParam()) / "etcd/member/snap/db";
};

TEST_P(FlippedBit, InOneDatabaseIsNeverServed) {
  await_saved();
  cluster.kill({0, 1, 2});
  flip(committed.at("3"), [](std::size_t end, char) { return end - 1; });
  restart_all_and_compare();
}

TEST_P(FlippedBit, InADeletionBringsNoKeyBack) {
  const std::string key = "a key that is deleted";
  cluster[0].put(key, "old");
  ASSERT_TRUE(cluster[0].commit({{}, {{key, std::nullopt}}}));
  await_saved();
  cluster.kill({0, 1, 2});
  flip(key,
       [](std::size_t end, char next) { return next == kNextFieldOfAPut ? std::nullopt : std::optional(end - 1); });
  restart_all_and_compare();
}

TEST_P(FlippedBit, InARevisionFailsNoCondition) {
  const std::string key = "a key that is old";
  const std::optional<Revision> written = cluster[0].commit({{}, {{key, committed[key] = "its value"}}});
  ASSERT_TRUE(written);
  std::this_thread::sleep_for(std::chrono::nanoseconds(kWitnessEvery + kSecond / 2));
  await_saved();
  cluster.kill({0, 1, 2});
  flip(key, [](std::size_t end, char) { return end + kToModRevision; });
  restart_all_and_compare();
  EXPECT_TRUE(cluster[GetParam()].commit({{{key, *written}}, {{key, "another"}}}));
}

INSTANTIATE_TEST_SUITE_P(FirstOrLast, FlippedBit, testing::Values(0, 2));

class FlippedBitWhileRunning : public FlippedBit {};

TEST_P(FlippedBitWhileRunning, IsFoundAndMended) {
  await_saved();
  const int pid = cluster[GetParam()].status().pid;
  flip(committed.at("3"), [](std::size_t end, char) { return end - 1; });
  ASSERT_TRUE(eventually([&] { return cluster[GetParam()].status().pid != pid; }));
  expect_nothing_lost({0, 1, 2});
}

INSTANTIATE_TEST_SUITE_P(Second, FlippedBitWhileRunning, testing::Values(1));

TEST_F(Supervision, GoesOnFromTheLatestOfBackupsThatWereTakenInTurn) {
  for (const int peer : {0, 1, 2}) {
    cluster.kill({peer});
    cluster.keep_disk(peer);
    if (peer != 2) write_through(2);  // so the others have a quorum, and the peer rejoins with a new id
    cluster.start_voting({peer});
  }
  cluster.kill({0, 1, 2});
  for (const int peer : {0, 1, 2}) cluster.restore_disk(peer);
  cluster.start({0, 1, 2});
  ASSERT_TRUE(cluster.comes_to_say(2, "the logs of " + cluster.address(0) + " and " + cluster.address(1)));
  give_up(2, 0);
  give_up(2, 1);
  is_restored = true;
  expect_nothing_lost({0, 1, 2});
}

// Peers 0 to 4 are copied. So many founders are then replaced, and only peer 5 is copied after that.
class MovedMembers : public Supervision, public testing::WithParamInterface<int> {
 protected:
  void go_back_to_the_copies() {
    cluster.start({3, 4, 5});
    for (const int peer : {3, 4, 5}) cluster[peer].contents();
    cluster.kill({0, 1, 2, 3, 4});
    for (const int peer : {0, 1, 2, 3, 4}) cluster.keep_disk(peer);
    cluster.start({0, 1, 2, 3, 4});
    for (int moved = 1; moved <= GetParam(); ++moved) {
      cluster.await_voting({0, moved == 1 ? 1 : 3, 2});
      cluster[0].replace_member(cluster.address(moved), cluster.address(moved + 2));
    }
    const auto has_saved_the_last = [&] {
      return Member(cluster.options(5)).saved_roster().has(cluster.address(GetParam() + 2));
    };
    ASSERT_TRUE(eventually(has_saved_the_last));
    cluster.kill({0, 1, 2, 3, 4, 5});
    for (const int peer : {0, 1, 2, 3, 4}) cluster.restore_disk(peer);
    is_restored = true;
  }
};

TEST_P(MovedMembers, TakeOverFromALogThatHasNeverHeardOfThem) {
  go_back_to_the_copies();
  for (const int peer : {0, 2, 3, 4, 5}) mark_restored(cluster.directory(peer));
  cluster.start({0, 3, 4, 5});
  if (GetParam() == 1) cluster.start({2});
  const int third = GetParam() == 1 ? 2 : 4;
  expect_nothing_lost({0, 3, third});

  // The restore is over for good once they vote.
  for (const int peer : {0, 3, third}) EXPECT_FALSE(std::filesystem::exists(cluster.directory(peer) / "restored"));
  ASSERT_TRUE(eventually([&] { return cluster[0].commit({{}, {{kRestoredKey, std::nullopt}}}).has_value(); }));
  cluster.kill({0, 3, third});
  cluster.start({0, 3, third});
  is_restored = false;
  expect_nothing_lost({0, 3, third});
}

INSTANTIATE_TEST_SUITE_P(OneOrTwo, MovedMembers, testing::Values(1, 2));

class MovedMember : public MovedMembers {};

TEST_P(MovedMember, ShowsThatOldDisksHaveLostWrites) {
  go_back_to_the_copies();
  cluster.start_voting({0, 1, 2});
  cluster.start({3, 5});
  ASSERT_TRUE(eventually([&] { return cluster[0].contents().contains(kRestoredKey); }));
  EXPECT_TRUE(eventually([&] { return std::ranges::count(cluster[5].status().members, cluster.address(1)) == 1; }));
  expect_nothing_lost({0, 1, 2});
}

INSTANTIATE_TEST_SUITE_P(One, MovedMember, testing::Values(1));

TEST_F(Supervision, ALogThatGoesOnAloneTakesNoWriteAndOutlastsAPowerCut) {
  cluster.kill({0, 1, 2});
  for (const int peer : {1, 2}) cluster.erase_disk(peer);
  cluster.start({0, 1, 2});
  cluster[0].refuse_promotions();
  for (const int lost : {1, 2}) give_up(0, lost);
  ASSERT_TRUE(cluster.comes_to_say(0, "waiting to hear from the others"));
  expect_no_voting({0, 1, 2});
  cluster.kill({0, 1, 2});
  cluster.start({0, 1, 2});
  is_restored = true;
  expect_nothing_lost({0, 1, 2});
}

TEST_F(Supervision, RecoversFromCrashesInTheMiddleOfRejoining) {
  const auto has_a_learner = [&] { return cluster[2].status().pid != 0; };
  cluster.kill({2});
  cluster.start({2});
  ASSERT_TRUE(eventually(has_a_learner));
  cluster.kill({2});
  write_through(0);
  cluster.start({2});
  ASSERT_TRUE(eventually(has_a_learner));
  cluster.kill({0, 1, 2});
  cluster.start({0, 1, 2});
  expect_nothing_lost({0, 1, 2});
}

// The learner's log is as late as the leader's, and later than that of the one member whose vote the leader needs.
TEST_F(Supervision, TheFirstRoundStartsAQuorumThoughALearnerWasAboutToBePromoted) {
  int leader = 0;
  ASSERT_NO_FATAL_FAILURE(cut_power_beside_a_learner(leader));

  cluster.start({0, 1, 2});
  std::set<int> lives{0};
  ASSERT_TRUE(eventually([&] {
    const ServiceStatus status = cluster[leader].status();
    lives.insert(status.pid);
    return status.voting;
  }));
  EXPECT_EQ(lives.size() - 1, 1);
  expect_nothing_lost({0, 1, 2});
}

// The leader has sent the learner an entry, and loses power before it has synced that itself.
TEST_F(Supervision, RecoversThoughALearnerIsAheadOfBothVoters) {
  int leader = 0;
  ASSERT_NO_FATAL_FAILURE(cut_power_beside_a_learner(leader));
  const auto end_of = [&](int peer) { return read_log_end(cluster.directory(peer) / "etcd").position(); };
  const std::filesystem::path log = cluster.directory(leader) / "etcd/member" / kFirstLog;
  for (std::size_t size = read_file(log).find_last_not_of('\0'); end_of(leader) >= end_of(0); size -= 64)
    std::filesystem::resize_file(log, size);
  ASSERT_LT(end_of(3 - leader), end_of(0));

  cluster.start({0, 1, 2});
  expect_nothing_lost({0, 1, 2});
}

TEST_F(Supervision, GoesThroughOthersWhileAMemberIsHungOrDead) {
  const int victim = cluster.leader();
  const int pid = cluster[victim].status().pid;
  freeze(pid);
  write_through(victim);
  EXPECT_EQ(cluster[victim].contents(), committed);
  kill(pid, SIGKILL);
  EXPECT_TRUE(eventually([&] { return cluster[victim].status().pid != pid; }));
  expect_nothing_lost({0, 1, 2});
}

TEST_F(Supervision, RecoversThoughTheFirstMemberHasStoodDown) {
  cluster[0].stand_down();
  ASSERT_TRUE(cluster.comes_to_say(0, "another process has its address"));
  write_through(1);
  cluster.kill({1});
  cluster.start({1});
  expect_nothing_lost({1, 2});
  EXPECT_TRUE(eventually([&] { return cluster[0].status().pid == 0; }));
}

TEST_F(Supervision, ASlowLeaderStepsDown) {
  const int slow = cluster.leader();
  const int pid = cluster[slow].status().pid;
  EXPECT_TRUE(eventually([&] {
    kill(pid, SIGSTOP);
    std::this_thread::sleep_for(std::chrono::milliseconds(350));  // too short to cause an election
    kill(pid, SIGCONT);
    return cluster[(slow + 1) % 3].status().leader || cluster[(slow + 2) % 3].status().leader;
  }));
  expect_nothing_lost({0, 1, 2});
}

TEST_F(Supervision, AStarvedPeersMemberHandsOverToOneThatIsNot) {
  const int starved = cluster.leader();
  for (const int peer : {0, 1, 2})
    cluster[peer].set_starved({cluster.address(starved), cluster.address((starved + 1) % 3)});
  EXPECT_TRUE(eventually([&] { return cluster[(starved + 2) % 3].status().leader; }));
  expect_nothing_lost({0, 1, 2});
}

bool is_stopped(int pid) {
  const std::string status(
      (std::istreambuf_iterator<char>(std::ifstream("/proc/" + std::to_string(pid) + "/status").rdbuf())), {});
  return status.find("State:\tT") != std::string::npos;
}

// The parameter is whether the third's peer lives on, beside an etcd that hangs.
class ThirdMemberDown : public Supervision, public testing::WithParamInterface<bool> {};

TEST_P(ThirdMemberDown, ASlowLeaderIsNotPaused) {
  const int leader = cluster.leader();
  const int third = (leader + 2) % 3;
  const int leader_pid = cluster[leader].status().pid;
  const int follower_pid = cluster[(leader + 1) % 3].status().pid;
  const int third_pid = cluster[third].status().pid;
  if (GetParam()) {
    kill(third_pid, SIGSTOP);
  } else {
    cluster.kill({third});
  }
  std::this_thread::sleep_for(std::chrono::seconds(1));
  bool paused = false;
  for (int tick = 0; tick < 600 && !paused; ++tick) {
    kill(follower_pid, tick % 70 < 2 ? SIGCONT : SIGSTOP);  // so the leader's reads are slow, and it still leads
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    paused = is_stopped(leader_pid);
  }
  EXPECT_FALSE(paused);
  kill(follower_pid, SIGCONT);
  if (GetParam()) kill(third_pid, SIGCONT);
  expect_nothing_lost({leader, (leader + 1) % 3});
}

INSTANTIATE_TEST_SUITE_P(DeadOrHung, ThirdMemberDown, testing::Bool());

TEST_F(Supervision, NeverFoundsAgainBesideASurvivingLog) {
  cluster.kill({0, 1});
  cluster.keep_disk(1);
  cluster.erase_disk(0);
  cluster.erase_disk(1);
  cluster.start({0, 1});
  for (const int peer : {0, 1, 2}) EXPECT_TRUE(cluster.comes_to_say(peer, "missing or damaged"));
  expect_no_voting({0, 1, 2});

  cluster.kill({1});
  cluster.restore_disk(1);
  cluster.start({1});
  expect_nothing_lost({0, 1, 2});
}

TEST_F(Supervision, DoesWithoutLostLogsOnlyOnAnOperatorsWord) {
  cluster.kill({0, 1});
  cluster.start({1});
  ASSERT_TRUE(cluster.comes_to_say(1, "waiting for " + cluster.address(0)));
  give_up(2, 0);
  expect_nothing_lost({1, 2});

  cluster.start_voting({0});
  expect_nothing_lost({0, 1, 2});
  cluster.kill({0, 2});
  cluster.erase_disk(0);
  cluster.erase_disk(2);
  cluster.start({0, 2});
  ASSERT_TRUE(cluster.comes_to_say(1, "missing or damaged"));
  give_up(1, 0);
  EXPECT_FALSE(cluster[1].status().voting);
  give_up(1, 2);
  is_restored = true;
  expect_nothing_lost({0, 1, 2});
}

TEST_F(Supervision, APeerWithAnEmptyDiskNeedsNoFounder) {
  cluster.start({3, 4, 5});
  for (const int founder : {0, 1, 2}) {
    const int heir = founder + 3;
    ASSERT_TRUE(eventually([&] {
      try {
        cluster[heir].replace_member(cluster.address(founder), cluster.address(heir));
      } catch (const Error&) {
        return cluster[heir].status().voting;
      }
      return true;
    }));
  }
  cluster.kill({0, 1, 2});
  cluster.start({6});
  cluster[4].set_peers({cluster.address(6)});
  EXPECT_EQ(cluster[6].contents(), committed);

  ServiceOptions newcomer = cluster.options(7);
  newcomer.founders = {cluster.address(4), cluster.address(5), cluster.address(6)};
  cluster.start(7, newcomer);
  EXPECT_EQ(cluster[7].contents(), committed);
}

TEST_F(Supervision, ReplacesMembersForGood) {
  cluster.start({3, 4});
  cluster.kill({0});
  EXPECT_THROW(cluster[2].replace_member(cluster.address(1), cluster.address(3)), Error) << "it would end the quorum";
  EXPECT_THROW(cluster[2].replace_member(cluster.address(0), cluster.address(5)), Error) << "nobody is there";
  EXPECT_THROW(cluster[2].replace_member(cluster.address(0), cluster.address(1)), Error);
  write_through(1);
  cluster[3].replace_member(cluster.address(0), cluster.address(3));
  write_through(3);
  ASSERT_TRUE(eventually([&] { return cluster[1].status().members == cluster[3].status().members; }));
  cluster[1].replace_member(cluster.address(1), cluster.address(4));
  EXPECT_TRUE(cluster.comes_to_say(1, "not a member"));

  cluster.kill({1, 2, 3, 4});
  cluster.erase_disk(1);
  cluster.start({0, 1, 2, 3, 4, 5});
  expect_nothing_lost({2, 3, 4});
  for (const int peer : {0, 1, 5}) {
    EXPECT_EQ(cluster[peer].contents(), committed);
    EXPECT_THAT(cluster[peer].status().members,
                UnorderedElementsAre(cluster.address(2), cluster.address(3), cluster.address(4)));
    EXPECT_EQ(cluster[peer].status().pid, 0);
  }
}

TEST_F(Supervision, GrowsToFiveMembersAndShrinksAgain) {
  cluster.start({3, 4});
  EXPECT_THROW(cluster[0].change_members({}, {cluster.address(3)}), Error);
  cluster[0].change_members({}, {cluster.address(3), cluster.address(4)});
  cluster.kill({0, 1});
  expect_nothing_lost({2, 3, 4});

  cluster.start_voting({0, 1});
  cluster[2].change_members({cluster.address(0), cluster.address(1)}, {});
  EXPECT_TRUE(cluster.comes_to_say(0, "not a member") && cluster.comes_to_say(1, "not a member"));
  cluster.kill({0, 1, 2});
  expect_nothing_lost({3, 4});
}

TEST_F(Supervision, ALogShowsWhetherTheLedgerHadGrown) {
  const auto has_few_voters = [&] {
    cluster.kill({0});
    const bool few = read_log_end(cluster.directory(0) / "etcd").few_voters;
    cluster.start_voting({0});
    return few;
  };
  EXPECT_TRUE(has_few_voters());
  cluster.start({3, 4});
  cluster[1].change_members({}, {cluster.address(3), cluster.address(4)});
  for (int i = 0; i < 2; ++i) cluster[0].put("key", "");
  EXPECT_FALSE(has_few_voters());
  std::vector<std::jthread> writers(8);
  for (std::jthread& writer : writers) {
    writer = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) cluster[0].put("key", "");
    });
  }
  EXPECT_TRUE(eventually([&] { return count_voters(cluster.directory(0) / "etcd", {}, UINT64_MAX) == kMostMembers; }))
      << "by a snapshot alone";
}

class FiveMembers : public Supervision {
 protected:
  FiveMembers() : Supervision(5) {}
};

TEST_F(FiveMembers, GoOnWithoutTheLeaderAndAnotherWhichBothComeBackEmpty) {
  const int leader = cluster.leader(), other = (leader + 1) % 5;
  cluster.kill({leader, other});
  write_through((leader + 2) % 5);
  for (const int peer : {leader, other}) cluster.erase_disk(peer);
  cluster.start({leader, other});
  expect_nothing_lost({0, 1, 2, 3, 4});
}

TEST_F(FiveMembers, KeepAWriteThatIsLeftOnOneDiskThroughAPowerCut) {
  const int copied = cluster[0].status().pid;
  freeze(copied);
  cluster.keep_disk(0);
  kill(copied, SIGCONT);
  cluster.kill({2, 3});
  write_through(4);
  cluster.kill({0, 1, 4});
  cluster.restore_disk(0);
  cluster.erase_disk(1);
  cluster.start({0, 1, 2, 3});
  EXPECT_TRUE(cluster.comes_to_say(0, "waiting for " + cluster.address(4)));
  expect_no_voting({0, 2, 3});
  cluster.start({4});
  expect_nothing_lost({0, 1, 2, 3, 4});
}

TEST_F(FiveMembers, OneRejoinsThoughAnotherDiedAsALearner) {
  cluster.kill({0, 1});
  write_through(2);
  cluster.start({0});
  ASSERT_TRUE(eventually([&] { return cluster[0].status().pid != 0; }));
  cluster.kill({0});
  cluster.start({1});
  expect_nothing_lost({1, 2, 3, 4});
}

TEST_F(FiveMembers, DoWithoutFourLostLogsOnlyOnAnOperatorsWord) {
  expect_nothing_lost({4});
  cluster.kill({0, 1, 2, 3, 4});
  for (const int peer : {0, 1, 2, 3}) cluster.erase_disk(peer);
  cluster.start({0, 1, 2, 3, 4});
  EXPECT_TRUE(cluster.comes_to_say(4, "missing or damaged"));
  {
    std::vector<std::jthread> operators;
    for (const int peer : {0, 1, 2, 3}) operators.emplace_back([this, peer] { give_up(peer, peer); });
  }
  is_restored = true;
  expect_nothing_lost({4, 0, 1, 2, 3});
}

}  // namespace
}  // namespace holdup::ledger::test
