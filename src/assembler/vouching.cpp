#include "assembler/vouching.hpp"

#include <algorithm>
#include <limits>

namespace holdup::assembler {
namespace {

using cluster::Handle;
using cluster::Vouched;

constexpr Nanos kStillStands = std::numeric_limits<Nanos>::max();
// A coordinator dismisses a process within so long of its leaving.
constexpr Nanos kDismissesWithin = 5 * kSecond;
// A process that its coordinator released may be finishing its last task, or working for the next coordinator.
constexpr Nanos kReleaseIsDoubtedFor = 20 * kSecond;
// A coordinator that fell silent has said nothing of its processes, so that doubt lasts as long as a silent source
// would.
constexpr Nanos kOrphanIsDoubtedFor = wire::kVouchRemembered;
// The windows that open within so long of a vouch in doubt wait for a new process. Later ones only list it.
constexpr Nanos kDoubtIsAwaitedFor = 5 * kSecond;
// A run keeps so many vouches that are written off and whose processes have gone, in case a process starts late.
constexpr std::size_t kSpentVouchesKept = 1024;
// It keeps so many of the others. One that is not analysed keeps fewer of each, so that the table fits into the ledger.
constexpr std::size_t kVouchesKept = kMaxWorkers + 3 * kSpentVouchesKept;
constexpr std::size_t kVouchesKeptAside = 512;

auto order_made(const wire::Vouch& vouch) { return std::tuple(vouch.began, vouch.serial, vouch.coordinated_from); }

WorkerId first_worker(const Vouched& vouched) { return vouched.vouch.first; }

// When its coordinator dismissed it, or fell silent.
Nanos end_of(const Vouched& vouched) {
  if (vouched.vouch.is_dismissed()) return vouched.vouch.until;
  return vouched.orphaned_at == 0 ? kStillStands : vouched.orphaned_at;
}

// Rule 4.
bool was_earlier_user(const Vouched& vouched, const wire::Vouch* dismissed, Nanos left) {
  return left < vouched.sure_from && (dismissed == nullptr || left < dismissed->until - kDismissesWithin);
}

bool is_released(const Vouched* vouched) { return vouched->vouch.released; }

// Whether they are one vouch, before and after its coordinator's clock jumped.
bool has_only_moved(const wire::Vouch& before, const wire::Vouch& after) {
  const auto timeless = [](const wire::Vouch& vouch) {
    return std::tuple(vouch.first, vouch.count, vouch.serial, vouch.began - vouch.coordinated_from);
  };
  return before.coordinated_from != 0 && after.coordinated_from != 0 && timeless(before) == timeless(after);
}

// Rule 6, for a process that has the `earlier` vouches. It is 0 if there is no doubt.
Nanos end_of_doubt(const std::vector<const Vouched*>& earlier, const wire::Vouch& vouch) {
  if (!earlier.empty() && has_only_moved(earlier.back()->vouch, vouch)) return earlier.back()->doubted_until;
  Nanos end = 0;
  for (const Vouched* each : earlier) {
    const bool is_same_block = each->vouch.first == vouch.first && each->vouch.count == vouch.count;
    const bool had_ended = std::max(end_of(*each), each->vouch.began + wire::kClockError) <= vouch.began;
    const bool was_unknown = each->vouch.began < vouch.coordinated_from || (vouch.coordinated_from != 0 && had_ended);
    if (!is_same_block || was_unknown) return kStillStands;
    end = std::max(end, each->doubted_until);
  }
  if (earlier.empty() || end_of(*earlier.back()) > vouch.began) return end;
  return std::max(end, vouch.began + (is_released(earlier.back()) ? kReleaseIsDoubtedFor : kOrphanIsDoubtedFor));
}

}  // namespace

Nanos listed_until(const wire::Vouch& dismissed) {
  return dismissed.until + (dismissed.dismissal == wire::Dismissal::lost ? kLostIsNamedFor : 0);
}

Vouching::Vouching(const cluster::Run& run, const cluster::Turnout& turnout, WindowId window)
    : start_(window_start(window)), close_(window_start(window + 1)), coordinated_(!turnout.coordinators.empty()) {
  learn(run, turnout);
  if (all_.empty()) return;
  cluster::Presences presences = run.leavers;
  for (const auto& [id, presence] : turnout.sources) cluster::merge(presences, id, presence);
  for (auto& [id, presence] : presences) {
    if (run.sources.contains(id) || presence.first_window <= 0 || presence.first_window >= window) continue;
    // It is heard late, and states only the latest life of each worker.
    for (auto& [worker, opened] : presence.opened) opened = std::min(opened, window_start(presence.first_window + 1));
  }
  match(all_, presences);
  std::vector<Vouched> later = all_;
  match(later, turnout.hindsight.newcomers);
  for (const Vouched& each : later) {
    accounted_.push_back(each.answered || each.has_stand_in);
    doubted_.push_back(each.doubted_until >= close_);
  }
}

void Vouching::learn(const cluster::Run& run, const cluster::Turnout& turnout) {
  const auto identity = [](const wire::Vouch& vouch) { return std::tuple(vouch.first, order_made(vouch)); };
  std::map<decltype(identity({})), std::pair<Vouched, bool>> known;
  for (auto [first, each] : run.vouches) {
    if (each.orphaned_at == 0 && !each.vouch.is_dismissed()) each.orphaned_at = start_;
    each.has_stand_in = false;
    known[identity(each.vouch)] = {each, true};
  }
  for (const wire::Vouch& vouch : turnout.vouches) {
    const Vouched fresh{.vouch = vouch, .written_off = vouch.is_dismissed() && listed_until(vouch) < start_};
    Vouched& each = known.try_emplace(identity(vouch), fresh, true).first->second.first;
    // A coordinator's stop also releases the vouches of another that was silent just then.
    if (each.vouch.released && each.vouch.until < start_ && !vouch.is_dismissed()) each.vouch = vouch;
    if (!each.vouch.is_dismissed() && each.written_off)
      each.written_off = fresh.written_off;  // its coordinator is back
    if (vouch.is_dismissed()) each.vouch = vouch;
    each.orphaned_at = each.outages = 0;
  }
  for (const wire::Vouch& vouch : turnout.hindsight.vouches) {
    Vouched& each = known.try_emplace(identity(vouch), Vouched{vouch}, false).first->second.first;
    if (vouch.is_dismissed()) each.vouch = vouch;
  }
  for (const auto& [id, entry] : known) {
    const wire::Vouch& vouch = all_.emplace_back(entry.first).vouch;
    reach_.push_back(std::max(std::uint64_t{vouch.first} + vouch.count, reach_.empty() ? 0 : reach_.back()));
    stated_.push_back(entry.second);
  }
}

std::vector<std::size_t> Vouching::covering(WorkerId worker) const {
  std::vector<std::size_t> places;
  const auto after = std::ranges::upper_bound(all_, worker, {}, first_worker);
  for (auto i = static_cast<std::size_t>(after - all_.begin()); i > 0 && reach_[i - 1] > worker; --i) {
    if (all_[i - 1].vouch.covers(worker)) places.push_back(i - 1);
  }
  std::ranges::sort(places, {}, [this](std::size_t i) { return std::tuple(order_made(all_[i].vouch), i); });
  return places;
}

// A process that is still running by then counts as one that nobody vouches for.
bool Vouching::has_lapsed(const Vouched& vouched) const {
  return vouched.written_off &&
         (!vouched.vouch.is_dismissed() || vouched.vouch.until + wire::kVouchRemembered <= start_);
}

std::vector<std::size_t> Vouching::in_force(WorkerId worker) const {
  std::vector<std::size_t> places = covering(worker);
  std::erase_if(places, [this](std::size_t place) { return has_lapsed(all_[place]); });
  return places;
}

void Vouching::match(std::vector<Vouched>& vouches, const cluster::Presences& presences) const {
  std::vector<std::tuple<Nanos, wire::SourceId, WorkerId>> openings;
  for (const auto& [id, presence] : presences) {
    for (const auto& [worker, opened] : presence.opened) openings.emplace_back(opened, id, worker);
  }
  std::ranges::sort(openings);
  for (const auto& [opened, id, worker] : openings) {
    const cluster::Presence& presence = presences.at(id);
    match(vouches, {id, presence.began}, presence.left, worker, opened);
  }
}

// Rule 1. A process may open a little before its vouch is made. But a vouch that ended only with its coordinator may be
// repeated by the next one for a process that is slow to start, so then the next vouch has to come first.
bool Vouching::belongs_to_next(const std::vector<std::size_t>& places, std::size_t place, Nanos opened,
                               Nanos left) const {
  const wire::Vouch& vouch = all_[place].vouch;
  const Nanos end = end_of(all_[place]);
  if (opened < end - wire::kClockError) return false;
  const auto next = std::ranges::partition_point(places, [&](std::size_t other) {
    return all_[other].vouch.began < end || order_made(all_[other].vouch) <= order_made(vouch);
  });
  if (next == places.end()) return false;
  const bool may_be_early = vouch.is_dismissed() && !vouch.released && opened >= end;
  const Nanos made = all_[*next].vouch.began;
  return made < left && (made <= opened + wire::kClockError || (may_be_early && window_at(made) == window_at(opened)));
}

void Vouching::match(std::vector<Vouched>& vouches, Handle handle, Nanos left, WorkerId worker, Nanos opened) const {
  const std::vector<std::size_t> places = covering(worker);
  const bool is_new =
      std::ranges::none_of(places, [&](std::size_t place) { return vouches[place].process.is(handle); });
  Nanos dismissed_at = kStillStands;    // rule 3
  std::vector<const Vouched*> earlier;  // rule 6
  for (const std::size_t place : places) {
    Vouched& each = vouches[place];
    const wire::Vouch& vouch = each.vouch;
    if (vouch.began >= close_) break;
    each.came_back |= each.written_off && !each.answered && each.process.is(handle);
    const bool is_first = place == places.front();
    const bool had_left = left != 0 && left <= vouch.began && !(is_first && coordinated_ && left >= start_);
    const bool fits = !had_left && vouch.began < dismissed_at &&
                      !belongs_to_next(places, place, opened, left == 0 ? kStillStands : left);
    const Nanos arrived = earlier.empty() ? opened : std::min(opened, earlier.front()->opened);
    const bool was_there = !is_first && arrived < vouch.began - wire::kClockError;
    const bool is_likelier = is_new && (!was_there || each.doubted_until != 0) &&
                             opened < std::max(each.sure_from, each.doubted_until) &&
                             (!vouch.is_dismissed() || opened < vouch.until);
    if (fits && (each.process.source == 0 || is_likelier)) {
      each.process = handle;
      each.opened = opened;
      each.doubted_until = was_there ? end_of_doubt(earlier, vouch) : 0;
      const Nanos soon = std::ranges::any_of(earlier, is_released) ? wire::kVouchRemembered : kDismissesWithin;
      each.sure_from = each.doubted_until == kStillStands ? kStillStands : was_there ? vouch.began + soon : 0;
    }
    if (!each.process.is(handle)) {
      each.has_stand_in |= fits && !each.answered && (!was_there || end_of_doubt(earlier, vouch) < start_);
      each.answered |= fits && left != 0 && opened >= vouch.began;
    } else if (left != 0 && was_earlier_user(each, dismissal_of(each), left)) {
      each.process = {};
      each.answered = false;
      each.doubted_until = 0;
    } else {
      each.answered = true;
      if (left != 0 && each.doubted_until != kStillStands) each.doubted_until = 0;  // it was dismissed as it left
      const bool was_sent_away = vouch.is_dismissed() && !vouch.released;
      if (was_sent_away && each.opened >= vouch.until - wire::kClockError) continue;
      if (was_sent_away) dismissed_at = std::min(dismissed_at, vouch.until);
      earlier.push_back(&each);
    }
  }
}

std::vector<const Vouched*> Vouching::owed() const {
  std::vector<const Vouched*> owed;
  for (std::size_t i = 0; i < all_.size(); ++i) {
    if (!accounted_[i] && !all_[i].written_off && all_[i].vouch.began < close_) owed.push_back(&all_[i]);
  }
  return owed;
}

std::vector<const Vouched*> Vouching::in_doubt() const {
  std::vector<const Vouched*> doubted;
  for (std::size_t i = 0; i < all_.size(); ++i) {
    if (accounted_[i] && doubted_[i] && !all_[i].written_off) doubted.push_back(&all_[i]);
  }
  return doubted;
}

bool Vouching::has_fresh_doubt() const {
  return std::ranges::any_of(in_doubt(),
                             [this](const Vouched* each) { return start_ < each->vouch.began + kDoubtIsAwaitedFor; });
}

bool Vouching::is_doubted(Handle handle, WorkerId worker) const {
  return std::ranges::any_of(covering(worker), [&](std::size_t place) {
    return all_[place].process.is(handle) && all_[place].doubted_until == kStillStands;
  });
}

// A coordinator that has taken over dismisses the process on behalf of the one that is silent.
const wire::Vouch* Vouching::dismissal_of(const Vouched& vouched) const {
  if (vouched.vouch.is_dismissed()) return &vouched.vouch;
  if (vouched.orphaned_at == 0) return nullptr;
  for (const std::size_t place : covering(vouched.vouch.first)) {
    const Vouched& other = all_[place];
    const bool is_same = other.vouch.first == vouched.vouch.first && other.process.source == vouched.process.source;
    if (is_same && other.vouch.is_dismissed() &&
        other.vouch.until >= std::max(vouched.orphaned_at, vouched.vouch.began + 1))
      return &other.vouch;
  }
  return nullptr;
}

// A process with no vouch of its own is dismissed with its block, if it had begun by then.
const wire::Vouch* Vouching::dismissal_of(Handle handle, WorkerId worker) const {
  std::vector<std::size_t> places = in_force(worker);
  const auto is_anothers = [&](std::size_t place) { return !all_[place].process.is(handle); };
  Nanos dismissed_at = kStillStands;  // rule 3, for a process that has been silent since its vouch
  for (const std::size_t place : places) {
    const wire::Vouch& vouch = all_[place].vouch;
    if (all_[place].process.source == 0 && vouch.is_dismissed() && !vouch.released &&
        handle.began < vouch.until - wire::kClockError)
      dismissed_at = std::min(dismissed_at, vouch.until);
  }
  const auto is_untimely = [&](std::size_t place) {
    return end_of(all_[place]) <= handle.began ||
           (all_[place].vouch.began >= dismissed_at && end_of(all_[place]) > dismissed_at);
  };
  std::ranges::all_of(places, is_anothers) ? std::erase_if(places, is_untimely) : std::erase_if(places, is_anothers);
  const auto stands = [this](std::size_t place) { return end_of(all_[place]) == kStillStands; };
  if (places.empty() || std::ranges::any_of(places, stands)) return nullptr;
  return dismissal_of(all_[std::ranges::max(places, {}, [this](std::size_t place) {
    return std::pair(end_of(all_[place]), order_made(all_[place].vouch));
  })]);
}

bool Vouching::is_leaving(Handle handle, WorkerId worker) const {
  const auto came_back = [&](std::size_t place) { return all_[place].came_back && all_[place].process.is(handle); };
  return dismissal_of(handle, worker) != nullptr && std::ranges::none_of(covering(worker), came_back);
}

bool Vouching::ends(const Vouched& vouched) const {
  const wire::Vouch* dismissed = dismissal_of(vouched);
  if (dismissed == nullptr)
    return vouched.orphaned_at != 0 && vouched.orphaned_at + wire::kVouchRemembered + vouched.outages <= close_;
  // A lost process is not named any longer by a number that has come to mean another.
  const auto block_and_time = [](const Vouched& each) { return std::pair(each.vouch.first, each.vouch.began); };
  const auto later = std::ranges::lower_bound(all_, std::pair(dismissed->first, close_), {}, block_and_time);
  const bool is_reused = dismissed->began < close_ && order_made(std::prev(later)->vouch) > order_made(*dismissed);
  return (is_reused ? dismissed->until : listed_until(*dismissed)) < close_;
}

void Vouching::note_loss(Handle handle, const std::vector<WorkerId>& workers) {
  for (const WorkerId worker : workers) {
    for (const std::size_t place : covering(worker)) all_[place].answered &= !all_[place].process.is(handle);
  }
}

// A vouch is kept for rules 3 and 6 while its process runs on, or could return and answer for one that is unheard.
bool Vouching::is_forgotten(const Vouched& vouched, bool runs_on) const {
  if (runs_on || !has_lapsed(vouched)) return false;
  const auto is_unheard = [this](std::size_t place) { return !all_[place].answered && !all_[place].written_off; };
  return vouched.answered || vouched.process.source == 0 ||
         std::ranges::none_of(covering(vouched.vouch.first), is_unheard);
}

void Vouching::store(cluster::Run& run, bool is_analysed, Nanos outage) const {
  std::set<Nanos> handles;
  for (const auto& [id, source] : run.sources) handles.insert(source.began);
  std::vector<Vouched> needed, spent;
  for (std::size_t i = 0; i < all_.size(); ++i) {
    Vouched each = all_[i];
    const bool runs_on = each.process.source != 0 && handles.contains(each.process.began);
    // The coordinator may have run through an outage, and died since.
    const bool may_be_unheard = !each.answered || each.doubted_until >= close_;
    if (each.orphaned_at != 0 && may_be_unheard) each.outages += std::min(outage, close_ - each.orphaned_at);
    each.written_off |= ends(each);
    if (stated_[i] && !is_forgotten(each, runs_on)) (each.written_off && !runs_on ? spent : needed).push_back(each);
  }
  const auto keep_latest = [&run](std::vector<Vouched>& vouches, std::size_t most) {
    if (vouches.size() > most) std::ranges::stable_sort(vouches, std::greater(), end_of);
    const auto rest = vouches.begin() + static_cast<std::ptrdiff_t>(std::min(most, vouches.size()));
    for (auto each = vouches.begin(); each != rest; ++each) run.vouches.emplace(each->vouch.first, *each);
    vouches.erase(vouches.begin(), rest);
  };
  run.vouches.clear();
  keep_latest(spent, is_analysed ? kSpentVouchesKept : kVouchesKeptAside);
  keep_latest(needed, is_analysed ? kVouchesKept : kVouchesKeptAside);
  // A process whose coordinator is silent is owed for its own sake, once it has answered.
  const auto matters = [](const Vouched& each) { return !each.answered || each.orphaned_at == 0; };
  if (const auto lost = std::ranges::find_if(needed, matters); lost != needed.end())
    run.untracked = {lost->vouch.first, close_, close_ + wire::kVouchRemembered};
}

}  // namespace holdup::assembler
