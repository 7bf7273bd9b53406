// Every script of a few sources, with every way of losing their messages, against the invariants of attendance.hpp.
#include <gtest/gtest.h>

#include <bit>
#include <set>

#include "assembler/scripted_source.hpp"

namespace holdup::assembler {
namespace {

using wire::LifeState;

// The first source is the first of these. The others run its worker, another worker, or another launch.
const std::vector<std::pair<wire::Launch, WorkerId>> kRoles{{{"a", 2}, 0}, {{"a", 2}, 1}, {{"b", 1}, 0}};

std::vector<ScriptedSource> scripts(wire::SourceId id, int windows) {
  std::vector<ScriptedSource> all;
  const int offset = static_cast<int>(id);  // so that sources begin and stop in different slices
  for (std::size_t role = 0; role < (id == 1 ? 1 : kRoles.size()); ++role) {
    const auto& [launch, worker] = kRoles[role];
    for (int first = 0; first < windows; ++first) {
      const int from = first * kSlicesPerWindow + offset;
      all.push_back({id, launch, {{worker, from}}});
      for (int last = first; last < windows; ++last) {
        const int to = last * kSlicesPerWindow + 7 - offset;
        all.push_back({id, launch, {{worker, from, to}}, to});
        all.push_back({id, launch, {{worker, from, to, LifeState::failed}}, to});
        all.push_back({id, launch, {{worker, from}}, kForEver, to});
        all.push_back({id, launch, {{worker, from, to}, {worker, to + kSlicesPerWindow}}});
      }
    }
  }
  return all;
}

// What is true of a source, whatever the table says.
struct Truth {
  bool registered = false;
  int unacknowledged_from = kForEver;
  int untold_from = kForEver;  // the first window that lacked its events and did not list it
};

class Search {
 public:
  Search(std::size_t sources, int windows) : count_(sources), windows_(windows) {}

  std::uint64_t run() {
    if (sources_.size() == count_) {
      step(table_of_new_job(sources_.front().launch), std::vector<Truth>(count_), 0, true);
      return seals_;
    }
    for (const ScriptedSource& script : scripts(sources_.size() + 1, windows_)) {
      sources_.push_back(script);
      if (!testing::Test::HasFailure()) run();
      sources_.pop_back();
    }
    return seals_;
  }

 private:
  static constexpr int kArrivals = 5;

  // One more window follows those of the scripts, in which everything arrives.
  void step(const cluster::SourceTable& table, const std::vector<Truth>& truths, int window, bool flawless) {
    std::vector<std::size_t> varied;
    for (std::size_t i = 0; i < count_ && window < windows_; ++i) {
      if (sources_[i].is_in(window)) varied.push_back(i);
    }
    int ways = 1;
    for (std::size_t i = 0; i < varied.size(); ++i) ways *= kArrivals;
    for (int way = 0; way < ways && !testing::Test::HasFailure(); ++way) {
      std::vector<Arrival> arrivals(count_, Arrival::all);
      for (int rest = way; const std::size_t i : varied)
        arrivals[i] = static_cast<Arrival>(std::exchange(rest, rest / kArrivals) % kArrivals);
      seal(table, truths, window, arrivals, flawless && way == 0);
    }
  }

  void seal(const cluster::SourceTable& table, std::vector<Truth> truths, int window,
            const std::vector<Arrival>& arrivals, bool flawless) {
    FencedWindow fenced = empty_window(window);
    fenced.lease = 2;
    std::vector<bool> spoke(count_);
    for (std::size_t i = 0; i < count_; ++i) {
      spoke[i] = sources_[i].deliver(fenced, arrivals[i], std::min(truths[i].unacknowledged_from, window));
    }
    const Attendance result = take_attendance(table, fenced);
    ++seals_;
    check_counts(fenced, result);
    for (std::size_t i = 0; i < count_; ++i)
      check_source(sources_[i], truths[i], window, arrivals[i], spoke[i], result);
    if (flawless) check_flawless(window, result);
    if (testing::Test::HasFailure()) return tell(window, arrivals);
    if (window < windows_) step(result.table, truths, window + 1, flawless);
  }

  static bool has(const std::vector<WorkerId>& workers, WorkerId worker) {
    return std::ranges::count(workers, worker) > 0;
  }

