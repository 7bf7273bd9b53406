#include "cli/render_clues.hpp"

#include <fmt/format.h>

#include "cli/phrases.hpp"
#include "cli/terminal.hpp"

namespace holdup::cli {

std::vector<std::string> key_lines(const Json& finding) {
  std::vector<std::string> lines;
  for (const Json& key : finding.value("keys", Json::array())) {
    lines.push_back(fmt::format("{:>5} of the stage's records, {:>4} of the worker's: {}",
                                format_percent(key.at("share")), format_percent(key.at("worker_share")),
                                text(key, "key")));
  }
  return lines;
}

std::vector<std::string> stack_lines(const Json& finding) {
  constexpr std::ptrdiff_t kAround = 2;
  const std::vector<std::string> frames = texts(finding.value("stack", Json::array()));
  const std::ptrdiff_t own = std::ranges::find(frames, text(finding, "line")) - frames.begin();
  std::vector<std::string> lines;
  for (std::ptrdiff_t i = 0; i < std::ssize(frames); ++i) {
    if (i == 0 || std::abs(i - own) <= kAround) {
      lines.push_back((i == own ? "> " : "  ") + frames[i]);
    } else if (i == 1 || i == own + kAround + 1) {
      lines.push_back(fmt::format("  ... {} more", (i < own ? own - kAround : std::ssize(frames)) - i));
    }
  }
  return lines;
}

}  // namespace holdup::cli
