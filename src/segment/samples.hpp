// What a worker was seen to be doing in one slice: samples of its stack, and counts of its heaviest keys.
//
// Keys are the user's data. Unless the job has asked for their text, a key is known only by its rank, so a segment
// holds nothing that was computed from a key's bytes.
#pragma once

#include <array>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "segment/event.hpp"

namespace holdup::segment {

class Reader;
class Writer;

inline constexpr std::size_t kMaxStacks = 10;  // in a segment
inline constexpr std::size_t kMaxStackDepth = 96, kMaxStackFrameBytes = 255;
inline constexpr std::size_t kMaxKeyedOps = 4, kMaxHeavyKeys = 8;
inline constexpr std::int64_t kMaxKeyCount = std::int64_t{1} << 36U;

struct Stack {
  // `frames` are innermost first, and `own` is the place among them of the innermost that is the job's own code. A long
  // frame keeps its end. A deep stack loses its recursions and then its middle, but never that frame.
  static Stack of(std::span<const std::string_view> frames, std::size_t own, std::string_view remote);

  // Outermost first. Each frame lasts only for its call.
  template <class Take>
  void for_each_frame(Take take) const {
    std::array<char, kMaxStackFrameBytes> frame{};
    for (std::string_view rest = packed; !rest.empty();) {
      const std::size_t shared = static_cast<std::uint8_t>(rest[0]), added = static_cast<std::uint8_t>(rest[1]);
      rest.remove_prefix(2 + rest.copy(frame.data() + shared, added, 2));
      take(std::string_view(frame.data(), shared + added));
    }
  }
  bool operator==(const Stack&) const = default;

  // For each frame: how many bytes it shares with the start of the one before, how many follow, and those.
  std::string packed;
  std::uint32_t own_depth = 0;  // of the job's own frame, counted from the outermost, which is 0
  std::string remote;           // the address that the thread was blocked on, if any
  // The cutter sets these: when it was taken, and the operator that ran then, or that waited for an outside system.
  std::uint32_t offset_ns = 0;
  std::string op, system;
};

// The records of one operator whose keys were counted.
struct KeyCounts {
  // Keys are matched by their text, or else by their rank.
  void add(const KeyCounts& more);
  bool operator==(const KeyCounts&) const = default;

  std::string op;
  std::int64_t records = 0;
  std::vector<std::pair<std::string, std::int64_t>> heavy;  // heaviest first; the text is empty if it is withheld
};

struct Samples {
  // What is over the limits is left out.
  void add(const Samples& more);
  bool empty() const { return stacks.empty() && keys.empty(); }
  bool operator==(const Samples&) const = default;

  std::vector<Stack> stacks;  // in a segment, in time order
  std::vector<KeyCounts> keys;
};

// Gives each stack its operator, and leaves out those of a worker that neither ran nor waited for an outside system.
void place_stacks(Samples& samples, const std::function<State(std::uint32_t offset_ns)>& state_at,
                  std::span<const std::string> ops);

void write_samples(Writer& out, const Samples& samples);
// Throws Error.
Samples read_samples(Reader& in);

}  // namespace holdup::segment
