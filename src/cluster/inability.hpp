// How a peer finds, and tells another, that part of a window cannot be analysed.
#pragma once

#include <spdlog/spdlog.h>

#include "analysis/allowance.hpp"
#include "analysis/engine.hpp"
#include "cluster/crash_record.hpp"

namespace holdup::cluster {

// Thrown where a window's analysis must be given up.
struct Unable {
  analysis::Unanalysed why;
};

// Runs a step of the work on a window, on the data at hand. Lacking and Outgrown are passed on, and so is another Error
// until it has recurred. Any other failure would recur, and so would a crash: those throw Unable.
template <class Step>
auto attempt(CrashRecord& crashes, StreamId stream, WindowId window, const Step& step) try {
  CrashRecord::Attempt noted(crashes, stream, window);
  if (!noted.clears(std::cref(step))) throw Unable{analysis::Unanalysed::fault};
  return step();
} catch (const analysis::Lacking&) {
  throw;
} catch (const Error& error) {
  if (!crashes.note_failure(stream, window, error.what())) throw;
  spdlog::error("the analysis of window {} keeps failing: {}", window, error.what());
  throw Unable{analysis::Unanalysed::fault};
} catch (const analysis::Outgrown&) {
  throw;
} catch (const std::bad_alloc&) {
  throw Unable{analysis::Unanalysed::too_large};
} catch (const std::exception& error) {
  spdlog::error("the analysis of window {} failed: {}", window, error.what());
  throw Unable{analysis::Unanalysed::fault};
}

// Other work on a window is recorded apart from its analysis, each kind as if it were of another stream.
constexpr StreamId census_of(StreamId stream) { return ~stream; }
enum class Chore : StreamId { sealing = 1, head_count = 2, fresh_start = 3, early_answer = 4, bare_sealing = 5 };
constexpr StreamId chore_of(StreamId stream, Chore chore) { return stream ^ static_cast<StreamId>(chore) << 60U; }

// An Ask's answer that stands for Unable begins with the one byte that MessagePack never uses.
inline constexpr char kUnableMark = '\xC1';
inline std::string to_answer(Unable unable) { return {kUnableMark, static_cast<char>(unable.why)}; }
inline std::optional<Unable> unable_in(std::string_view answer) {
  if (answer.size() != 2 || answer[0] != kUnableMark) return std::nullopt;
  return Unable{static_cast<analysis::Unanalysed>(answer[1])};
}

}  // namespace holdup::cluster
