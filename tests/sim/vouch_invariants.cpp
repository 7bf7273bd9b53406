#include "sim/vouch_invariants.hpp"

#include <algorithm>

#include "sim/invariants.hpp"

namespace holdup::sim {
namespace {

constexpr Nanos kVouchLasts = 60 * kSecond;  // after its dismissal

bool may_have_exited(const History::Process& process, Nanos by) {
  return process.stopped <= by || std::ranges::any_of(process.words, [&](const History::Word& word) {
           return word.kind == wire::Statement::Kind::goodbye && word.sent <= by;
         });
}

class VouchAudit {
 public:
  VouchAudit(const History& history, const Reports& reports, const Report& report, const wire::Launch* launch,
             const std::function<WindowId(const wire::Launch&)>& relaunched)
      : history_(history), reports_(reports), report_(report), launch_(launch), relaunched_(relaunched) {}

  void run() const {
    if (report_.manifest.spec.given_up) return;
    for (const History::Vouch& vouch : history_.vouches) check_owed(vouch);
    if (launch_ == nullptr || !launch_->is_elastic()) return;
    check_wait();
    check_generation();
    for (const History::Vouch& vouch : history_.vouches) {
      if (vouch.coordinator->launch == *launch_) check_stopped(vouch);
    }
    for (const WorkerId worker : report_.terminated) {
      const auto stopped = [&](const History::Vouch& vouch) {
        return vouch.covers(worker) && vouch.dismissal == wire::Dismissal::stopped && vouch.until <= report_.seal.at;
      };
      demand(std::ranges::any_of(history_.vouches, stopped), "worker {} is terminated for no cause", worker);
    }
  }

