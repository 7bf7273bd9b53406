#pragma once

#include <algorithm>
#include <charconv>
#include <concepts>
#include <utility>
#include <vector>

#include "traces/input.hpp"

namespace holdup::traces {

// Gathers the many short pieces of an export for its sink. A line takes half the time that fmt needs for it.
class TextWriter {
 public:
  explicit TextWriter(const ByteSink& sink) : sink_(sink) {}

  // Each part is a text or a whole number.
  template <class... Parts>
  [[gnu::always_inline]] void write(const Parts&... parts) {
    const std::size_t most = (most_bytes(parts) + ...);
    if (used_ + most > buffer_.size()) make_room(most);
    char* end = buffer_.data() + used_;
    ((end = put(end, parts)), ...);
    used_ = end - buffer_.data();
  }
  void flush() {
    if (used_ > 0) sink_({buffer_.data(), std::exchange(used_, 0)});
  }

 private:
  static constexpr std::size_t kMaxDigits = 20;

  static std::size_t most_bytes(std::string_view text) { return text.size(); }
  static std::size_t most_bytes(std::integral auto /*number*/) { return kMaxDigits; }
  [[gnu::always_inline]] static char* put(char* at, std::string_view text) { return std::ranges::copy(text, at).out; }
  static char* put(char* at, std::integral auto number) { return std::to_chars(at, at + kMaxDigits, number).ptr; }

  void make_room(std::size_t bytes) {
    flush();
    buffer_.resize(std::max(bytes, kSinkBytes));
  }

  const ByteSink& sink_;
  std::vector<char> buffer_;
  std::size_t used_ = 0;
};

}  // namespace holdup::traces
