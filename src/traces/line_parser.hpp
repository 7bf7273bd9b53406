#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "segment/segment.hpp"
#include "traces/spool.hpp"

namespace holdup::traces {

// How far past the end of its text the parser may read.
inline constexpr std::size_t kParserPadding = 64;

// A run of whole lines of a trace. Lines are counted from its first, which is 0.
struct ParsedLines {
  struct Naming {
    std::size_t events_before = 0;
    std::uint32_t line = 0;
    WorkerId worker = 0;
    segment::Names names;
    std::string note;            // an export's, as JSON
    bool makes_elastic = false;  // the line is about the job, and names no worker
  };
  struct Text {
    std::string name;
    std::uint32_t line = 0;  // the first that names it
    FrameText holds = kOneFrame;
  };

  // The label of a run or a wait is an index into `ops`, and that of a frame into `frames`. The peer of a wait for an
  // outside system is 1 more than an index into `ops`.
  std::vector<Event> events;
  std::vector<std::uint32_t> event_lines;
  std::vector<Text> ops, frames;
  std::vector<Naming> namings;
  std::uint32_t lines = 0;           // those that were understood
  std::optional<std::string> fault;  // what is wrong with the line after them
};

// Every line of `text` ends in a newline.
// Parses up to the first malformed line, reusing the storage of `into`. It checks each line alone, not their order.
void parse_lines(std::string_view text, ParsedLines& into);

}  // namespace holdup::traces
