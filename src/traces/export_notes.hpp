// What an exported JSON Lines trace says beyond its events, so that it is cut into the very segments that it came from.
//
// A note is the field "holdup" of a `name` line, so any other reader sees a plain trace. It is an object with one of:
//
//   version, previous   the first line: the notes' version, and the report before the first
//   window              a WindowSpec; the lines that follow belong to its generation
//   begin               the worker has segments from `t` on, opening in this state, with the line's names
//   incarnation         the worker's next lines are this incarnation's; needed only when two overlap
//   clock               from `t` on, this was added to the worker's clock; an export's times need no more correction
//   cease               the worker has no segments from this time on
//   last                the last line, from version 4 on
#pragma once

#include <string>

#include "traces/trace.hpp"

namespace holdup::traces {

inline constexpr int kExportVersion = 4;

// Each of these gives a whole line.
std::string first_note(std::string_view previous_report);
std::string window_note(const analysis::WindowSpec& spec);
std::string begin_note(const segment::Segment& segment, Incarnation incarnation);
std::string incarnation_note(segment::Key key);
std::string clock_note(WorkerId worker, Nanos time, segment::Clock clock);
std::string cease_note(WorkerId worker, Nanos time);
std::string last_note();

// Throws Error if the note is malformed or out of place.
void apply_note(WorkerId worker, const segment::Names& names, std::string_view note, Trace& trace);

// Text as a JSON string, with its quotes.
std::string quoted_json(std::string_view text);

}  // namespace holdup::traces
