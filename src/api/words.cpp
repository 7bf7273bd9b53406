#include "api/words.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

namespace holdup::api {

std::string utc(WindowId window) { return fmt::format("{:%FT%TZ}", fmt::gmtime(window_start(window) / kSecond)); }

std::string describe(Windows windows) {
  return fmt::format("from {} to {} (windows {} to {})", utc(windows.from), utc(windows.to), windows.from, windows.to);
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

std::string no_reports_then(const std::string& job, Windows held) {
  return fmt::format("job '{}' has no reports in that range; it has them {}", job, describe(held));
}

}  // namespace holdup::api
