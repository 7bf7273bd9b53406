#include "synth/samples.hpp"

#include <fmt/format.h>

#include <utility>

namespace holdup::synth {
namespace {

constexpr std::size_t kEngineFrames = 20, kOwnFrames = 8, kOwnLines = 200;

// The engine's frames, and then those of each of the job's own stacks, which branch more the deeper they are.
std::vector<std::string> make_played_frames() {
  std::vector<std::string> frames;
  const auto add = [&](const char* package, std::uint64_t bits) {
    frames.push_back(fmt::format("{0}.{1:08x}.Class{2:08x}.method{1:x}(Class{2:08x}.java:{3})", package, bits >> 32U,
                                 bits & UINT32_MAX, bits % 900));
  };
  for (std::size_t depth = 0; depth < kEngineFrames; ++depth) add("org.example.engine.streaming", mix(depth, 0));
  for (std::size_t line = 0; line < kOwnLines; ++line) {
    for (std::size_t height = 0; height < kOwnFrames; ++height) add("com.example.job", mix(line >> height, height + 1));
  }
  return frames;
}

}  // namespace

void PlayedSamples::tell_keys(holdup_worker* handle, std::span<const holdup_op> ops, int count, double heat) {
  for (; count > 0; --count) {
    hot_keys_owed_ += std::max(0.0, 1 - 1 / heat);
    const bool is_hot = hot_keys_owed_ >= 1;
    hot_keys_owed_ -= is_hot ? 1 : 0;
    const fmt::format_int key(is_hot ? worker_ : random_());
    for (const holdup_op op : ops) holdup_key(handle, op, key.data(), key.size(), 1);
  }
}

void PlayedSamples::tell_stack(holdup_job* job, Nanos time) {
  static const std::vector<std::string> kFrames = make_played_frames();
  if (std::exchange(sampled_, slice_at(time)) == slice_at(time)) return;
  const std::size_t first_own = kEngineFrames + random_() % kOwnLines * kOwnFrames;
  std::array<const char*, kOwnFrames + kEngineFrames> stack{};
  for (std::size_t i = 0; i < stack.size(); ++i)
    stack[i] = kFrames[i < kOwnFrames ? first_own + i : i - kOwnFrames].c_str();
  holdup_stack_at(job, worker_, time, stack.data(), stack.size(), 0, nullptr);
}

}  // namespace holdup::synth
