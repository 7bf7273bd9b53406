#include "client/process/closed_jobs.hpp"

#include <unistd.h>

#include <algorithm>

#include "base/fork_gate.hpp"

namespace holdup::client {
namespace {

struct Remembered {
  ClosedJob closed;
  pid_t process = getpid();

  bool is_revised_to(wire::LifeState state) const {
    const auto is_revised = [state](const auto& doubt) { return doubt.second.is_revised_to(state); };
    return process == getpid() && std::ranges::any_of(closed.doubts, is_revised);
  }
  bool matters() const { return is_revised_to(wire::LifeState::failed) || is_revised_to(wire::LifeState::terminated); }
};

// Never destroyed, as an exit reads them.
std::mutex closed_mutex;
std::atomic<std::vector<Remembered>*> closed_jobs = nullptr;

std::string or_empty(const char* given) { return given == nullptr ? "" : given; }

}  // namespace

JobSettings::JobSettings(const holdup_options& options)
    : job_(options.job),
      run_(or_empty(options.run)),
      cluster_(or_empty(options.cluster)),
      credentials_(or_empty(options.credentials)),
      workers_(options.workers) {}

holdup_options JobSettings::options() const {
  return {.job = job_.c_str(),
          .workers = workers_,
          .run = run_.c_str(),
          .cluster = cluster_.c_str(),
          .credentials = credentials_.c_str(),
          .quiet = 1};
}

void remember_closed_job(ClosedJob closed) {
  const std::scoped_lock lock(closed_mutex);
  if (closed_jobs == nullptr) closed_jobs = new std::vector<Remembered>;
  closed_jobs.load()->push_back({std::move(closed)});
}

void forget_closed_job(const std::string& job) {
  const std::scoped_lock lock(closed_mutex);
  if (closed_jobs == nullptr) return;
  std::erase_if(*closed_jobs,
                [&](const Remembered& each) { return each.closed.settings.job() == job || !each.matters(); });
}

std::vector<ClosedJob> take_closed_jobs(wire::LifeState state) {
  if (closed_jobs == nullptr) return {};
  std::vector<Remembered> all;
  {
    const fork_gate::Inside inside;
    // An exit from a signal's handler may have interrupted the thread that holds it.
    if (const std::unique_lock lock(closed_mutex, std::try_to_lock); lock) all.swap(*closed_jobs);
  }
  std::vector<ClosedJob> jobs;
  for (Remembered& each : all) {
    if (each.is_revised_to(state)) jobs.push_back(std::move(each.closed));
  }
  return jobs;
}

}  // namespace holdup::client
