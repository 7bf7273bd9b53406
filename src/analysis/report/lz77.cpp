#include "analysis/report/lz77.hpp"

#include <array>
#include <span>
#include <utility>

#include "analysis/numbers.hpp"
#include "base/error.hpp"
#include "base/units.hpp"

namespace holdup::analysis {
namespace {

constexpr char kMarker = '\xC1';  // the one byte that MessagePack leaves unused
constexpr std::size_t kShortestCopy = 4, kHashSlots = 4096, kMostDecompressed = 64 * kMiB;

void append_count(std::string& out, std::size_t count) {
  for (; count >= 128; count /= 128) out += static_cast<char>(128 + count % 128);
  out += static_cast<char>(count);
}

void require_sound(bool is_sound) {
  if (!is_sound) throw Error("a report's compressed past is malformed");
}

std::size_t take_count(std::string_view& bytes) {
  std::size_t count = 0;
  for (std::size_t unit = 1;; unit *= 128) {
    require_sound(!bytes.empty() && unit <= kMostDecompressed);
    const auto byte = static_cast<unsigned char>(bytes.front());
    bytes.remove_prefix(1);
    count += byte % 128 * unit;
    if (byte < 128) return count;
  }
}

std::size_t hash_slot(std::span<const char, kShortestCopy> start) {
  std::uint64_t word = 0;
  for (const char byte : start) word = word << 8U | static_cast<unsigned char>(byte);
  return mix(word, 0) % kHashSlots;
}

}  // namespace

std::string compress(std::string_view bytes) {
  std::string out(1, kMarker);
  std::array<std::uint32_t, kHashSlots> latest{};
  out.reserve(bytes.size());
  std::size_t done = 0;
  const auto append_literals = [&](std::size_t until) {
    append_count(out, until - done);
    out += bytes.substr(done, until - done);
  };
  for (std::size_t at = 1; at + kShortestCopy <= bytes.size();) {
    const std::size_t from = std::exchange(latest[hash_slot(std::span(bytes).subspan(at).first<kShortestCopy>())], at);
    std::size_t length = 0;
    while (at + length < bytes.size() && bytes[from + length] == bytes[at + length]) ++length;
    if (length < kShortestCopy) {
      ++at;
      continue;
    }
    append_literals(at);
    append_count(out, length);
    append_count(out, at - from);
    done = at += length;
  }
  append_literals(bytes.size());
  return out;
}

std::string decompress(std::string_view bytes) {
  if (!bytes.starts_with(kMarker)) return std::string(bytes);
  bytes.remove_prefix(1);
  for (std::string out;;) {
    const std::size_t literals = take_count(bytes);
    require_sound(literals <= bytes.size());
    out += bytes.substr(0, literals);
    bytes.remove_prefix(literals);
    if (bytes.empty()) return out;
    const std::size_t length = take_count(bytes), distance = take_count(bytes);
    require_sound(distance > 0 && distance <= out.size() && out.size() + length <= kMostDecompressed);
    out.resize(out.size() + length);
    for (char& byte : std::span(out).last(length)) byte = *(&byte - distance);
  }
}

}  // namespace holdup::analysis
