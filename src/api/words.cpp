#include "api/words.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

namespace holdup::api {
namespace {

// How many bytes at the start of `text` are a character that must not be printed; 0 if it may be.
std::size_t hazard_bytes(std::string_view text) {
  const auto within = [&](std::string_view low, std::string_view high) {
    const std::string_view start = text.substr(0, low.size());
    return low <= start && start <= high;
  };
  if (text[0] == '\0' || within("\x01", "\x1f") || text[0] == '\x7f') return 1;
  if (within("\xc2\x80", "\xc2\x9f")) return 2;  // C1 controls
  // NOLINTNEXTLINE(misc-misleading-bidirectional): line separators, and overrides and isolates of direction
  return within("\xe2\x80\xa8", "\xe2\x80\xae") || within("\xe2\x81\xa6", "\xe2\x81\xa9") ? 3 : 0;
}

}  // namespace

std::string printable(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const std::size_t hazard = hazard_bytes(text);
    if (hazard == 0) result += text[0];
    for (const unsigned char byte : text.substr(0, hazard)) result += fmt::format("\\x{:02x}", byte);
    text.remove_prefix(std::max<std::size_t>(hazard, 1));
  }
  return result;
}

std::string utc(WindowId window) { return fmt::format("{:%FT%TZ}", fmt::gmtime(window_start(window) / kSecond)); }

std::string describe(Windows windows) {
  return fmt::format("from {} to {} (windows {} to {})", utc(windows.from), utc(windows.to), windows.from, windows.to);
}

std::string some_of(std::vector<std::string> items, std::size_t most) {
  const std::size_t more = items.size() - std::min(items.size(), most);
  items.resize(items.size() - more);
  return fmt::format("{}{}", fmt::join(items, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

std::string list_names(const std::vector<std::string>& names) {
  constexpr std::size_t kMaxListed = 20;
  const std::size_t listed = std::min(names.size(), kMaxListed);
  const std::string text = fmt::format("'{}'", fmt::join(names.begin(), names.begin() + listed, "', '"));
  return listed == names.size() ? text : fmt::format("{} and {} more", text, names.size() - listed);
}

std::string no_such_job(const std::string& job, const std::vector<std::string>& jobs) {
  return fmt::format("there is no job '{}'; the cluster has {}", job, jobs.empty() ? "no jobs yet" : list_names(jobs));
}

std::string all_aged_out(const std::string& job) { return fmt::format("the reports of job '{}' have aged out", job); }

std::string no_reports_then(const std::string& job, Windows held) {
  return fmt::format("job '{}' has no reports in that range; it has them {}", job, describe(held));
}

}  // namespace holdup::api
