// A window whose very decoding crashes peers must not hold up its job for good.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <nlohmann/json.hpp>

#include "base/scratch_directory.hpp"
#include "client/delivery/courier.hpp"
#include "cluster/inability.hpp"
#include "cluster/manifest.hpp"
#include "cluster/records.hpp"
#include "peer/node_fixture.hpp"
#include "segment/cutter.hpp"

namespace holdup::peer {
namespace {

class Undecodable : public NodeFixture {
 protected:
  static constexpr segment::Key kKey{0, 1};

  Undecodable() { courier_.open(kKey, world.now()); }

  // Returns a window in which these have each crashed every peer twice, as have the analysis and the census unless it
  // `decodes`.
  WindowId poison(std::initializer_list<cluster::Chore> chores, bool decodes = false);
  void check(WindowId poisoned);
  void check_counting();
  void check_sealing();

  // One event in each slice.
  void run_job_for(Nanos duration) {
    for (const Nanos end = world.now() + duration; world.now() < end;) {
      cutter_.add(world.now(), segment::Kind::run, 0, 0, 0);
      world.run_for(kSliceLength);
      cutter_.advance(world.now());
      courier_.cut_through(slice_at(world.now()));
    }
  }

  void note_crash(StreamId stream, WindowId window) const {
    const pid_t child = fork();
    if (child == 0) {
      prctl(PR_SET_DUMPABLE, 0);
      std::signal(SIGABRT, SIG_DFL);  // not a sanitizer's handler
      cluster::CrashRecord record(crash_file);
      const cluster::CrashRecord::Attempt attempt(record, stream, window);
      std::abort();
    }
    waitpid(child, nullptr, 0);
  }

  store::Published published(WindowId from) { return peers.at("a").reports.read("j", from, 1).at(0); }

 private:
  client::Courier courier_{caller.loop, caller.network, {"j", "", 1, {"a", "b", "c"}}};
  segment::Cutter cutter_{kKey,
                          {},
                          slice_at(world.now()),
                          [](segment::OpId) { return std::string_view(); },
                          [this](const Blob& segment) { courier_.submit({segment}); }};
};

WindowId Undecodable::poison(std::initializer_list<cluster::Chore> chores, bool decodes) {
  run_job_for(8 * kSecond);
  const StreamId stream = unpack<cluster::Manifest>(published(0).manifest).stream;
  const WindowId poisoned = window_at(world.now()) + 40;
  const test::ScratchDirectory directory;
  crash_file = directory.path() / "crashes";
  for (const StreamId step : {stream, stream, cluster::census_of(stream), cluster::census_of(stream)}) {
    if (!decodes) note_crash(step, poisoned);
  }
  for (const cluster::Chore chore : chores) {
    for (int crash = 0; crash < 2; ++crash) note_crash(cluster::chore_of(stream, chore), poisoned);
  }
  for (const char* address : {"a", "b", "c"}) {
    start(address);
    run_job_for(10 * kSecond);
  }
  run_job_for(20 * kSecond);
  return poisoned;
}

void Undecodable::check_counting() {
  const WindowId poisoned = poison({cluster::Chore::head_count, cluster::Chore::fresh_start});
  EXPECT_EQ(peers.at("a").reports.range("j")->last, poisoned - 1);
}

void Undecodable::check_sealing() {
  const WindowId poisoned = poison({cluster::Chore::sealing, cluster::Chore::bare_sealing});
  EXPECT_EQ(unpack<cluster::JobRecord>(*server.contents().at(cluster::keys::job("j")).value).next, poisoned);
}

void Undecodable::check(WindowId poisoned) {
  EXPECT_EQ(unpack<cluster::Manifest>(published(poisoned).manifest).spec.unanalysed, analysis::Unanalysed::undecodable);
  const auto counted = nlohmann::json::parse(published(poisoned).report());
  EXPECT_EQ(counted["unanalysed"], "fault");
  EXPECT_EQ(counted["events"], kSlicesPerWindow);
  EXPECT_EQ(counted["complete"], false);
  const auto next = nlohmann::json::parse(published(poisoned + 1).report());
  EXPECT_FALSE(next.contains("unanalysed"));
  EXPECT_EQ(next["complete"], true);
}

// In a process of its own, since a peer with a crash file catches signals for good.
TEST_F(Undecodable, WindowIsCountedFromItsHeadersAndTheJobGoesOn) {
  EXPECT_EXIT((check(poison({})), std::_Exit(HasFailure() ? 1 : 0)), testing::ExitedWithCode(0), "");
}

TEST_F(Undecodable, SoIsOneWhoseSealingHasCrashedPeers) {
  EXPECT_EXIT((check(poison({cluster::Chore::sealing}, true)), std::_Exit(HasFailure() ? 1 : 0)),
              testing::ExitedWithCode(0), "");
}

TEST_F(Undecodable, WindowIsNotCountedAgainOnceThatHasCrashedPeersToo) {
  EXPECT_EXIT((check_counting(), std::_Exit(HasFailure() ? 1 : 0)), testing::ExitedWithCode(0), "");
}

TEST_F(Undecodable, WindowIsNotSealedAgainOnceTheFallbackHasCrashedPeersToo) {
  EXPECT_EXIT((check_sealing(), std::_Exit(HasFailure() ? 1 : 0)), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace holdup::peer
