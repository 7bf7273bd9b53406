#include "client/vitals/kernel_file.hpp"

#include <fcntl.h>

#include <algorithm>
#include <charconv>

#include "base/standard_streams.hpp"
#include "base/units.hpp"

namespace holdup::client {

KernelFile::KernelFile(const std::filesystem::path& path)
    : descriptor_(above_standard_streams(open, path.c_str(), O_RDONLY | O_CLOEXEC)) {}

std::string_view KernelFile::read() const {
  thread_local std::string buffer(8 * kKiB, '\0');
  while (descriptor_) {
    const ssize_t size = pread(descriptor_.number(), buffer.data(), buffer.size(), 0);
    if (size < std::ssize(buffer)) return {buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0))};
    buffer.resize(2 * buffer.size());
  }
  return {};
}

std::string_view take_word(std::string_view& text) {
  const auto is_space = [](char c) { return c == ' ' || c == '\t' || c == '\n'; };
  const auto* const begin = std::find_if_not(text.begin(), text.end(), is_space);
  const auto* const end = std::find_if(begin, text.end(), is_space);
  text = {end, text.end()};
  return {begin, end};
}

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  return line;
}

std::optional<std::int64_t> number_at(std::string_view text, std::size_t place) {
  for (; place > 0; --place) take_word(text);
  const std::string_view word = take_word(text);
  std::int64_t number = 0;
  if (std::from_chars(word.begin(), word.end(), number).ec != std::errc()) return std::nullopt;
  return number;
}

std::optional<std::int64_t> number_named(std::string_view text, std::string_view key) {
  while (!text.empty()) {
    std::string_view line = take_line(text);
    if (take_word(line) == key) return number_at(line, 0);
  }
  return std::nullopt;
}

}  // namespace holdup::client
