// Sources that follow a script, and the windows that a fence would find of them.
#pragma once

#include <limits>

#include "assembler/attendance.hpp"
#include "segment/incarnation.hpp"

namespace holdup::assembler {

// Scripts count slices from the start of this window.
inline constexpr WindowId kFirstWindow = 1000;
inline constexpr int kForEver = 1'000'000;
inline constexpr std::uint32_t kEventsInASegment = 7;

constexpr Nanos time_at(int slice) { return slice_start(first_slice(kFirstWindow) + slice); }

struct ScriptedLife {
  WorkerId worker = 0;
  int from = 0, to = kForEver;  // its first slice, and the one in which it stops
  wire::LifeState outcome = wire::LifeState::ended;
};

// What reaches the fence of a source's window.
enum class Arrival : std::uint8_t { all, segments, watermark, hello, nothing };

struct ScriptedSource {
  wire::SourceId id = 1;
  wire::Launch launch;
  std::vector<ScriptedLife> lives;  // in order
  int goodbye = kForEver, killed = kForEver;
  std::string version;
  Settings settings;

  int began() const { return lives.front().from; }
  Incarnation process() const { return static_cast<Incarnation>(id) * segment::kLivesInAProcess; }
  bool is_in(int window) const {
    return began() / kSlicesPerWindow <= window && window <= std::min(goodbye, killed) / kSlicesPerWindow;
  }
  bool closes(int window) const { return is_in(window) && window < killed / kSlicesPerWindow; }

  std::vector<wire::Recorded> recorded(int window) const {
    std::vector<wire::Recorded> all;
    for (Incarnation n = 0; n < lives.size(); ++n) {
      wire::Recorded each{lives[n].worker, process() + n};
      for (unsigned i = 0; i < kSlicesPerWindow; ++i) {
        const int slice = window * kSlicesPerWindow + static_cast<int>(i);
        if (lives[n].from <= slice && slice <= lives[n].to && slice < killed) each.slices |= 1U << i;
      }
      if (each.slices != 0) all.push_back(each);
    }
    return all;
  }

  // As of the start of a slice.
  wire::Statement state(wire::Statement::Kind kind, int window, int slice, int unacknowledged_from) const {
    wire::Statement statement{kind, id, launch, time_at(began()), process(), kFirstWindow + window};
    statement.unacknowledged_from = kFirstWindow + unacknowledged_from;
    statement.version = version;
    statement.settings = settings;
    statement.deadline = statement.window + wire::kHelloWindows;
    std::map<WorkerId, wire::Life> latest;
    for (const ScriptedLife& life : lives) {
      if (life.from >= slice) continue;
      const bool stopped = life.to < slice;
      latest[life.worker] = {life.worker, stopped ? life.outcome : wire::LifeState::running, time_at(life.from),
                             stopped ? time_at(life.to) + kSliceLength / 2 : time_at(slice)};
      latest[life.worker].serial = &life - lives.data() + 1;
    }
    for (const auto& [worker, life] : latest) statement.lives.push_back(life);
    if (kind != wire::Statement::Kind::hello) statement.segments = recorded(window);
    return statement;
  }

  // Returns whether a statement of it is now in the window.
  bool deliver(FencedWindow& fenced, Arrival arrival, int unacknowledged_from) const {
    using Kind = wire::Statement::Kind;
    const auto window = static_cast<int>(fenced.window - kFirstWindow);
    if (!is_in(window)) return false;
    const int end = (window + 1) * kSlicesPerWindow;
    const std::size_t before = fenced.statements.size();
    if (arrival == Arrival::hello || (arrival == Arrival::all && window == began() / kSlicesPerWindow)) {
      const int made = std::max(began(), window * kSlicesPerWindow) + 1;
      fenced.statements.push_back(state(Kind::hello, window, made, unacknowledged_from));
    }
    if (closes(window) && (arrival == Arrival::all || arrival == Arrival::watermark)) {
      fenced.statements.push_back(
          state(goodbye < end ? Kind::goodbye : Kind::watermark, window, end, unacknowledged_from));
    }
    if (arrival == Arrival::all || arrival == Arrival::segments) {
      for (const wire::Recorded& each : recorded(window)) {
        Delivered& delivered = fenced.segments[{each.worker, each.incarnation}] = {each.slices};
        for (unsigned i = 0; i < kSlicesPerWindow; ++i) {
          if ((each.slices & 1U << i) != 0) delivered.events[i] = kEventsInASegment;
        }
        const ScriptedLife& life = lives[each.incarnation - process()];
        if (life.outcome == wire::LifeState::ended && life.to / kSlicesPerWindow == window) {
          delivered.ends = each.slices & 1U << static_cast<unsigned>(life.to % kSlicesPerWindow);
        }
      }
    }
    return fenced.statements.size() > before;
  }
};

inline cluster::SourceTable table_of_new_job(const wire::Launch& launch) {
  return {.runs = {{.launch = launch}}, .empty_windows = kLeaseWindows, .reopened = true};
}

inline FencedWindow empty_window(int window) { return {kFirstWindow + window, kFirstWindow + window - 1}; }

}  // namespace holdup::assembler
