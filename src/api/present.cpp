#include "api/present.hpp"

namespace holdup::api {
namespace {

// A spell of harm would have ended in a gap of this length, had the job been well.
constexpr WindowId kRememberedWindows = HarmClock::kRecoveryWindows;

}  // namespace

void Present::add(const std::string& job, const std::string& answer) {
  const Summary summary = summarize(answer);
  const WindowId oldest = summary.window - kRememberedWindows;
  const std::scoped_lock lock(mutex_);
  if (summary.window >= forget_at_) {
    forget_at_ = summary.window + 1;
    std::erase_if(jobs_, [&](const auto& each) { return each.second.latest().window < oldest; });
  }
  IncidentLog& log = jobs_[job];
  if (summary.window <= log.latest().window) return;
  log.add(summary);
  log.forget_before(oldest);
}

void Present::read(Nanos now, const std::function<void(const std::string&, const IncidentLog&)>& reader) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [job, log] : jobs_) {
    if (is_fresh(log.latest().window, now)) reader(job, log);
  }
}

}  // namespace holdup::api
