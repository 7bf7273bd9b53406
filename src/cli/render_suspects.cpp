#include "cli/render_suspects.hpp"

#include <fmt/format.h>

#include "cli/phrases.hpp"

namespace holdup::cli {

std::string render_suspects(const Terminal& terminal, const Json& report) {
  std::string lines;
  int rank = 0;
  for (const Json& suspect : report.value("suspects", Json::array()))
    lines += terminal.paragraph(Style::plain, fmt::format("{}. {}", ++rank, text(suspect, "text")));
  if (lines.empty()) return "";
  return '\n' + terminal.paint(Style::dim, "Suspects: what has changed, the likeliest first") + '\n' + lines;
}

}  // namespace holdup::cli
