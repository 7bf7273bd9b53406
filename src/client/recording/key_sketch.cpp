#include "client/recording/key_sketch.hpp"

#include <algorithm>
#include <cstdlib>

#include "base/hash.hpp"
#include "base/raw.hpp"
#include "segment/names.hpp"

namespace holdup::client {
namespace {

// A key that came less often than this may have done so by chance.
constexpr std::int64_t kLeastHeavyRecords = 4;

std::string in_hex(std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text;
  for (const unsigned char byte : bytes) text += {kDigits[byte >> 4U], kDigits[byte & 15U]};
  return text;
}

}  // namespace

bool keys_are_plain() {
  const char* const setting = std::getenv("HOLDUP_KEYS");
  return setting != nullptr && std::string_view(setting) == "plain";
}

KeySketch::KeySketch(bool plain) : texts_(plain ? segment::kMaxKeyedOps : 0) {}

void KeySketch::count(segment::OpId op, std::string_view key, std::uint64_t records) {
  if (records == 0 || in_use_.exchange(true, std::memory_order_acquire)) return;
  Counters* const table =
      std::ranges::find_if(tables_, [&](const Counters& t) { return t.records == 0 || t.op == op; });
  if (table != tables_.end()) {
    const std::uint64_t digest = hash(key);
    std::size_t counter = std::ranges::find(table->hashes, digest) - table->hashes.begin();
    if (counter == kCounters) {
      counter = std::ranges::min_element(table->counts) - table->counts.begin();
      table->hashes[counter] = digest;
      table->errors[counter] = table->counts[counter];
      if (!texts_.empty()) {
        Text& text = texts_[table - tables_.begin()][counter];
        text.size = key.size();
        key.copy(text.start.data(), kTextBytes);
      }
    }
    const std::int64_t added = std::min<std::uint64_t>(records, segment::kMaxKeyCount - table->records);
    table->op = op;
    table->records += added;
    table->counts[counter] += added;
    has_counts_.store(true, std::memory_order_relaxed);
  }
  in_use_.store(false, std::memory_order_release);
}

std::vector<segment::KeyCounts> KeySketch::take(SliceId open, const OpNames& names) {
  std::vector<segment::KeyCounts> all;
  if (in_use_.exchange(true, std::memory_order_acquire)) return all;
  for (std::size_t place = 0; place < tables_.size() && tables_[place].records > 0; ++place) {
    Counters& table = tables_[place];
    segment::KeyCounts found{.records = table.records};
    for (std::size_t counter = 0; counter < kCounters; ++counter) {
      const std::int64_t certain = table.counts[counter] - table.errors[counter];
      if (certain >= std::max<std::int64_t>(kLeastHeavyRecords, table.records / kCounters))
        found.heavy.emplace_back(text_of(place, counter), certain);
    }
    all.emplace_back(std::string(names(table.op))).add(found);  // which ranks them
    table = {};
  }
  period_ = period_after(open);
  has_counts_.store(false, std::memory_order_relaxed);
  in_use_.store(false, std::memory_order_release);
  return all;
}

// Bytes that are no text are shown in hex. A key that is cut short ends in its hash, so that it stays distinct.
std::string KeySketch::text_of(std::size_t table, std::size_t counter) const {
  if (texts_.empty()) return "";
  const Text& text = texts_[table][counter];
  if (text.size == 0) return "\"\"";
  std::string_view kept(text.start.data(), std::min(text.size, kTextBytes));
  const bool is_cut = text.size > kTextBytes;
  for (int left = 3; is_cut && left > 0 && !segment::is_clean_name(kept); --left) kept.remove_suffix(1);
  const bool readable =
      segment::is_clean_name(kept) && std::ranges::none_of(kept, [](unsigned char byte) { return byte < ' '; });
  return (readable ? std::string(kept) : "0x" + in_hex(kept)) +
         (is_cut ? "... #" + in_hex(raw_bytes(tables_[table].hashes[counter]).substr(0, 4)) : "");
}

}  // namespace holdup::client
