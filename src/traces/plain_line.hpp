// A short cut for the lines that programs write by the million: a flat JSON object of whole numbers and ASCII strings
// without escapes, with at most a space after each colon and comma. It reads eight bytes at a time, and accepts
// nothing that the JSON parser would read otherwise. Every other line, and every complaint, is left to that.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <limits>
#include <string_view>

#include "base/raw.hpp"
#include "traces/trace.hpp"

namespace holdup::traces {

namespace field {
enum Field : std::uint8_t {
  t,
  worker,
  ev,
  op,
  seq,
  ch,
  to,
  from,
  records,
  on,
  group,
  events,
  name,
  process,
  host,
  note,
  kCount
};
inline constexpr std::array<std::string_view, kCount> kNames = {
    "t",       "worker", "ev",    "op",     "seq",  "ch",      "to",   "from",
    "records", "on",     "group", "events", "name", "process", "host", "holdup"};
}  // namespace field

// Up to eight characters as a number, the first in its lowest byte.
constexpr std::uint64_t word_of(std::string_view text) {
  std::uint64_t word = 0;
  for (std::size_t i = 0; i < text.size(); ++i) word |= std::uint64_t{static_cast<unsigned char>(text[i])} << (8 * i);
  return word;
}

// The same, or 0 for a longer text. Eight bytes from its start must be readable.
inline std::uint64_t padded_word_of(std::string_view text) {
  return text.size() < 8 ? from_raw<std::uint64_t>({text.data(), 8}) & ((std::uint64_t{1} << (8 * text.size())) - 1)
                         : 0;
}

class PlainLine {
 public:
  // Returns where the next line starts, or null if this one is not plain. A newline must come somewhere after `at`,
  // and eight more readable bytes after that.
  const char* scan(const char* at) {
    numbers_ = texts_ = 0;
    fits_ = true;
    for (char opener = '{'; *at == opener; opener = ',') {
      at += at[1] == ' ' ? 2 : 1;
      std::string_view key;
      if (!scan_text(at, key) || *at != ':') return nullptr;
      at += at[1] == ' ' ? 2 : 1;
      const field::Field found = field_of(padded_word_of(key));
      const std::uint32_t bit = (1U << found) & ~(1U << field::kCount);
      if (((numbers_ | texts_) & bit) != 0) return nullptr;
      if (*at == '"') {
        if (!scan_text(at, text_[found])) return nullptr;
        texts_ |= bit;
      } else {
        if (!scan_number(at, number_[found])) return nullptr;
        numbers_ |= bit;
      }
      if (*at == '}') {
        at += at[1] == '\r' ? 2 : 1;
        return *at == '\n' ? at + 1 : nullptr;
      }
    }
    return nullptr;
  }

  // Whether every field that was asked for was there, with the right type and range.
  bool fits() const { return fits_; }
  bool has(field::Field field) const { return ((numbers_ | texts_) >> field & 1U) != 0; }
  template <class Number>
  Number number(field::Field field) {
    fits_ &= (numbers_ >> field & 1U) != 0 && number_[field] <= std::numeric_limits<Number>::max();
    return static_cast<Number>(number_[field]);
  }
  std::string_view text(field::Field field) {
    if ((texts_ >> field & 1U) != 0) return text_[field];
    fits_ = false;
    return {kNoText.data(), 0};
  }
  Nanos time() {
    const auto time = static_cast<Nanos>(number<std::uint64_t>(field::t));
    fits_ &= time >= kEarliestTime && time < kLatestTime;
    return time;
  }
  void refuse(field::Field /*field*/, std::string_view /*rule*/) { fits_ = false; }

 private:
  static constexpr std::array<char, 8> kNoText{};
  static constexpr std::uint64_t kOnes = 0x0101010101010101, kHighBits = 0x80 * kOnes;

  // Finds a field by a multiplier, chosen at compile time, that gives each name a slot of its own.
  static field::Field field_of(std::uint64_t word) {
    struct Table {
      std::uint64_t multiplier = 0;
      std::array<std::uint64_t, 64> words{};
      std::array<field::Field, 64> fields{};
    };
    static constexpr Table kTable = [] {
      for (std::uint64_t multiplier = 1;; multiplier *= 0x9E3779B97F4A7C15) {
        Table table{multiplier};
        table.fields.fill(field::kCount);
        std::size_t placed = 0;
        for (; placed < field::kCount; ++placed) {
          const std::uint64_t name = word_of(field::kNames[placed]), slot = name * multiplier >> 58U;
          if (table.words[slot] != 0) break;
          table.words[slot] = name;
          table.fields[slot] = static_cast<field::Field>(placed);
        }
        if (placed == field::kCount) return table;
      }
    }();
    const std::uint64_t slot = word * kTable.multiplier >> 58U;
    return kTable.words[slot] == word ? kTable.fields[slot] : field::kCount;
  }

  static bool scan_text(const char*& at, std::string_view& text) {
    if (*at != '"') return false;
    const char* const start = ++at;
    for (std::uint64_t stops = 0; stops == 0; at += std::countr_zero(stops) / 8) {
      // The lowest bit that is set marks the first quote, backslash, control character or byte past ASCII.
      const auto word = from_raw<std::uint64_t>({at, 8});
      stops =
          (((word ^ '"' * kOnes) - kOnes) | ((word ^ '\\' * kOnes) - kOnes) | (word - ' ' * kOnes) | word) & kHighBits;
    }
    text = {start, at};
    return *at++ == '"';
  }

  static bool scan_number(const char*& at, std::uint64_t& number) {
    constexpr std::array<std::uint64_t, 9> kPowers{1,       10,        100,        1000,       10'000,
                                                   100'000, 1'000'000, 10'000'000, 100'000'000};
    constexpr std::ptrdiff_t kMostDigits = 19;
    const char* const start = at;
    std::uint64_t sum = 0;
    for (int count = 8; count == 8; at += count) {
      std::uint64_t digits = from_raw<std::uint64_t>({at, 8}) ^ '0' * kOnes;
      count = std::countr_zero(((digits + (0x80 - 10) * kOnes) | digits) & kHighBits) / 8;
      if (count == 0) break;
      // Adds neighbours up into pairs of digits, then fours, then all eight.
      digits <<= 64 - 8 * count;
      digits = (digits * (1 + (10 << 8)) >> 8U) & 0x00FF00FF00FF00FF;
      digits = (digits * (1 + (100 << 16)) >> 16U) & 0x0000FFFF0000FFFF;
      sum = sum * kPowers[count] + (digits * (1 + (10'000ULL << 32)) >> 32U);
    }
    number = sum;
    return at - start == 1 || (at > start && at - start <= kMostDigits && *start != '0');
  }

  // By field, with a last entry that takes the unknown ones.
  std::array<std::uint64_t, field::kCount + 1> number_{};
  std::array<std::string_view, field::kCount + 1> text_;
  std::uint32_t numbers_ = 0, texts_ = 0;  // a bit for each field that is there
  bool fits_ = true;
};

}  // namespace holdup::traces
