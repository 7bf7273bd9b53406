#include "sim/vouch_invariants.hpp"

#include <algorithm>

#include "sim/invariants.hpp"

namespace holdup::sim {
namespace {

constexpr Nanos kVouchLasts = 60 * kSecond;  // after its dismissal, or its coordinator's last word

class VouchAudit {
 public:
  VouchAudit(const History& history, const Tenancy& tenancy, const Reports& reports, const Report& report,
             const wire::Launch* launch)
      : history_(history), tenancy_(tenancy), reports_(reports), report_(report), launch_(launch) {}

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
        return vouch.began <= report_.seal.at && tenancy_.tenant_of(vouch, &process) != nullptr;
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

  // Whether the worker may be listed for another vouch, or for a process that started in the block after the dismissal.
  bool is_superseded(const History::Vouch& vouch, WorkerId worker) const {
    std::set<const History::Process*> users;
    for (const History::Life& life : history_.lives) {
      if (life.key.worker == worker && life.process->launch == *launch_ && life.opened <= report_.seal.at)
        users.insert(life.process);
    }
    const auto has_moved_in = [&](const History::Process* user) {
      return user != tenancy_.tenants_of(vouch).front().process && user->began >= vouch.until;
    };
    const auto has_it = [&](const History::Vouch& other) {
      if (&other == &vouch || other.coordinator->launch != *launch_ || !other.covers(worker) ||
          other.began > report_.seal.at)
        return false;
      return other.first == worker || std::ranges::any_of(users, [&](const History::Process* user) {
               return tenancy_.may_be_meant(*tenancy_.tenant_of(other, user), other, window_);
             });
    };
    return std::ranges::any_of(users, has_moved_in) || std::ranges::any_of(history_.vouches, has_it);
  }

  // A coordinator that has taken over may dismiss a process on behalf of one that is silent.
  bool is_dismissed_by_successor(const History::Vouch& vouch, WindowId stated) const {
    return std::ranges::any_of(history_.vouches, [&](const History::Vouch& other) {
      return other.coordinator->launch == vouch.coordinator->launch && other.first == vouch.first &&
             other.is_dismissed() && window_at(other.until) > stated && other.until < close_;
    });
  }

  // It takes a minute, unless the process had been heard and so expired by itself, or the job had no process left.
  bool has_expired_since(const History::Vouch& vouch, WindowId stated) const {
    return std::any_of(reports_.lower_bound(stated), reports_.lower_bound(window_), [&](const auto& each) {
      const auto was_heard = [&](const Tenancy::Tenant& tenant) { return has_spoken(*tenant.process, each.second); };
      const auto goes_on = [&](const History::Process& process) {
        return closed_both_windows(process, each.first + 1);
      };
      return std::ranges::any_of(each.second.expired, [&](WorkerId worker) { return vouch.covers(worker); }) &&
             (window_start(each.first) >= window_start(stated) + kVouchLasts ||
              std::ranges::any_of(tenancy_.tenants_of(vouch), was_heard) ||
              std::ranges::none_of(history_.processes, goes_on));
    });
  }

  static bool has_spoken(const History::Process& process, const Report& by) {
    return !process.words.empty() && process.words.front().sent <= by.seal.at;
  }

  void check_owed(const History::Vouch& vouch) const {
    const WindowId stated = last_closed(*vouch.coordinator, reports_, window_);
    if (vouch.began >= window_start(stated + 1) || (vouch.is_dismissed() && vouch.until < start_)) return;
    const auto listed = report_.missing.lower_bound(vouch.first);
    if (listed != report_.missing.end() && vouch.covers(listed->first)) return;
    const auto answers = [&](const Tenancy::Tenant& tenant) {
      const auto is_lacking = [&](const auto& each) {
        return each.second.life->process == tenant.process && !report_.counted.contains(each.first);
      };
      return has_spoken(*tenant.process, report_) && std::ranges::none_of(history_.segments_of(window_), is_lacking) &&
             tenancy_.may_be_meant(tenant, vouch, window_);
    };
    demand(std::ranges::any_of(tenancy_.tenants_of(vouch), answers) || has_expired_since(vouch, stated) ||
               is_dismissed_by_successor(vouch, stated),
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
                 is_superseded(vouch, worker),
             "worker {} was stopped on purpose, and is listed as if it had failed", worker);
    }
  }

  bool any_expiry_since(WindowId from) const {
    return std::any_of(reports_.lower_bound(from), reports_.lower_bound(window_),
                       [](const auto& each) { return !each.second.expired.empty(); });
  }

  const History& history_;
  const Tenancy& tenancy_;
  const Reports& reports_;
  const Report& report_;
  const wire::Launch* launch_;
  const WindowId window_ = report_.published.window;
  const Nanos start_ = window_start(window_), close_ = window_start(window_ + 1);
};

}  // namespace

void check_vouches(const History& history, const Tenancy& tenancy, const Reports& reports, const Report& report,
                   const wire::Launch* launch) {
  VouchAudit(history, tenancy, reports, report, launch).run();
}

}  // namespace holdup::sim
