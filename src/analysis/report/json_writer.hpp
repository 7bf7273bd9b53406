// Writes JSON as text, byte for byte as `Json::dump` would. Making a tree first takes ten times as long.
#pragma once

#include <concepts>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "analysis/numbers.hpp"
#include "base/units.hpp"

namespace holdup::analysis {

// A `key` needs no escapes, and is empty for an element of an array.
class JsonWriter {
 public:
  explicit JsonWriter(std::size_t expected_bytes) { text_.reserve(expected_bytes); }

  void open_object(std::string_view key = "") { begin(key) += '{'; }
  void open_array(std::string_view key = "") { begin(key) += '['; }
  void close_object() { text_ += '}'; }
  void close_array() { text_ += ']'; }

  template <std::integral T>
  void number(std::string_view key, T value) {
    begin(key);
    append(std::conditional_t<std::is_signed_v<T>, std::int64_t, std::uint64_t>{value});
  }
  void decimal(std::string_view key, Ratio value);
  // Bytes that are not UTF-8 are replaced.
  void string(std::string_view key, std::string_view value);
  void boolean(std::string_view key, bool value) { begin(key) += value ? "true" : "false"; }
  void tree(std::string_view key, const nlohmann::ordered_json& value);

  // These write nothing for a value that is 0, empty or false.
  void number_if_any(std::string_view key, std::integral auto value) {
    if (value != 0) number(key, value);
  }
  void string_if_any(std::string_view key, std::string_view value) {
    if (!value.empty()) string(key, value);
  }
  void flag(std::string_view key, bool value) {
    if (value) boolean(key, true);
  }
  void numbers_if_any(std::string_view key, std::span<const WorkerId> values);

  std::string& text() { return text_; }

 private:
  std::string& begin(std::string_view key);
  void append(std::int64_t value);
  void append(std::uint64_t value);

  std::string text_;
};

}  // namespace holdup::analysis
