// A trace in JSON Lines: one event on each line, as docs/reference/traces.md lists them.
#pragma once

#include "traces/input.hpp"
#include "traces/pool.hpp"
#include "traces/trace.hpp"

namespace holdup::traces {

inline constexpr std::size_t kMaxLineBytes = 1 * kMiB;
// An export's first line begins so, and may be longer, as it holds a whole report.
inline constexpr std::string_view kExportStart = R"({"worker":0,"ev":"name","holdup":)";
inline constexpr std::size_t kMaxExportStartBytes = 128 * kMiB;

// Reads all of `input` into a closed trace, and calls `on_progress` now and then. Throws Error naming the file, the
// first malformed line and the cause.
Trace read_jsonl(Input& input, Pool& pool, const std::function<void()>& on_progress = {});

}  // namespace holdup::traces
