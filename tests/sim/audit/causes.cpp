// No worker is listed without a cause.
#include "sim/audit/audit.hpp"

namespace holdup::sim::audit {

// Invariant 4.
void Audit::check_causes() const {
  for (const auto& [worker, reason] : report_->missing) {
    demand(given_up() || lost_events(worker) || may_be_silent(worker) || may_be_down(worker) || may_be_owed(worker) ||
               ran_unrecorded(worker),
           "promise 3: worker {} is listed as {} for no cause", worker, reason);
  }
}

bool Audit::lost_events(WorkerId worker) const {
  const auto window = history_.segments_of(window_);
  return std::any_of(window.begin(), window.end(), [&](const auto& each) {
    const auto& [id, segment] = each;
    const bool shed = id.first % kSlicesPerWindow < report_->shed;
    return id.second.worker == worker && (shed || !is_whole(id, segment) || !report_->analysed.contains(id));
  });
}

// Whether it has lately sent messages that no report has the sends of. The others' receives may then list it.
bool Audit::ran_unrecorded(WorkerId worker) const {
  const auto runs_on = [&](const History::SegmentId& id) {
    return id.second.worker == worker && id.first + 1 == first_slice(window_ + 1) &&
           !history_.segments.at(id).recorded.final;
  };
  if (!report_->heard.contains(worker) || std::ranges::any_of(report_->analysed, runs_on)) return false;
  const auto is_unrecorded = [&](const auto& each) {
    const auto report = reports_.find(window_of(each.first.first));
    return each.first.second.worker == worker &&
           (!is_whole(each.first, each.second) || !report->second.analysed.contains(each.first));
  };
  const WindowId from = window_ - limits_.lease - 1;
  const auto unborn = history_.heard_unborn.lower_bound({worker, from});
  if (unborn != history_.heard_unborn.end() && *unborn <= std::pair(worker, window_)) return true;
  return std::any_of(history_.segments_of(from).begin(), history_.segments_of(window_).end(), is_unrecorded);
}

// Whether a process that has had the worker may be in the cluster's table, and has not closed the window.
bool Audit::may_be_silent(WorkerId worker) const {
  return std::ranges::any_of(lives_of(worker), [&](const Life* life) {
    const Standing& standing = standing_of(life->process);
    if (standing.departed || standing.closed == window_ || life->opened > report_->seal.at) return false;
    const bool has_left = standing.expired && standing.expired < window_ && !has_launch_returned(*life->process);
    const WindowId since = has_left ? *standing.expired + 1 : 0;
    return std::ranges::any_of(life->process->words, [&](const Word& word) {
      return word.sent <= report_->seal.at && word.from <= window_ && word.to >= since;
    });
  });
}

// Whether the process left by a new launch, and another of its own launch may have been heard again after that began.
bool Audit::has_launch_returned(const Process& process) const {
  const Standing& standing = standing_of(&process);
  return standing.was_relaunched && std::ranges::any_of(history_.processes, [&](const Process& other) {
           const auto closes_later = [&](const Word& word) {
             return word.kind != WordKind::hello && word.sent <= report_->seal.at && word.from <= window_ &&
                    word.from > *standing.expired;
           };
           return &other != &process && other.launch == process.launch && standing_of(&other).out &&
                  std::ranges::any_of(other.words, closes_later);
         });
}

bool Audit::may_have_failed(WorkerId worker) const {
  return std::ranges::any_of(lives_of(worker), [&](const Life* life) {
    return life->failed <= report_->seal.at && life->closed < close_of(window_) + kClockSlack;
  });
}

// Whether the worker is the first of a block that is vouched for, and no process is known to have answered for that.
bool Audit::may_be_owed(WorkerId worker) const {
  return std::ranges::any_of(history_.vouches, [&](const History::Vouch& vouch) {
    if (vouch.first != worker || vouch.began >= close_of(window_)) return false;
    if (vouch.has_left() && vouch.until + kLostIsListedFor < window_start(window_) &&
        was_told(vouch, vouch.until, reports_, window_ - 1))
      return false;
    return is_reused(history_, vouch) || std::ranges::none_of(tenants_of(history_, vouch), [&](const Process* tenant) {
             const Standing& standing = standing_of(tenant);
             const auto is_there = [&](const Word& word) {
               return word.kind != WordKind::hello && word.filed == standing.closed &&
                      std::ranges::any_of(word.workers, [&](WorkerId each) { return vouch.covers(each); });
             };
             return std::ranges::any_of(tenant->words, is_there) && standing.closed &&
                    (standing.closed == window_ ||
                     (was_told(vouch, vouch.began, reports_, *standing.closed) &&
                      relaunches_.at({tenant->launch.run, tenant->launch.workers}) < standing.closed));
           });
  });
}

// The windows under which a process's statements may first have told of the life, and had surely done so.
std::pair<WindowId, WindowId> Audit::first_heard(const Life& life) const {
  std::pair<WindowId, WindowId> windows{window_ + 1, window_ + 1};
  for (const Word& word : life.process->words) {
    if (word.sent < life.opened || !word.workers.contains(life.key.worker)) continue;
    const bool closes = word.kind != WordKind::hello && word.filed >= window_at(life.opened + kClockSlack);
    if (closes && !is_given_up(*word.filed)) windows.second = std::min(windows.second, *word.filed);
    windows.first = std::min(windows.first, std::max(word.from, window_at(life.opened - kClockSlack)));
  }
  return windows;
}

// The cluster trusts no clock to order two processes' lives. A life that is over mends another process's failure only
// if the cluster heard of it in a window in which it ran, and had heard of the other life in an earlier one.
bool Audit::is_known_to_have_recovered(WorkerId worker) const {
  const auto is_counted = [&](const Life* life) {
    return life->process->launch == *launch() && life->opened < close_of(window_);
  };
  return std::ranges::any_of(lives_of(worker), [&](const Life* good) {
    if (!is_counted(good) || good->failed != kNever ||
        standing_of(good->process).out > standing_of(good->process).closed)
      return false;
    if (good->closed >= close_of(window_) + kClockSlack) return standing_of(good->process).closed == window_;
    const auto [earliest, surely] = first_heard(*good);
    return surely <= window_at(good->closed - kClockSlack) &&
           std::ranges::none_of(lives_of(worker), [&, earliest = earliest](const Life* other) {
             return other != good && is_counted(other) &&
                    (other->process == good->process
                         ? other->opened > good->opened
                         : first_heard(*other).second >= earliest || standing_of(other->process).out >= earliest);
           });
  });
}

// Whether the worker is declared, and may be thought never to have started, or to have failed or expired last.
bool Audit::may_be_down(WorkerId worker) const {
  if (report_->manifest.spec.is_elastic()) return may_have_failed(worker);
  if (worker >= report_->manifest.spec.workers) return false;
  if (launch() == nullptr) return true;
  std::optional<Nanos> good_until, bad_until;
  for (const Life* life : lives_of(worker)) {
    if (life->process->launch != *launch() || life->opened >= close_of(window_) + kClockSlack) continue;
    const Standing& standing = standing_of(life->process);
    const bool end_stated = standing.closed && life->closed < close_of(*standing.closed);
    const bool expired = standing.out && !end_stated && standing.closed < standing.out;
    if (expired || (life->failed <= report_->seal.at && life->closed < close_of(window_) + kClockSlack)) {
      bad_until = std::max(bad_until.value_or(0), std::min({life->closed, life->process->stopped, close_of(window_)}));
    } else if (standing.closed_generation == report_->manifest.spec.generation) {
      good_until = std::max(good_until, stated_until(*life));
    }
  }
  return !good_until || (bad_until && (*bad_until + kClockSlack >= *good_until || !is_known_to_have_recovered(worker)));
}

}  // namespace holdup::sim::audit