 private:
  template <class... Arguments>
  void demand(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (condition) return;
    require(false, report_.published.job, window_, "promise 3: {}",
            fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  bool was_hurried() const {
    return report_.seal.had_holders && report_.seal.at + kClockSlack < close_ + kPromisedGrace;
  }

  bool was_coordinator(const History::Process& process) const {
    return process.launch == *launch_ && process.coordinated_from <= start_ &&
           std::ranges::any_of(process.words, [&](const History::Word& word) {
             return word.kind == wire::Statement::Kind::watermark && word.from == window_ &&
                    word.sent <= report_.seal.at;
           });
  }

  void check_wait() const {
    if (!was_hurried()) return;
    demand(std::ranges::any_of(history_.processes, [&](const auto& each) { return was_coordinator(each); }),
           "nobody vouched for the job, and the window did not wait");
    for (const History::Process& process : history_.processes) {
      if (process.launch != *launch_ || was_coordinator(process) || !closed_both_windows(process, window_)) continue;
      const auto has_it = [&](const History::Vouch& vouch) {
        return vouch.began <= report_.seal.at && tenants_of(history_, vouch).contains(&process);
      };
      demand(std::ranges::any_of(history_.vouches, has_it), "nobody vouched for {}, and the window did not wait",
             process.address);
    }
  }

  bool closed_both_windows(const History::Process& process, WindowId second) const {
    return last_closed(process, reports_, second) == second &&
           last_closed(process, reports_, second - 1) == second - 1 &&
           std::ranges::none_of(process.words, [&](const History::Word& word) {
             return word.kind == wire::Statement::Kind::goodbye && word.from < second;
           });
  }

  void check_generation() const {
    const auto previous = reports_.find(window_ - 1);
    if (previous == reports_.end() || previous->second.manifest.spec.generation == report_.manifest.spec.generation)
      return;
    for (const History::SegmentId& id : previous->second.analysed) {
      const History::Process& process = *history_.segments.at(id).life->process;
      demand(process.launch != *launch_ || !closed_both_windows(process, window_),
             "a generation begins, though {} goes on", process.address);
    }
  }

  static bool succeeds(const History::Vouch& vouch, const History::Vouch& earlier) {
    return earlier.coordinator->launch == vouch.coordinator->launch && !vouch.adopted && earlier.began < vouch.began &&
           (earlier.covers(vouch.first) || vouch.covers(earlier.first));
  }

  // Whether the block was given out before, and the cluster has had each such vouch. Those processes do not answer it.
  bool is_known_reuse(const History::Vouch& vouch) const {
    bool any = false;
    for (const History::Vouch& earlier : history_.vouches) {
      if (earlier.adopted || !succeeds(vouch, earlier)) continue;
      if (!was_told(earlier, earlier.began, reports_, window_) ||
          relaunched_(earlier.coordinator->launch) >= window_at(earlier.began))
        return false;
      any = true;
    }
    return any;
  }

  // By any of the coordinators that have it.
  bool is_dismissed(const History::Vouch& vouch) const {
    return std::ranges::any_of(history_.vouches, [&](const History::Vouch& other) {
      return other.coordinator->launch == vouch.coordinator->launch && other.first == vouch.first && other.has_left() &&
             other.until < start_ && !(succeeds(vouch, other) && other.until <= vouch.began);
    });
  }

  // Whether the process may have left the roster. audit/departures.cpp checks that it had the right to.
  bool may_have_left(const History::Process& process) const {
    const auto is_goodbye = [&](const History::Word& word) {
      return word.kind == wire::Statement::Kind::goodbye && word.from < window_ && word.sent <= report_.seal.at;
    };
    return std::ranges::any_of(process.words, is_goodbye) ||
           std::any_of(reports_.begin(), reports_.lower_bound(window_), [&](const auto& each) {
             return std::ranges::find_first_of(each.second.manifest.expired_sources, process.sources) !=
                    each.second.manifest.expired_sources.end();
           });
  }

  static bool has_spoken(const History::Process& process, const Report& by) {
    return !process.words.empty() && process.words.front().sent <= by.seal.at;
  }

  void check_owed(const History::Vouch& vouch) const {
    const WindowId stated = last_closed(*vouch.coordinator, reports_, window_);
    if (vouch.began >= window_start(stated + 1) || is_dismissed(vouch)) return;
    const auto listed = report_.missing.lower_bound(vouch.first);
    if (listed != report_.missing.end() && vouch.covers(listed->first)) return;
    const auto answers = [&](const History::Process* tenant) {
      const auto is_lacking = [&](const auto& each) {
        return each.second.life->process == tenant && !report_.counted.contains(each.first);
      };
      return has_spoken(*tenant, report_) && (tenant->began >= vouch.began || !is_known_reuse(vouch)) &&
             (std::ranges::none_of(history_.segments_of(window_), is_lacking) || may_have_left(*tenant));
    };
    demand(std::ranges::any_of(tenants_of(history_, vouch), answers) ||
               history_.was_dismissed(vouch.first, report_.seal.at) || relaunched_(vouch.coordinator->launch) >= stated,
           "worker {} is vouched for, and its process is neither counted nor listed", vouch.first);
  }

  void check_stopped(const History::Vouch& vouch) const {
    if (vouch.dismissal != wire::Dismissal::stopped || vouch.until + kVouchLasts <= close_) return;
    const WindowId dismissed_in = window_at(vouch.until);
    if (dismissed_in > window_ || last_closed(*vouch.coordinator, reports_, dismissed_in) != dismissed_in) return;
    // Peers forget the vouches of a launch whose processes have all gone.
    if (dismissed_in < window_ &&
        (last_closed(*vouch.coordinator, reports_, window_) != window_ || any_expiry_since(dismissed_in)))
      return;
    for (const auto& [worker, reason] : report_.missing) {
      demand(!vouch.covers(worker) || reason != "silent" || report_.terminated.contains(worker) ||
                 report_.heard.contains(worker) || is_in_dispute(vouch) || is_reused(history_, vouch) ||
                 has_failed(worker, vouch) || is_shared(history_, vouch, report_.seal.at),
             "worker {} was stopped on purpose, and is listed as if it had failed", worker);
    }
  }

  // By its own process's word, before the dismissal.
  bool has_failed(WorkerId worker, const History::Vouch& vouch) const {
    return std::ranges::any_of(history_.lives, [&](const History::Life& life) {
      return life.key.worker == worker && life.process->launch == *launch_ && life.failed < vouch.until &&
             may_have_exited(*life.process, report_.seal.at);
    });
  }

  // Another coordinator stands by the process, or has called it lost.
  bool is_in_dispute(const History::Vouch& vouch) const {
    return std::ranges::any_of(history_.vouches, [&](const History::Vouch& other) {
      return &other != &vouch && other.first == vouch.first &&
             (vouch.released || other.dismissal == wire::Dismissal::lost ||
              (other.adopted && other.began > vouch.until));
    });
  }

  bool any_expiry_since(WindowId from) const {
    return std::any_of(reports_.lower_bound(from), reports_.lower_bound(window_),
                       [](const auto& each) { return !each.second.expired.empty(); });
  }

  const History& history_;
  const Reports& reports_;
  const Report& report_;
  const wire::Launch* launch_;
  const std::function<WindowId(const wire::Launch&)>& relaunched_;
  const WindowId window_ = report_.published.window;
  const Nanos start_ = window_start(window_), close_ = window_start(window_ + 1);
};

}  // namespace

WindowId last_closed(const History::Process& process, const Reports& reports, WindowId through) {
  WindowId last = 0;
  for (const History::Word& word : process.words) {
    if (word.kind == wire::Statement::Kind::hello || !word.filed || *word.filed > through) continue;
    const auto report = reports.find(*word.filed);
    if (report == reports.end() || !report->second.manifest.spec.given_up) last = std::max(last, *word.filed);
  }
  return last;
}

bool was_told(const History::Vouch& vouch, Nanos time, const Reports& reports, WindowId window) {
  const auto report = reports.find(window_at(time));
  return last_closed(*vouch.coordinator, reports, window) >= window_at(time) &&
         (report == reports.end() || !report->second.manifest.spec.given_up);
}

bool is_reused(const History& history, const History::Vouch& vouch) {
  const auto is_given_out_again = [](const History::Vouch& earlier, const History::Vouch& later) {
    return !later.adopted && earlier.has_left() && later.began > earlier.began && later.began >= earlier.until;
  };
  return std::ranges::any_of(history.vouches, [&](const History::Vouch& other) {
    const bool is_the_same = (other.adopted || vouch.adopted) && other.first == vouch.first &&
                             other.count == vouch.count && !is_given_out_again(other, vouch) &&
                             !is_given_out_again(vouch, other);
    return &other != &vouch && other.coordinator->launch == vouch.coordinator->launch && !is_the_same &&
           (other.covers(vouch.first) || vouch.covers(other.first));
  });
}

bool is_shared(const History& history, const History::Vouch& vouch, Nanos by) {
  const std::set<const History::Process*> tenants = tenants_of(history, vouch);
  return tenants.size() > 1 &&
         std::ranges::any_of(tenants, [&](const auto* tenant) { return may_have_exited(*tenant, by); });
}

std::set<const History::Process*> tenants_of(const History& history, const History::Vouch& vouch) {
  std::set<const History::Process*> tenants;
  for (const History::Life& life : history.lives) {
    if (life.process->launch == vouch.coordinator->launch && vouch.covers(life.key.worker))
      tenants.insert(life.process);
  }
  return tenants;
}

void check_vouches(const History& history, const Reports& reports, const Report& report, const wire::Launch* launch,
                   const std::function<WindowId(const wire::Launch&)>& relaunched) {
  VouchAudit(history, reports, report, launch, relaunched).run();
}

}  // namespace holdup::sim
