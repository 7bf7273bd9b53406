#include "base/outline.hpp"

namespace holdup {

std::optional<OutlineMarks> find_outline(std::string_view report) {
  OutlineMarks marks;
  int depth = 0;
  for (std::size_t i = 0; i < report.size(); ++i) {
    const char letter = report[i];
    if (letter == '"') {
      while (++i < report.size() && report[i] != '"') {
        if (report[i] == '\\') [[unlikely]]
          ++i;
      }
    } else if (letter == '{' || letter == '[') {
      if (++depth == 2 && report.substr(0, i + 1).ends_with(R"(,"workers":[)")) marks.front_bytes = i;
      if (depth == 3 && marks.front_bytes > 0) ++marks.rows;
    } else if (letter == '}' || letter == ']') {
      if (--depth == 1 && marks.front_bytes > 0) return marks;
    }
  }
  return std::nullopt;
}

std::string outline_of(std::string_view report, OutlineMarks marks) {
  return std::string(report.substr(0, marks.front_bytes)) + std::to_string(marks.rows) + '}';
}

std::string outline_of(std::string_view report) {
  const std::optional<OutlineMarks> marks = find_outline(report);
  return marks ? outline_of(report, *marks) : std::string(report);
}

}  // namespace holdup
