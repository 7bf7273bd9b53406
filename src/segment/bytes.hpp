// The segment format's smallest pieces: varints, and text that follows its length.
#pragma once

#include <bit>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/error.hpp"

namespace holdup::segment {

static_assert(std::endian::native == std::endian::little);

// Small numbers of either sign, as small unsigned ones.
constexpr std::uint64_t zigzag(std::uint64_t value) { return value << 1U ^ -(value >> 63U); }
constexpr std::uint64_t unzigzag(std::uint64_t value) { return value >> 1U ^ -(value & 1U); }

inline void require(bool condition, const char* otherwise) {
  if (!condition) [[unlikely]] {
    throw Error(std::string("malformed segment: ") + otherwise);
  }
}

// Appends to a buffer that it keeps from one segment to the next.
class Writer {
 public:
  // Room for `bytes`, and for a word of overshoot, which `commit` then makes part of the output.
  char* reserve(std::size_t bytes) {
    const std::size_t needed = size_ + bytes + sizeof(std::uint64_t);
    if (needed > buffer_.size()) buffer_.resize(needed + needed / 2);
    return buffer_.data() + size_;
  }
  void commit(std::size_t bytes) { size_ += bytes; }

  void raw(std::string_view bytes) { commit(bytes.copy(reserve(bytes.size()), bytes.size())); }
  void number(std::uint64_t value) {
    char* out = reserve(10);
    for (; value >= 0x80; value >>= 7U, ++size_) *out++ = static_cast<char>(value | 0x80U);
    *out = static_cast<char>(value);
    ++size_;
  }
  void text(std::string_view text) {
    number(text.size());
    raw(text);
  }

  void clear() { size_ = 0; }
  char* data() { return buffer_.data(); }
  std::string_view view() const { return {buffer_.data(), size_}; }

 private:
  std::string buffer_;
  std::size_t size_ = 0;
};

// Throws Error instead of passing its end.
class Reader {
 public:
  // A word past the end of `bytes` must be readable, as a segment's checksum is.
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  std::string_view raw(std::size_t size) {
    require(size <= rest_.size(), "it ends too soon");
    const std::string_view bytes(rest_.data(), size);
    rest_.remove_prefix(size);
    return bytes;
  }
  std::uint64_t number(std::uint64_t largest = UINT64_MAX) {
    std::uint64_t value = 0;
    for (unsigned shift = 0;; shift += 7) {
      require(shift < 64, "a number is too long");
      const auto byte = static_cast<std::uint8_t>(raw(1)[0]);
      value |= std::uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) break;
    }
    require(value <= largest, "a number is out of range");
    return value;
  }
  std::string_view text() { return raw(number()); }
  std::size_t left() const { return rest_.size(); }

 private:
  std::string_view rest_;
};

}  // namespace holdup::segment