  static void check_counts(const FencedWindow& fenced, const Attendance& result) {
    std::uint64_t aside = 0, counted = 0;
    for (const auto& [key, slices] : result.set_aside) {
      aside += std::popcount(slices) * kEventsInASegment;
      EXPECT_EQ(slices & ~fenced.segments.at(key).slices, 0);
      EXPECT_TRUE(has(result.spec.refused, key.worker));
    }
    for (const auto& [worker, events] : result.spec.refused_events) counted += events;
    EXPECT_EQ(counted, aside);
    EXPECT_TRUE(result.reported || fenced.segments.empty());
    EXPECT_TRUE(!result.reported || result.spec.generation > 0);
    EXPECT_TRUE(!result.over || !result.table.has_sources());
  }

  static void check_source(const ScriptedSource& source, Truth& truth, int window, Arrival arrival, bool spoke,
                           const Attendance& result) {
    const WorkerId worker = source.lives.front().worker;
    const bool listed = result.reported && (has(result.spec.silent, worker) || has(result.spec.refused, worker));
    if (spoke && truth.untold_from != kForEver) {
      EXPECT_TRUE(result.reported && has(result.spec.missed, worker)) << "a loss is never told";
      EXPECT_LE(result.spec.missed_from, kFirstWindow + std::exchange(truth.untold_from, kForEver));
    }
    truth.registered |= spoke;
    if (spoke) truth.unacknowledged_from = kForEver;
    const bool closed = source.closes(window) && (arrival == Arrival::all || arrival == Arrival::watermark);
    const bool lost = !source.recorded(window).empty() && arrival != Arrival::all && arrival != Arrival::segments;
    if (truth.registered && (lost || !closed) && (result.reported || !result.over)) {
      EXPECT_TRUE(listed) << "a registered source is neither whole nor listed";
    }
    if (lost) truth.unacknowledged_from = std::min(truth.unacknowledged_from, window);
    if (lost && !listed) truth.untold_from = std::min(truth.untold_from, window);
    if (std::ranges::count(result.expired, source.id) > 0) {
      EXPECT_TRUE(truth.registered && !spoke && has(result.spec.expired, worker));
      truth.registered = false;
    }
    if (closed && source.goodbye / kSlicesPerWindow == window) truth.registered = false;
  }

  // With one launch, one source for each worker, and nothing lost, only rule 3 lists.
  void check_flawless(int window, const Attendance& result) const {
    std::set<WorkerId> workers, owed{0, 1};
    for (const ScriptedSource& source : sources_) {
      const ScriptedLife& life = source.lives.front();
      if (source.launch != sources_.front().launch || !workers.insert(life.worker).second) return;
      const bool down = source.killed / kSlicesPerWindow <= window ||
                        (life.outcome == LifeState::failed && life.to / kSlicesPerWindow <= window);
      if (life.from / kSlicesPerWindow <= window && !down) owed.erase(life.worker);
    }
    EXPECT_EQ(result.spec.silent, std::vector(owed.begin(), owed.end()));
    EXPECT_TRUE(result.spec.refused.empty() && result.spec.missed.empty());
    EXPECT_LE(result.spec.generation, 1);
  }

  void tell(int window, const std::vector<Arrival>& arrivals) const {
    for (std::size_t i = 0; i < count_; ++i) {
      const ScriptedSource& source = sources_[i];
      ADD_FAILURE() << "window " << window << ": run " << source.launch.run << ", worker " << source.lives[0].worker
                    << " from " << source.began() << " to " << source.lives[0].to << ", " << source.lives.size()
                    << " lives, killed at " << source.killed << ", arrival " << static_cast<int>(arrivals[i]);
    }
  }

  std::size_t count_;
  int windows_;
  std::vector<ScriptedSource> sources_;
  std::uint64_t seals_ = 0;
};

TEST(AttendanceModel, OneSourceOverFiveWindows) { EXPECT_GT(Search(1, 5).run(), 30'000); }
TEST(AttendanceModel, TwoSourcesOverTwoWindows) { EXPECT_GT(Search(2, 2).run(), 100'000); }
TEST(AttendanceModel, ThreeSourcesInOneWindow) { EXPECT_GT(Search(3, 1).run(), 100'000); }

}  // namespace
}  // namespace holdup::assembler
