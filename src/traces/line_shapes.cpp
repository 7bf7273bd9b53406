#include "traces/line_shapes.hpp"

#include <cstring>
#include <string>
#include <utility>

namespace holdup::traces {

void LineShapes::renew() {
  lessons_ = 0;
  if (!std::exchange(full_, false)) return;
  first_ = nullptr;
  steps_.clear();
  overflowed_ = true;
}

// With no escapes and nothing nested, each key and value stands in the line just as the parser gives it, in order.
void LineShapes::learn(std::string_view line, simdjson::dom::object parsed) {
  if (lessons_ == kMostLessons || line.find('\\') != line.npos) return;
  const auto is_plain = [](simdjson::dom::element value) {
    if (std::string_view text; !value.get(text))
      return std::ranges::all_of(text, [](char c) { return c >= ' ' && c <= '~'; });
    return value.is_uint64() || value.is_null() || value.is_bool();
  };
  for (const auto [key, value] : parsed) {
    if (!is_plain(value)) return;
  }
  ++lessons_;
  Step whole;
  Step** link = &first_;
  std::size_t fixed_from = 0, at = 0;
  for (const auto [key, value] : parsed) {
    at = line.find_first_not_of(" \t\r:", line.find('"', at) + key.size() + 2);
    const field::Field field = field::named(key);
    if (value.is_null() || value.is_bool()) continue;
    const bool is_text = value.is_string();
    const std::string written(is_text ? value.get_string().value_unsafe()
                                      : std::to_string(value.get_uint64().value_unsafe()));
    const std::size_t start = at + (is_text ? 1 : 0), end = start + written.size();
    if (line.substr(start, written.size()) != written) return;  // as -0 is not
    at = end + (is_text ? 1 : 0);
    if (field == field::ev) {
      whole.kind = word_of(written);
      continue;
    }
    (is_text ? whole.texts : whole.numbers) |= 1U << field;
    Step* step = extend(link, line.substr(fixed_from, start - fixed_from), is_text ? Then::text : Then::number, field);
    if (step == nullptr) return;
    link = &step->next;
    fixed_from = end;
  }
  if (Step* last = extend(link, line.substr(fixed_from), Then::end, field::kCount)) {
    last->numbers = whole.numbers;
    last->texts = whole.texts;
    last->kind = whole.kind;
  }
}

LineShapes::Step* LineShapes::extend(Step** link, std::string_view fixed, Then then, field::Field field) {
  for (;; link = &(*link)->next) {
    const std::string_view part = fixed.substr(0, kReadAheadBytes);
    fixed.remove_prefix(part.size());
    Step step{.size = static_cast<std::uint32_t>(part.size()), .then = fixed.empty() ? then : Then::more};
    if (fixed.empty()) step.field = field;
    std::memcpy(step.bytes.data(), part.data(), part.size());
    std::memset(step.mask.data(), UINT8_MAX, part.size());
    const auto is_same = [&](const Step& known) {
      return known.size == step.size && known.then == step.then &&
             known.is_at(reinterpret_cast<const char*>(step.bytes.data()));
    };
    int alternatives = 0;
    for (; *link != nullptr && !is_same(**link); link = &(*link)->other) ++alternatives;
    if (*link == nullptr) {
      full_ |= steps_.size() == (overflowed_ ? kMostSteps : kFirstSteps) || alternatives == kMostAlternatives;
      if (full_) return nullptr;
      *link = &steps_.emplace_back(step);
    }
    if (fixed.empty()) return *link;
  }
}

}  // namespace holdup::traces
