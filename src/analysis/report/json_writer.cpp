#include "analysis/report/json_writer.hpp"

#include <fmt/format.h>

#include "analysis/report/json.hpp"

namespace holdup::analysis {

std::string& JsonWriter::begin(std::string_view key) {
  if (!text_.empty() && text_.back() != '{' && text_.back() != '[') text_ += ',';
  if (key.empty()) return text_;
  text_ += '"';
  text_ += key;
  text_ += '"';
  return text_ += ':';
}

void JsonWriter::append(std::int64_t value) {
  if (value < 0) text_ += '-';
  append(value < 0 ? -static_cast<std::uint64_t>(value) : static_cast<std::uint64_t>(value));
}

void JsonWriter::append(std::uint64_t value) {
  const fmt::format_int digits(value);
  text_.append(digits.data(), digits.size());
}

void JsonWriter::decimal(std::string_view key, Ratio value) {
  begin(key);
  if (value < 0) text_ += '-';
  append(std::abs(value / kOne));
  text_ += '.';
  Ratio rest = std::abs(value % kOne);
  for (Ratio unit = kOne / 10; rest > 0 || unit == kOne / 10; unit /= 10) {
    text_ += static_cast<char>('0' + rest / unit);
    rest %= unit;
  }
}

void JsonWriter::string(std::string_view key, std::string_view value) {
  const auto needs_care = [](char c) { return c < ' ' || c > '~' || c == '"' || c == '\\'; };
  if (std::ranges::any_of(value, needs_care)) return tree(key, value);
  begin(key) += '"';
  text_ += value;
  text_ += '"';
}

void JsonWriter::tree(std::string_view key, const Json& value) {
  begin(key) += value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

void JsonWriter::numbers_if_any(std::string_view key, std::span<const WorkerId> values) {
  if (values.empty()) return;
  open_array(key);
  for (const WorkerId value : values) number("", value);
  close_array();
}

}  // namespace holdup::analysis
