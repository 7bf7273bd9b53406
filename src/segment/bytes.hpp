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

[[noreturn, gnu::cold, gnu::noinline]] inline void refuse_malformed(const char* why) {
  throw Error(std::string("malformed segment: ") + why);
}

[[gnu::always_inline]] inline void require(bool condition, const char* otherwise) {
  if (!condition) [[unlikely]]
    refuse_malformed(otherwise);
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
  // A small segment has hundreds of these, and most take one byte.
  [[gnu::always_inline]] std::uint64_t number(std::uint64_t largest = UINT64_MAX) {
    std::uint64_t value = next_byte();
    if (value >= 0x80) value = rest_of_number(value & 0x7FU);
    require(value <= largest, "a number is out of range");
    return value;
  }
  std::string_view text() { return raw(number()); }
  std::size_t left() const { return rest_.size(); }

 private:
  [[gnu::always_inline]] std::uint8_t next_byte() {
    require(!rest_.empty(), "it ends too soon");
    const auto byte = static_cast<std::uint8_t>(rest_.front());
    rest_.remove_prefix(1);
    return byte;
  }
  [[gnu::noinline]] std::uint64_t rest_of_number(std::uint64_t value) {
    Reader own = *this;  // which can stay in registers
    for (unsigned shift = 7, byte = 0x80; byte >= 0x80; shift += 7) {
      require(shift < 64, "a number is too long");
      byte = own.next_byte();
      value |= std::uint64_t{byte & 0x7FU} << shift;
    }
    *this = own;
    return value;
  }

  std::string_view rest_;
};

}  // namespace holdup::segment
