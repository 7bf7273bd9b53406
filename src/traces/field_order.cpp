#include "traces/field_order.hpp"

#include <array>
#include <bit>
#include <cstring>

#include "base/raw.hpp"
#include "segment/vectors.hpp"
#include "traces/line_parser.hpp"

#ifdef __x86_64__
#include <emmintrin.h>
#endif

namespace holdup::traces {
namespace {

using Bits = std::uint64_t;  // one for each byte of a block
constexpr std::size_t kMarkedBytes = 64, kMostFields = 64, kUsualFieldBytes = 32;
constexpr std::uint32_t kScatter = 0xC2B2AE35U;  // gives each key of an event its own place
static_assert(kParserPadding >= kMarkedBytes);

struct Marks {
  Bits commas = 0, quotes = 0;
  Bits brackets = 0;  // and bars, which lie between them
  Bits breaks = 0;    // newlines and backslashes
};

Marks marks_at(const char* at) {
  using Bytes = std::uint8_t __attribute__((vector_size(16)));
  const auto bits = [](auto flags) {
#ifdef __x86_64__
    return Bits{static_cast<std::uint32_t>(_mm_movemask_epi8(__m128i(flags)))};
#else
    Bits all = 0;
    for (unsigned i = 0; i < sizeof flags; ++i) all |= (flags[i] & 1U) << i;
    return all;
#endif
  };
  Marks marks;
  for (std::size_t first = 0; first < kMarkedBytes; first += sizeof(Bytes)) {
    Bytes bytes;
    std::memcpy(&bytes, at + first, sizeof bytes);
    marks.commas |= bits(bytes == ',') << first;
    marks.quotes |= bits(bytes == '"') << first;
    marks.brackets |= bits((bytes | ' ') - '{' <= '}' - '{') << first;
    marks.breaks |= bits((bytes == '\n') | (bytes == '\\')) << first;
  }
  return marks;
}

// Lists the opening brace at `at`, the commas that follow, and the closing brace. Returns the number of fields, or 0
// unless the object is flat and has no escapes.
std::size_t find_fields(const char* at, std::array<const char*, kMostFields + kMarkedBytes>& bounds) {
  bounds[0] = at++;
  Bits in_string = 0;
  for (std::size_t count = 1; count <= kMostFields; at += kMarkedBytes) {
    const Marks marks = marks_at(at);
    Bits quoted = marks.quotes;
    for (unsigned shift = 1; shift < kMarkedBytes; shift *= 2) quoted ^= quoted << shift;
    quoted ^= in_string;
    in_string = -(quoted >> (kMarkedBytes - 1));
    const Bits stops = (marks.brackets & ~quoted) | marks.breaks;
    Bits commas = marks.commas & ~quoted & (stops ^ (stops - 1));
    const std::size_t end = count + std::popcount(commas);
    // Listing too many is quicker than guessing how many there are.
    do {
      for (int turn = 0; turn < 8; ++turn, commas &= commas - 1) bounds[count++] = at + std::countr_zero(commas);
    } while (count < end);
    count = end;
    if (stops == 0) continue;
    return count <= kMostFields && *(bounds[count] = at + std::countr_zero(stops)) == '}' ? count : 0;
  }
  return 0;
}

// Copies the object at `at` up to its closing brace, and moves both to there. Or it does nothing.
void order_object(const char*& at, char*& out) {
  std::array<const char*, kMostFields + kMarkedBytes> bounds;
  const std::size_t count = find_fields(at, bounds);
  struct Field {
    const char *first, *end;
  };
  std::array<Field, kMostFields> fields;  // by a hash of the key's first bytes
  Bits taken = 0;
  for (std::size_t i = 0; i < count; ++i) {
    const char* const first = bounds[i] + 1 + (bounds[i][1] == ' ' ? 1 : 0);
    unsigned place = from_raw<std::uint32_t>({first, 4}) * kScatter >> 26U;
    while ((taken >> place & 1U) != 0) place = (place + 1) % kMostFields;
    taken |= Bits{1} << place;
    fields[place] = {first, bounds[i + 1]};
  }
  for (char before = '{'; taken != 0; taken &= taken - 1, before = ',') {
    const Field field = fields[std::countr_zero(taken)];
    const std::size_t size = field.end - field.first;
    *out++ = before;
    std::memcpy(out, field.first, kUsualFieldBytes);
    if (size > kUsualFieldBytes) std::memcpy(out, field.first, size);
    out += size;
  }
  at = bounds[count];
}

}  // namespace

std::string_view order_fields(std::string_view lines, std::string& room) {
  room.resize(std::max(room.size(), lines.size() + kParserPadding));
  return segment::with_best_instructions([lines, first = room.data()] {
    char* out = first;
    for (const char* at = lines.begin(); at != lines.end();) {
      if (*at == '{') order_object(at, out);
      do *out++ = *at;
      while (*at++ != '\n');
    }
    return std::string_view(first, out);
  });
}

}  // namespace holdup::traces
