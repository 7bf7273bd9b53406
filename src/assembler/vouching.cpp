#include "assembler/vouching.hpp"

#include <algorithm>
#include <ranges>

namespace holdup::assembler {
namespace {

using cluster::Vouched;

// A run keeps so many vouches that are written off, in case their processes come back.
constexpr std::size_t kSpentVouchesKept = 1024;
// It keeps so many of the others. One that is not analysed keeps fewer of each, so that the table fits into the ledger.
constexpr std::size_t kVouchesKept = kMaxWorkers + 3 * kSpentVouchesKept;
constexpr std::size_t kVouchesKeptAside = 512;

WorkerId first_worker(const Vouched& vouched) { return vouched.vouch.first; }
std::uint64_t end_of_block(const Vouched& vouched) { return std::uint64_t{vouched.vouch.first} + vouched.vouch.count; }
// Its block is free. It is remembered for a while only in case a coordinator states it again.
bool is_over(const Vouching::Entry& each) {
  return each.exited && (each.written_off || (!each.is_stated && !each.vouch.is_dismissed()));
}

// An adoption is for the process of another vouch for its block, unless that gave the block out after its dismissal.
bool repeats(const wire::Vouch& adoption, const wire::Vouch& other) {
  const bool is_reuse =
      !other.adopted && adoption.has_left() && other.began >= adoption.until && other.began > adoption.began;
  return adoption.adopted && !is_reuse;
}

}  // namespace

Nanos listed_until(const wire::Vouch& dismissed) {
  return dismissed.until + (dismissed.dismissal == wire::Dismissal::lost ? kLostIsNamedFor : 0);
}

Vouched& learn(cluster::Vouches& known, const wire::Vouch& vouch, Nanos window_start) {
  const auto [first, last] = known.equal_range(vouch.first);
  const auto is_it = [&](const auto& entry) {
    return entry.second.vouch.count == vouch.count && entry.second.vouch.serial == vouch.serial;
  };
  const auto is_for_its_process = [&](const auto& entry) {
    const wire::Vouch& other = entry.second.vouch;
    return other.count == vouch.count && (repeats(vouch, other) || repeats(other, vouch));
  };
  auto found = std::find_if(std::reverse_iterator(last), std::reverse_iterator(first), is_it);
  if (found.base() == first)
    found = std::find_if(std::reverse_iterator(last), std::reverse_iterator(first), is_for_its_process);
  if (found.base() == first) {
    const bool is_past = vouch.has_left() && listed_until(vouch) < window_start;
    return known.emplace(vouch.first, Vouched{.vouch = vouch, .written_off = is_past})->second;
  }
  Vouched& each = found->second;
  // A late watermark may state an adoption together with a release that is yet to come.
  if (!vouch.released || (vouch.adopted && vouch.until >= window_start + kWindowLength))
    each.superseded = each.outlived = false;
  const bool is_back = vouch.adopted && each.vouch.has_left() && !each.exited && vouch.began > each.vouch.until;
  // A late watermark may state an adoption that is yet to come. The process is owed until then too.
  if (is_back) return vouch.began < window_start + kWindowLength ? each = {.vouch = vouch} : each;
  if (each.vouch.has_left() || (vouch.is_dismissed() && vouch.until < each.vouch.began && each.vouch.adopted))
    return each;
  each.written_off &= vouch.is_dismissed();  // only a release wrote it off, and it must be remembered while it stands
  if (vouch.serial != each.vouch.serial) {   // an adoption must not move the time from which the process is owed
    std::tie(each.vouch.dismissal, each.vouch.until) = std::pair(vouch.dismissal, vouch.until);
    each.vouch.released = vouch.released;
  } else {
    each.vouch = vouch;
  }
  return each;
}

Vouching::Vouching(const cluster::Run& run, cluster::Vouches known, const cluster::Turnout& turnout, WindowId window)
    : start_(window_start(window)), close_(window_start(window + 1)) {
  std::set<const Vouched*> stated, only_later;
  // One coordinator's close releases no process that another stands by.
  for (const bool released : {true, false}) {
    for (const wire::Vouch& vouch : turnout.vouches) {
      if (vouch.adopted && !vouch.is_dismissed()) adopted_[vouch.first] = vouch;
      if (vouch.released == released) stated.insert(&learn(known, vouch, start_));
    }
  }
  for (const wire::Vouch& vouch : turnout.hindsight.vouches) {
    // An adoption that is yet to come must not undo the dismissal of a process that this window may lack.
    if (vouch.adopted && vouch.began >= close_) {
      const auto [first, last] = known.equal_range(vouch.first);
      if (std::any_of(first, last, [](const auto& each) { return each.second.vouch.has_left(); })) continue;
    }
    const std::size_t before = known.size();
    if (const Vouched& each = learn(known, vouch, start_); known.size() > before) only_later.insert(&each);
  }
  std::optional<std::size_t> furthest;  // of the blocks so far, the one that reaches furthest
  all_.reserve(known.size());
  for (const auto& [first, vouched] : known) {
    Entry& each = all_.emplace_back(Entry{vouched, !only_later.contains(&vouched), stated.contains(&vouched)});
    if (all_.size() > 1) {
      const Entry& last = all_[all_.size() - 2];
      each.may_repeat = last.vouch.first == first && last.exited && !last.vouch.has_left();
    }
    if (!is_over(each)) {
      if (furthest && end_of_block(all_[*furthest]) > first) each.is_contested = all_[*furthest].is_contested = true;
      if (!furthest || end_of_block(each) > end_of_block(all_[*furthest])) furthest = all_.size() - 1;
    }
    reach_.push_back(furthest ? end_of_block(all_[*furthest]) : 0);
  }
  if (all_.empty()) return;
  for (const auto& [id, presence] : turnout.sources) {
    for (const WorkerId worker : presence.workers) set_unless_contested(worker, &Entry::answered);
    if (run.sources.contains(id)) continue;
    for (const std::size_t place : covering(*presence.workers.begin())) all_[place].came_back = all_[place].written_off;
  }
  for (const WorkerId worker : turnout.hindsight.newcomers) set_unless_contested(worker, &Entry::starts_later);
}

std::vector<std::size_t> Vouching::covering(WorkerId worker) const {
  std::vector<std::size_t> places;
  const auto after = std::ranges::upper_bound(all_, worker, {}, first_worker);
  for (auto i = static_cast<std::size_t>(after - all_.begin()); i > 0 && reach_[i - 1] > worker; --i) {
    if (all_[i - 1].vouch.covers(worker) && !is_over(all_[i - 1])) places.push_back(i - 1);
  }
  return places;
}

void Vouching::set_unless_contested(WorkerId worker, bool Entry::*flag) {
  for (const std::size_t place : covering(worker)) all_[place].*flag |= !all_[place].is_contested;
}

void Vouching::note_early_leaver(WorkerId worker, Nanos ran_until) {
  for (const std::size_t place : covering(worker)) {
    Entry& each = all_[place];
    if (!each.is_contested && !each.answered && each.vouch.began <= ran_until) each.answered = each.exited = true;
  }
}

void Vouching::note_exit(WorkerId worker) {
  for (const std::size_t place : covering(worker)) all_[place].exited |= all_[place].answered;
}

std::vector<const Vouching::Entry*> Vouching::owed() const {
  std::vector<const Entry*> owed;
  for (const Entry& each : all_) {
    if (!each.answered && !each.starts_later && !each.written_off && each.vouch.began < close_) owed.push_back(&each);
  }
  return owed;
}

bool Vouching::covers(WorkerId worker) const {
  return std::ranges::any_of(covering(worker), [this](std::size_t place) {
    const Entry& each = all_[place];
    return !each.vouch.is_dismissed() || (!each.came_back && each.vouch.until + wire::kVouchRemembered > start_);
  });
}

const wire::Vouch* Vouching::dismissal_of(WorkerId worker) const {
  const wire::Vouch* last = nullptr;
  for (const std::size_t place : covering(worker)) {
    const wire::Vouch& vouch = all_[place].vouch;
    if (vouch.began >= close_) continue;
    if (!vouch.is_dismissed()) return nullptr;
    if (last == nullptr || std::pair(vouch.released, vouch.until) > std::pair(last->released, last->until))
      last = &vouch;
  }
  return last;
}

bool Vouching::ends(const Vouched& vouched) const {
  return vouched.vouch.has_left() && listed_until(vouched.vouch) < close_;
}

void Vouching::store(cluster::Run& run, bool is_analysed) const {
  std::vector<Vouched> needed, spent;
  for (Entry each : all_) {
    each.written_off |= ends(each) || (each.exited && each.vouch.released);
    if (!each.is_known || (each.exited && each.written_off && each.vouch.until + wire::kVouchRemembered < close_))
      continue;
    (each.written_off || (each.exited && !each.is_stated) ? spent : needed).push_back(each);
  }
  const auto keep_latest = [&run](std::vector<Vouched>& vouches, std::size_t most) {
    const auto lateness = [](const Vouched& each) { return std::pair(!each.vouch.has_left(), each.vouch.until); };
    if (vouches.size() > most) std::ranges::stable_sort(vouches, std::greater(), lateness);
    const auto rest = vouches.begin() + static_cast<std::ptrdiff_t>(std::min(most, vouches.size()));
    for (auto each = vouches.begin(); each != rest; ++each) run.vouches.emplace(each->vouch.first, *each);
    vouches.erase(vouches.begin(), rest);
  };
  run.vouches.clear();
  keep_latest(spent, is_analysed ? kSpentVouchesKept : kVouchesKeptAside);
  keep_latest(needed, is_analysed ? kVouchesKept : kVouchesKeptAside);
  if (const auto lost = std::ranges::find(needed, false, &Vouched::answered); lost != needed.end())
    run.lose_track(lost->vouch.first, lost->vouch.has_left() ? close_ + kLostIsNamedFor : wire::Untracked::kForGood);
}

}  // namespace holdup::assembler
