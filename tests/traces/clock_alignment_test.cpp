#include "traces/clock_alignment.hpp"

#include <gtest/gtest.h>

#include <random>

#include "traces/samples.hpp"

namespace holdup::traces {
namespace {

using segment::Kind;

constexpr Nanos kLength = 12 * kSecond, kOnset = 6 * kSecond + 300 * kMillisecond;
using Wiring = std::vector<std::pair<WorkerId, WorkerId>>;
using ExtraDelay = std::function<Nanos(WorkerId from, WorkerId to, Nanos time)>;

// Three stages of four workers, each sending to all of the next.
Wiring pipeline() {
  Wiring links;
  for (WorkerId from = 0; from < 8; ++from) {
    for (WorkerId i = 0; i < 4; ++i) links.emplace_back(from, from / 4 * 4 + 4 + i);
  }
  return links;
}

Wiring one_way_ring() { return {{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 0}}; }

// Every link carries a message about every 20 ms, with a delay of 50 to 150 us. It wakes its receiver, unless that is
// `busy` and the onset has not come. Workers end at different times.
Trace traffic(const Wiring& links, const ExtraDelay& extra = {}, std::optional<WorkerId> busy = {}) {
  std::mt19937_64 random(1);
  std::vector<Event> events;
  for (const auto& [from, to] : links) {
    for (std::uint64_t seq = 0; seq < kLength / (20 * kMillisecond); ++seq) {
      const auto sent = static_cast<Nanos>(seq * 20 * kMillisecond + random() % (10 * kMillisecond));
      const Nanos delay = 50 * kMicrosecond + random() % (100 * kMicrosecond) + (extra ? extra(from, to, sent) : 0);
      events.push_back({kOrigin + sent, from, Kind::send, 0, to, seq});
      events.push_back({kOrigin + sent + delay, to, Kind::recv, 0, from, seq});
      events.push_back({kOrigin + sent + delay, to, to == busy && sent < kOnset ? Kind::run : Kind::wait});
    }
  }
  std::ranges::stable_sort(events, {}, &Event::time);
  Trace trace;
  for (const Event& event : events) trace.add(event);
  for (WorkerId worker = 0; worker < trace.workers(); ++worker) {
    trace.add({kOrigin + kLength + kSecond + worker, worker, Kind::end});
  }
  trace.close();
  return trace;
}

ExtraDelay slow_link(WorkerId slow_from, WorkerId slow_to, Nanos since) {
  return [=](WorkerId from, WorkerId to, Nanos time) {
    return from == slow_from && to == slow_to && time >= since ? 40 * kMillisecond : 0;
  };
}

Nanos scattered(const Life& life, Nanos /*time*/) {
  return static_cast<Nanos>(std::mt19937_64(life.key.worker)() % (4 * kSecond)) - 2 * kSecond;
}

struct Residue {
  Nanos error = 0;        // the most by which two corrected clocks differ
  Nanos uncertainty = 0;  // the most that is stated
  bool is_touched = false;
};

// Stamps the trace with wrong clocks, aligns them, and looks at what is left at one instant.
Residue residue(const Trace& truth, const ClockError& error, Nanos at) {
  Trace trace = restamped(truth, error);
  Pool pool(2);
  align_clocks(trace, pool);
  Residue residue;
  std::vector<Nanos> left;
  for (const Life& life : trace.lives()) {
    segment::Clock clock;
    for (const Stretch& stretch : life.stretches) {
      if (stretch.from <= kOrigin + at + error(life, at)) clock = stretch.clock;
      residue.is_touched = residue.is_touched || stretch.clock != segment::Clock{};
    }
    left.push_back(error(life, at) + clock.offset);
    residue.uncertainty = std::max(residue.uncertainty, clock.uncertainty);
  }
  residue.error = std::ranges::max(left) - std::ranges::min(left);
  return residue;
}

void expect_aligned(const Trace& truth, const ClockError& error, Nanos within, std::initializer_list<int> seconds) {
  for (const int second : seconds) {
    const Residue left = residue(truth, error, second * kSecond + kSecond / 2);
    EXPECT_LE(left.error, within) << "in second " << second;
    EXPECT_LE(left.uncertainty, within) << "in second " << second;
  }
}

// A clock that is true but for a few nanoseconds at the end, so that a common `end` does not vouch for it.
Nanos true_clock(const Life& life, Nanos time) { return time >= 8 * kSecond ? life.key.worker : 0; }

TEST(ClockAlignment, LeavesTrueClocksAlone) {
  EXPECT_FALSE(residue(traffic(pipeline()), true_clock, 0).is_touched);
  EXPECT_FALSE(residue(traffic(pipeline(), slow_link(5, 9, 0)), true_clock, 0).is_touched);
  EXPECT_FALSE(residue(traffic(one_way_ring(), slow_link(1, 2, 0)), true_clock, 0).is_touched);
  EXPECT_FALSE(residue(traffic({{1, 0}, {2, 0}, {3, 0}}, slow_link(2, 0, kOnset)), true_clock, 0).is_touched);
}

TEST(ClockAlignment, FindsOffsetsOfSecondsAndKeepsASlowLink) {
  expect_aligned(traffic(pipeline()), scattered, kMillisecond / 2, {0, 10});
  for (WorkerId from = 0; from < 4; ++from) {
    expect_aligned(traffic(pipeline(), slow_link(from, 4, 0)), scattered, kMillisecond / 2, {0, 10});
  }
}

TEST(ClockAlignment, FindsAStageThatIsAheadThoughNothingArrivesEarly) {
  for (const Nanos ahead : {5 * kMillisecond, 3 * kSecond}) {
    expect_aligned(traffic(pipeline()), [&](const Life& life, Nanos) { return life.key.worker >= 8 ? ahead : 0; },
                   kMillisecond / 2, {0, 10});
  }
}

TEST(ClockAlignment, BackdatesAnErrorThatFirstShowsWhenAReceiverBeginsToWait) {
  Wiring links = pipeline();
  links.emplace_back(8, 12);
  const auto ahead = [](const Life& life, Nanos) { return life.key.worker == 12 ? 800 * kMillisecond : 0; };
  expect_aligned(traffic(links, {}, 12), ahead, kMillisecond / 2, {0, 10});
}

TEST(ClockAlignment, FollowsDrift) {
  const auto drifting = [](const Life& life, Nanos time) { return time * (life.key.worker / 4) / 4000; };
  expect_aligned(traffic(pipeline()), drifting, 2 * kMillisecond, {0, 5, 11});
}

TEST(ClockAlignment, FollowsSteps) {
  for (const WorkerId worker : {1, 5, 9}) {
    for (const Nanos step : {30 * kMillisecond, 2 * kSecond, -300 * kMillisecond}) {
      SCOPED_TRACE(testing::Message() << "worker " << worker << " steps by " << step);
      const auto stepping = [&](const Life& life, Nanos time) {
        return life.key.worker == worker && time >= kOnset ? step : 0;
      };
      const Trace truth = traffic(pipeline());
      expect_aligned(truth, stepping, kMillisecond / 2, {2, 11});
      for (const Nanos at : {kOnset - kSecond / 10, kOnset + kSecond / 10, kOnset + kSecond}) {
        const Residue left = residue(truth, stepping, at);
        EXPECT_LE(left.error, left.uncertainty + kMillisecond / 2);
      }
    }
  }
}

// On one-way links some offsets fit even a stretch with a step inside it, and they are wrong.
TEST(ClockAlignment, FollowsAHostsStepWhereverItFalls) {
  const Trace truth = traffic(pipeline());
  for (const std::vector<WorkerId>& host : {std::vector<WorkerId>{4, 5, 10, 11}, {0, 1, 2, 5, 6, 8, 9}}) {
    for (const Nanos step : {400 * kMillisecond, -400 * kMillisecond}) {
      for (Nanos at = 5 * kSecond; at < 6 * kSecond; at += 110 * kMillisecond) {
        SCOPED_TRACE(testing::Message() << host.size() << " workers step by " << step << " at " << at);
        const auto stepping = [&](const Life& life, Nanos time) {
          return std::ranges::count(host, life.key.worker) > 0 && time >= at ? step : 0;
        };
        expect_aligned(truth, stepping, kMillisecond / 2, {10});
      }
    }
  }
}

TEST(ClockAlignment, AStepLeavesAnEarlierDelayWhereItWas) {
  const auto slow_source = [](WorkerId from, WorkerId, Nanos time) {
    return from == 0 && time >= 2 * kSecond ? 40 * kMillisecond : 0;
  };
  const auto stepping = [](const Life& life, Nanos time) {
    return life.key.worker == 5 && time >= kOnset ? 300 * kMillisecond : 0;
  };
  expect_aligned(traffic(pipeline(), slow_source), stepping, kMillisecond, {10});
}

TEST(ClockAlignment, PlacesAStepThatIsShorterThanTheUsualHoles) {
  const auto stepping = [](const Life& life, Nanos time) {
    return life.key.worker == 2 && time >= kOnset ? 6 * kMillisecond : 0;
  };
  expect_aligned(traffic(one_way_ring()), stepping, kMillisecond / 2, {4, 7});
}

TEST(ClockAlignment, FindsAShortStepBackOfASourceWithFewEvents) {
  const auto stepping = [](const Life& life, Nanos time) {
    return life.key.worker == 0 && time >= kOnset ? -25 * kMillisecond : 0;
  };
  expect_aligned(traffic(pipeline()), stepping, kMillisecond, {10});
}

TEST(ClockAlignment, DoesNotTakeADelayThatBeginsWithAStepForAnother) {
  const auto slow_source = [](WorkerId from, WorkerId, Nanos time) {
    return from == 0 && time >= kOnset ? 40 * kMillisecond : 0;
  };
  const auto stepping = [](const Life& life, Nanos time) {
    return life.key.worker / 2 == 2 && time >= kOnset ? 300 * kMillisecond : 0;
  };
  expect_aligned(traffic(pipeline(), slow_source), stepping, kMillisecond, {10});
}

TEST(ClockAlignment, AdmitsThatARingCannotPlaceADelayThatWasAlwaysThere) {
  EXPECT_GE(residue(traffic(one_way_ring(), slow_link(1, 2, 0)), scattered, 9 * kSecond).uncertainty,
            20 * kMillisecond);
  expect_aligned(traffic(one_way_ring(), slow_link(1, 2, kOnset)), scattered, kMillisecond, {10});
}

TEST(ClockAlignment, IsSureOfOneWorkersSlowNetwork) {
  Wiring all_to_all;
  for (WorkerId pair = 0; pair < 36; ++pair) {
    if (pair / 6 != pair % 6) all_to_all.emplace_back(pair / 6, pair % 6);
  }
  const Trace truth = traffic(all_to_all, [](WorkerId, WorkerId to, Nanos) { return to == 2 ? 15 * kMillisecond : 0; });
  EXPECT_LT(residue(truth, scattered, 9 * kSecond).uncertainty, kMillisecond);
}

TEST(ClockAlignment, DoesNotBelieveAHostsNameAgainstItsMessages) {
  const auto first_is_behind = [](const Life& life, Nanos) { return life.key.worker == 0 ? -60 * kMillisecond : 0; };
  expect_aligned(trace_of(recorded_text("flink-healthy-quiet")), first_is_behind, 2 * kMillisecond, {1, 6});
}

TEST(ClockAlignment, UsesCollectives) {
  std::mt19937_64 random(1);
  Trace truth;
  for (std::uint64_t step = 0; step < 100; ++step) {
    const Nanos start = kOrigin + static_cast<Nanos>(step) * 100 * kMillisecond;
    for (WorkerId worker = 0; worker < 6; ++worker) {
      const Nanos work = (worker == 3 ? 80 : 20) * kMillisecond + random() % kMillisecond;
      truth.add({start + static_cast<Nanos>(random() % (20 * kMicrosecond)), worker, Kind::run});
      truth.add({start + work, worker, Kind::wait_group, 0, 1, step});
    }
  }
  truth.close();
  EXPECT_FALSE(residue(truth, true_clock, 0).is_touched);
  expect_aligned(truth, scattered, kMillisecond / 2, {0, 8});
}

// Four workers end, and two seconds later begin again from round `resumed`. The job grows to `later` workers.
Trace restarted_job(std::uint64_t resumed, WorkerId later) {
  constexpr std::uint64_t kRounds = 100;
  Trace trace;
  for (const Nanos life : {0, 1}) {
    for (WorkerId worker = 0; worker < (life == 0 ? 4 : later); ++worker) {
      Nanos time = kOrigin + life * 12 * kSecond + worker;
      for (std::uint64_t round = 0; round < kRounds; ++round, time += 100 * kMillisecond) {
        trace.add({time, worker, Kind::run});
        trace.add(
            {time + (worker == 3 ? 99 : 20) * kMillisecond, worker, Kind::wait_group, 0, 1, round + life * resumed});
      }
      trace.add({time, worker, Kind::end});
    }
  }
  trace.close();
  return trace;
}

TEST(ClockAlignment, KeepsApartTheRoundsOfARestartThatUsesTheirNumbersAgain) {
  const auto none = [](const Life&, Nanos) { return Nanos{0}; };
  for (const auto& [resumed, later] : {std::pair(0, 4), {70, 4}, {0, 6}}) {
    EXPECT_FALSE(residue(restarted_job(resumed, later), none, 0).is_touched) << resumed << " " << later;
  }
}

TEST(ClockAlignment, CorrectsARestartedWorkerWhoseClockIsOffByMoreThanItsLife) {
  const auto behind = [](const Life& life, Nanos) { return life.key.worker == 1 ? -20 * kSecond : 0; };
  EXPECT_LE(residue(restarted_job(1000, 4), behind, 15 * kSecond).error, kMillisecond);
}

class RecordedClocks : public testing::TestWithParam<const char*> {};

TEST_P(RecordedClocks, AreLeftAloneWhenTrueAndRestoredWhenNot) {
  const Trace truth = trace_of(recorded_text(GetParam()));
  EXPECT_FALSE(residue(truth, true_clock, 0).is_touched);
  const Residue left = residue(truth, scattered, 5 * kSecond);
  // There no source's message ends a wait, so the sources' clocks have only bounds.
  const bool is_saturated = GetParam() == std::string_view("flink-healthy-saturated");
  EXPECT_LE(left.error, is_saturated ? kSecond : 200 * kMicrosecond);
}

INSTANTIATE_TEST_SUITE_P(All, RecordedClocks,
                         testing::Values("flink-healthy", "flink-healthy-quiet", "flink-healthy-saturated",
                                         "flink-hot-key", "flink-slow-host-link", "flink-straggler", "lammps-healthy",
                                         "lammps-skew", "lammps-slow-link", "lammps-straggler"));

}  // namespace
}  // namespace holdup::traces
