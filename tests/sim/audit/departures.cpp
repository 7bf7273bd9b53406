// Nobody leaves the roster, or ceases to be waited for, without the right to.
#include "sim/audit/audit.hpp"

namespace holdup::sim::audit {

const Process& Audit::silent_process(wire::SourceId source) const {
  const auto process =
      std::ranges::find_if(history_.processes, [&](const Process& each) { return each.sources.contains(source); });
  demand(process != history_.processes.end(), "promise 3: a source is given up that never was");
  const Standing& standing = standing_of(&*process);
  demand(standing.heard != window_ && !standing.departed, "promise 3: {} is given up, and is not silent",
         process->address);
  return *process;
}

// Or its launch has lost the job.
bool Audit::has_moved(const Process& process, WorkerId worker) const {
  return launch() == nullptr || process.launch != *launch() || has_successor(process, worker);
}

// Whether another process of its launch has run the worker since this one last said so.
bool Audit::has_successor(const Process& process, WorkerId worker) const {
  Nanos own = 0;
  for (const Life* life : lives_of(worker)) {
    if (life->process == &process) own = std::max(own, stated_until(*life).value_or(0));
  }
  return std::ranges::any_of(lives_of(worker), [&](const Life* life) {
    return life->process != &process && life->process->launch == process.launch &&
           life->opened < close_of(window_) + kClockSlack &&
           std::min(life->closed, life->process->stopped) >= own - kClockSlack;
  });
}

bool Audit::has_outlasted_its_lease(const Standing& standing) const {
  return !standing.heard || window_ - *standing.heard >= limits_.lease;
}

// Being absent ends the wait for a process, and excuses nothing else.
void Audit::check_replacements() {
  for (auto& [process, standing] : standings_) {
    const auto is_taken = [&, process = process](WorkerId worker) { return has_moved(*process, worker); };
    standing.moved |= standing.heard < window_ && std::ranges::all_of(standing.named, is_taken);
    const auto is_succeeded = [&, process = process](WorkerId worker) { return has_successor(*process, worker); };
    standing.succeeded |= standing.heard < window_ && std::ranges::all_of(standing.named, is_succeeded);
  }
  for (const wire::SourceId source : report_->manifest.replaced_sources) {
    const Process& process = silent_process(source);
    const Standing& standing = standing_of(&process);
    for (const WorkerId worker : standing.named) {
      demand(
          has_moved(process, worker) || is_written_off(process, worker, 0, true) || has_outlasted_its_lease(standing),
          "promise 3: {} is no longer waited for, and still has {}", process.address, worker);
    }
    standings_.at(&process).out = window_;
  }
}

// A silent source leaves the roster only if it is dead, dismissed or launched anew. Unless it was dismissed, or is
// both of the others, it is first listed for a minute.
void Audit::check_expiries() {
  for (const wire::SourceId source : report_->manifest.expired_sources) {
    const Process& process = silent_process(source);
    Standing& standing = standings_.at(&process);
    const bool is_dead = process.stopped < close_of(window_) + kClockSlack;
    const bool is_relaunched = standing.moved || relaunched(process.launch) > standing.heard;
    const bool has_given_way = is_relaunched && (standing.succeeded || is_followed(process));
    const bool is_ordered_out = std::ranges::any_of(history_.lives, [&](const Life& life) {
      return life.process == &process && history_.was_dismissed(life.key.worker, close_of(window_) + kClockSlack);
    });
    for (const WorkerId worker : standing.named) {
      demand(report_->expired.contains(worker), "promise 3: the expiry of worker {} is not announced", worker);
      const bool is_let_go = has_outlasted_its_lease(standing) || is_written_off(process, worker, 0, true);
      demand((is_dead && is_relaunched) || ((is_dead || has_given_way) && is_let_go) || is_ordered_out ||
                 is_written_off(process, worker, is_relaunched || standing.is_replaced() ? 0 : kLostIsListedFor),
             "promise 3: {} leaves the roster with no right to, with worker {}", process.address, worker);
    }
    standing.registered = false;
    standing.was_relaunched = is_relaunched;
    standing.named.clear();
    standing.expired = standing.out = window_;
  }
}

bool Audit::is_written_off(const Process& process, WorkerId worker, Nanos if_lost, bool or_released) const {
  return std::ranges::any_of(history_.vouches, [&](const History::Vouch& vouch) {
    const Nanos listed_for = vouch.dismissal == wire::Dismissal::lost ? if_lost : 0;
    return vouch.coordinator->launch == process.launch && vouch.covers(worker) &&
           (vouch.has_left() || (or_released && vouch.released)) && vouch.until + listed_for < close_of(window_);
  });
}

// In an elastic launch, a life that failed is listed until a report announces otherwise, which takes a minute or a
// dismissal.
void Audit::check_elastic() {
  check_vouches(history_, reports_, *report_, launch(), [this](const wire::Launch& in) { return relaunched(in); });
  if (launch() != nullptr && launch()->is_elastic()) {
    for (const auto& [worker, lives] : lives_of_) {
      const Life& last = *lives.back();
      const Standing& standing = standing_of(last.process);
      const auto is_elsewhere = [&](const Life* life) { return life->process != last.process; };
      if (last.process->launch != *launch() || !standing.closed || last.failed >= close_of(*standing.closed) ||
          std::ranges::any_of(lives, is_elsewhere))
        continue;
      const auto as_it_failed = reports_.find(window_at(last.closed));
      if (as_it_failed == reports_.end() ||
          as_it_failed->second.manifest.spec.generation != report_->manifest.spec.generation)
        continue;
      demand(lists(worker) || announced_[worker] >= as_it_failed->first,
             "promise 3: worker {} was cut short, and is not listed", worker);
      demand(lists(worker) || is_written_off(*last.process, worker, kLostIsListedFor, true) || standing.out ||
                 history_.was_dismissed(worker, report_->seal.at) || window_ - window_at(last.closed) >= limits_.lease,
             "promise 3: worker {} is written off early", worker);
    }
  }
  for (const WorkerId worker : report_->expired) announced_[worker] = window_;
}

}  // namespace holdup::sim::audit
