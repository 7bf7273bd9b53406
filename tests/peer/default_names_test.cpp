// Launches that share a default name, on a simulated cluster.
#include <list>

#include "peer/node_fixture.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::peer {
namespace {

class DefaultNames : public NodeFixture {
 protected:
  // One process of a launch. It asks for its name as a library does, and for the time while it runs.
  struct Claimant {
    wire::ClaimName claim;
    std::string name;
    bool runs = true;
    int told_first = 0;
  };

  Claimant& launch(const std::string& program, const std::string& run) {
    Claimant& claimant = claimants_.emplace_back(wire::ClaimName{"train", program, run, claimants_.size() + 1});
    scope_.spawn(live(claimant));
    return claimant;
  }

  std::string name_of(const Claimant& claimant, Nanos within = 3 * kSecond) {
    run_until([&] { return !claimant.name.empty(); }, within);
    return claimant.name;
  }

  void stop(Claimant& claimant) {
    claimant.runs = false;
    world.run_for(2 * kSecond);
  }

 private:
  wire::Task<> live(Claimant& claimant) {
    const Nanos began = world.now();
    for (std::uint64_t turn = claimant.claim.source; claimant.runs; ++turn) {
      const wire::Address peer(1, "abc"[turn % 3]);
      wire::Locate locate;
      locate.sources = {claimant.claim.source};
      co_await wire::call(caller.network, peer, locate, kSecond / 4);
      claimant.claim.waited = world.now() - began;
      if (claimant.name.empty()) {
        const auto reply = co_await wire::call(caller.network, peer, claimant.claim, kSecond / 4);
        claimant.name = reply ? reply->job : "";
        claimant.told_first += reply && reply->is_first ? 1 : 0;
      }
      co_await wire::sleep(caller.loop, kSecond / 10);
    }
  }

  std::list<Claimant> claimants_;
  wire::Scope scope_;
};

TEST_F(DefaultNames, ALoneLaunchGetsTheNameAtOnce) { EXPECT_EQ(name_of(launch("/a", "1"), kSecond / 10), "train"); }

TEST_F(DefaultNames, LaunchesThatRunAtOnceGetFormsOfTheirOwnEvenOfOneProgram) {
  ASSERT_EQ(name_of(launch("/a", "1")), "train");
  EXPECT_EQ(name_of(launch("/b", "2")), "train~2");
  EXPECT_EQ(name_of(launch("/a", "3")), "train~3");
}

TEST_F(DefaultNames, AllProcessesOfALaunchAgreeThoughLaunchesRaceThroughDifferentPeers) {
  std::map<std::string, std::vector<const Claimant*>> launches;
  for (int process = 0; process < 5; ++process) {
    for (const char* run : {"1", "2", "3", "4"}) launches[run].push_back(&launch("/a", run));
  }
  world.run_for(5 * kSecond);
  std::set<std::string> names;
  for (const auto& [run, processes] : launches) {
    int told_first = 0;
    for (const Claimant* process : processes) {
      EXPECT_EQ(process->name, processes.front()->name) << run;
      told_first += process->told_first;
    }
    EXPECT_EQ(told_first, 1) << run;
    names.insert(processes.front()->name);
  }
  EXPECT_EQ(names, (std::set<std::string>{"train", "train~2", "train~3", "train~4"}));
}

TEST_F(DefaultNames, ARelaunchKeepsTheNameHoweverSoonItComes) {
  Claimant& first = launch("/a", "1");
  ASSERT_EQ(name_of(first), "train");
  first.runs = false;
  EXPECT_EQ(name_of(launch("/a", "2")), "train");
}

TEST_F(DefaultNames, ANameThatWasNeverSharedFollowsItsProgramToAnotherPlace) {
  Claimant& first = launch("/release-1/train.py", "1");
  ASSERT_EQ(name_of(first), "train");
  stop(first);
  EXPECT_EQ(name_of(launch("/release-2/train.py", "2")), "train");
}

TEST_F(DefaultNames, OnceItIsSharedEachFormWaitsForItsOwnProgram) {
  Claimant& first = launch("/a", "1");
  ASSERT_EQ(name_of(first), "train");
  Claimant& second = launch("/b", "2");
  ASSERT_EQ(name_of(second), "train~2");
  stop(first);
  stop(second);
  for (const char* peer : {"a", "b", "c"}) restart_with_its_disk(peer);
  world.run_for(3 * kSecond);
  EXPECT_EQ(name_of(launch("/c", "3")), "train~3");
  EXPECT_EQ(name_of(launch("/b", "4")), "train~2");
  EXPECT_EQ(name_of(launch("/a", "5")), "train");
}

TEST_F(DefaultNames, PeersThatHaveJustRestartedDoNotTakeARunningLaunchForGone) {
  ASSERT_EQ(name_of(launch("/a", "1")), "train");
  for (const char* peer : {"a", "b", "c"}) restart_with_its_disk(peer);
  EXPECT_EQ(name_of(launch("/b", "2"), 6 * kSecond), "train~2");
}

TEST_F(DefaultNames, TheyAreGivenWithAPeerLost) {
  ASSERT_EQ(name_of(launch("/a", "1")), "train");
  peers.erase("b");
  EXPECT_EQ(name_of(launch("/b", "2"), 6 * kSecond), "train~2");
}

}  // namespace
}  // namespace holdup::peer
