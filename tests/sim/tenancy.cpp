#include "sim/tenancy.hpp"

#include <algorithm>

namespace holdup::sim {
namespace {

// These are the manual's figures.
constexpr Nanos kClocksAgreeWithin = 5 * kMillisecond;
constexpr Nanos kDismissedWithin = 5 * kSecond;
constexpr Nanos kLingersAfterItsCoordinator = 60 * kSecond;
constexpr Nanos kDoubtedAfterAClose = 20 * kSecond;

bool was_sent_away(const History::Vouch& vouch) { return vouch.is_dismissed() && !vouch.released; }

// A coordinator first vouches for the processes that exist already, with the blocks that they have.
bool can_repeat(const History::Vouch& vouch, const History::Vouch& earlier, Nanos slack) {
  const Nanos took_over = vouch.coordinator->coordinated_from;
  return vouch.first == earlier.first && vouch.count == earlier.count &&
         (vouch.began <= took_over || took_over <= earlier.began + slack);
}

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

Tenancy::Tenancy(const History& history, const Reports& reports) : history_(history), reports_(reports) {
  std::map<const History::Process*, Nanos> last_breaths;
  for (const History::Life& life : history.lives)
    last_breaths[life.process] = std::max(last_breaths[life.process], life.closed);
  for (const History::Vouch& vouch : history.vouches) {
    std::vector<Tenant>& tenants = tenants_[&vouch];
    for (const History::Life& life : history.lives) {
      const History::Process* process = life.process;
      if (process->launch != vouch.coordinator->launch || !vouch.covers(life.key.worker)) continue;
      if (tenant_of(vouch, process) != nullptr) continue;
      Tenant& tenant = tenants.emplace_back(process, life.opened);
      const auto goodbye = std::ranges::find(process->words, wire::Statement::Kind::goodbye, &History::Word::kind);
      if (goodbye != process->words.end()) tenant.left = std::max(last_breaths[process], window_start(goodbye->from));
    }
  }
}

const Tenancy::Tenant* Tenancy::tenant_of(const History::Vouch& vouch, const History::Process* process) const {
  const std::vector<Tenant>& tenants = tenants_of(vouch);
  const auto found = std::ranges::find(tenants, process, &Tenant::process);
  return found == tenants.end() ? nullptr : &*found;
}

bool Tenancy::was_told(const History::Vouch& vouch, Nanos time, WindowId window) const {
  const auto report = reports_.find(window_at(time));
  return last_closed(*vouch.coordinator, reports_, window) >= window_at(time) &&
         (report == reports_.end() || !report->second.manifest.spec.given_up);
}

std::vector<Tenancy::Overlap> Tenancy::overlaps(const Tenant& tenant, const History::Vouch& vouch) const {
  std::vector<Overlap> found;
  bool is_later = false;
  for (const History::Vouch& other : history_.vouches) {
    if (&other == &vouch) {
      is_later = true;
    } else if (const Tenant* there = tenant_of(other, tenant.process)) {
      found.push_back({&other, there, is_later});
    }
  }
  return found;
}

bool Tenancy::is_known_user(const Tenant& tenant, const History::Vouch& vouch, Nanos time) const {
  const WindowId before = window_at(time) - 1;
  return &tenant == &tenants_of(vouch).front() && is_plainly_meant(tenant, vouch, before) &&
         (!vouch.is_dismissed() || tenant.opened < vouch.until - 2 * kClocksAgreeWithin) &&
         tenant.opened < time - 2 * kClocksAgreeWithin && was_told(vouch, vouch.began, before) &&
         last_closed(*tenant.process, reports_, before) == before;
}

bool Tenancy::may_be_meant(const Tenant& tenant, const History::Vouch& vouch, WindowId window) const {
  const bool had_left = window_at(tenant.left) < window_at(vouch.began - kSliceLength);
  if (had_left) return false;
  for (const Overlap& overlap : overlaps(tenant, vouch)) {
    const History::Vouch& other = *overlap.vouch;
    const Tenant* there = overlap.tenant;
    if (overlap.is_later) {
      const bool came_for_it = vouch.is_dismissed() && vouch.until <= other.began && other.began <= tenant.opened;
      if (came_for_it && other.coordinator == vouch.coordinator &&
          (window < window_at(tenant.opened) || was_told(other, other.began, window_at(tenant.opened))))
        return false;
      continue;
    }
    const auto is_rival = [&](const Tenant& each) {
      return &each != there && each.opened < other.until && may_be_meant(each, other, window_at(other.began));
    };
    if (was_sent_away(other) && there->opened < other.until - kClocksAgreeWithin && other.until <= vouch.began &&
        (other.coordinator == vouch.coordinator || was_told(other, other.until, window_at(vouch.began))) &&
        std::ranges::none_of(tenants_of(other), is_rival))
      return false;
    if (!can_repeat(vouch, other, kClocksAgreeWithin) && is_known_user(*there, other, vouch.began)) return false;
  }
  return true;
}

bool Tenancy::is_plainly_meant(const Tenant& tenant, const History::Vouch& vouch, WindowId window) const {
  if (tenant.left <= vouch.began) return false;
  for (const Overlap& overlap : overlaps(tenant, vouch)) {
    const History::Vouch& other = *overlap.vouch;
    const Tenant* there = overlap.tenant;
    if (overlap.is_later) {
      const Nanos opened_by = tenant.opened + kClocksAgreeWithin;
      const bool had_ended =
          (vouch.is_dismissed() && vouch.until <= opened_by) || !was_told(vouch, other.began, window_at(other.began));
      const bool may_be_early =
          was_sent_away(vouch) && window_at(other.began - kClocksAgreeWithin) <= window_at(opened_by);
      if (had_ended && other.began <= tenant.left && (other.began <= opened_by || may_be_early)) return false;
      continue;
    }
    if (was_sent_away(other) && there->opened < other.until && other.until <= vouch.began) return false;
    const bool left_soon =
        tenant.left < vouch.began + (other.released ? kLingersAfterItsCoordinator : kDismissedWithin);
    if (std::min(tenant.opened, there->opened) >= vouch.began) continue;
    const bool had_ended =
        (other.released && other.until <= vouch.began) || !was_told(other, vouch.began, window_at(vouch.began));
    const bool was_closed = other.released && was_told(other, other.until, window_at(vouch.began));
    const bool may_be_orphan = other.coordinator != vouch.coordinator && !was_closed &&
                               !was_told(other, vouch.began, window_at(vouch.began)) &&
                               window_start(window) < vouch.began + kLingersAfterItsCoordinator + kClocksAgreeWithin;
    if (may_be_orphan) return false;
    if (had_ended && other.coordinator != vouch.coordinator &&
        std::max(vouch.coordinator->coordinated_from, other.began) < vouch.began)
      return false;
    const bool may_be_stopping =
        other.released && window_start(window) < vouch.began + kDoubtedAfterAClose + kClocksAgreeWithin;
    const bool was_its_user = !was_sent_away(other) || there->opened < other.until;
    if (left_soon || may_be_stopping || (was_its_user && !can_repeat(vouch, other, -kClocksAgreeWithin))) return false;
  }
  return true;
}

}  // namespace holdup::sim
