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

// Runs a step of a window's analysis, on a lane's thread. An Error or Outgrown is passed on, as it may not recur. Any
// other failure would, and so would a crash: those throw Unable.
template <class Step>
auto attempt(CrashRecord& crashes, StreamId stream, WindowId window, const Step& step) try {
  CrashRecord::Attempt noted(crashes, stream, window);
  if (!noted.clears(std::cref(step))) throw Unable{analysis::Unanalysed::fault};
  return step();
} catch (const Error&) {
  throw;
} catch (const analysis::Outgrown&) {
  throw;
} catch (const std::bad_alloc&) {
  throw Unable{analysis::Unanalysed::too_large};
} catch (const std::exception& error) {
  spdlog::error("the analysis of window {} failed: {}", window, error.what());
  throw Unable{analysis::Unanalysed::fault};
}

// A census that crashes is recorded apart from the analysis, as if it were of another stream.
constexpr StreamId census_of(StreamId stream) { return ~stream; }

// An Ask's answer that stands for Unable begins with the one byte that MessagePack never uses.
inline constexpr char kUnableMark = '\xC1';
inline std::string to_answer(Unable unable) { return {kUnableMark, static_cast<char>(unable.why)}; }
inline std::optional<Unable> unable_in(std::string_view answer) {
  if (answer.size() != 2 || answer[0] != kUnableMark) return std::nullopt;
  return Unable{static_cast<analysis::Unanalysed>(answer[1])};
}

}  // namespace holdup::cluster
