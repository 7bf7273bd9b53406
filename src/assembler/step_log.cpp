#include "assembler/step_log.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace holdup::assembler {
namespace {

// So many lines may come at once, and then one in each such time.
struct Ration {
  int lines;
  Nanos every;
};
constexpr Ration kJobsRation{60, 5 * kSecond}, kPeersRation{200, 200 * kMillisecond};
constexpr std::size_t kLongestWaitsTold = 3;
constexpr Nanos kLeastTimeTold = 10 * kMillisecond;

bool tells_all() { return spdlog::should_log(spdlog::level::debug); }

std::string spell_seconds(Nanos time) {
  return fmt::format("{:.{}f} s", static_cast<double>(time) / kSecond, tells_all() ? 4 : 2);
}

}  // namespace

std::string describe(const Awaited& awaited) {
  const auto name_first = [](const char* kind, const auto& all) {
    return fmt::format("{} {}", kind, *all.begin()) +
           (all.size() > 1 ? fmt::format(" and {} more", all.size() - 1) : "");
  };
  if (!awaited.peers.empty()) return name_first("peer", awaited.peers);
  if (!awaited.workers.empty()) return name_first("worker", awaited.workers);
  if (awaited.watermarks) return "a process's watermark";
  return awaited.returns ? "workers that could still start" : "";
}

StepLog::StepLog(cluster::Context& context, std::string job, WindowId window)
    : context_(context),
      job_(std::move(job)),
      window_(window),
      since_(context.loop.now()),
      told_at_(since_),
      stalled_before_(context.roll.stalled_for()) {}

void StepLog::begin(std::string_view step) {
  end_step();
  if (since_ - told_at_ >= kStuckAfter) write("is unfinished");
  current_ = std::ranges::find(steps_, step, &Step::name) - steps_.begin();
  if (current_ == steps_.size()) steps_.push_back({step, since_});
  ++steps_[current_].times;
}

void StepLog::end(std::string_view outcome) {
  end_step();
  write(fmt::format("was {}", outcome));
}

void StepLog::end_step() {
  const Nanos now = context_.loop.now(), took = now - std::exchange(since_, now);
  if (!steps_.empty()) steps_[current_].took += took;
  if (!awaited_.empty()) waits_[std::exchange(awaited_, {})] += took;
}

bool StepLog::take_ration() {
  // Each ration is kept as the time at which it will be whole again.
  std::map<std::string, Nanos>& whole_at = context_.log_rations;
  const std::array rations{std::pair(job_, kJobsRation), std::pair(std::string(), kPeersRation)};
  for (const auto& [owner, ration] : rations) {
    if (whole_at.contains(owner) && whole_at[owner] - since_ > (ration.lines - 1) * ration.every) return false;
  }
  std::erase_if(whole_at, [this](const auto& each) { return each.second <= since_; });
  for (const auto& [owner, ration] : rations) whole_at.try_emplace(owner, since_).first->second += ration.every;
  return true;
}

void StepLog::write(std::string_view state) {
  told_at_ = since_;
  const auto time = context_.roll.time();
  const Nanos lateness = (time ? time->now : context_.loop.wall()) - window_start(window_ + 1);
  if (!tells_all() && (lateness < kLateAfter || !take_ration())) return;

  std::string line =
      fmt::format("window {} of job {:?} {} {} after its close", window_, job_, state, spell_seconds(lateness));
  for (const Step& step : steps_) {
    line += fmt::format("; {} from {} for {}", step.name, spell_seconds(lateness - (since_ - step.first_at)),
                        spell_seconds(step.took));
    if (step.times > 1) line += fmt::format(" in {} rounds", step.times);
  }
  std::vector<std::pair<std::string, Nanos>> waits(waits_.begin(), waits_.end());
  std::ranges::stable_sort(waits, std::greater<>(), &std::pair<std::string, Nanos>::second);
  waits.resize(std::min(waits.size(), kLongestWaitsTold));
  for (const auto& [who, took] : waits) {
    if (took >= kLeastTimeTold) line += fmt::format("; waited {} for {}", spell_seconds(took), who);
  }
  if (const Nanos stalled = context_.roll.stalled_for() - stalled_before_; stalled >= kLeastTimeTold)
    line += fmt::format("; this peer's loop stalled for {}", spell_seconds(stalled));
  spdlog::info("{}", line);
}

}  // namespace holdup::assembler
