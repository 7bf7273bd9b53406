#include "analysis/focus/choice.hpp"

#include "analysis/focus/outliers.hpp"
#include "analysis/window/blockers.hpp"

namespace holdup::analysis {
namespace {

// So the median of any measure over the focus is one that the sample has, however odd the rest are.
constexpr Ratio kSamplePart = percent(60);
// So many of a worker's neighbours show whether a fault is its process's or its host's.
constexpr std::size_t kNeighbours = 16;
constexpr std::size_t kSuspectedMachines = 4;

class FocusChoice {
 public:
  FocusChoice(const Case& job, const FocusAges& before) : job_(job), before_(before), chosen_(job.members.size()) {}

  bool is_full() const { return ages_.size() >= job_.seen.spec.focus; }
  // Whether or not there is room.
  void need(std::int64_t id) {
    if (id < 0 || id >= std::ssize(chosen_)) return;
    chosen_[id] = true;
    ages_[job_.seen.number(id)] = 0;
  }
  void want(std::int64_t id) {
    if (id >= 0 && id < std::ssize(chosen_) && (chosen_[id] || !is_full())) need(id);
  }
  // With no reason of its own.
  void keep(WorkerId id) {
    if (chosen_[id] || is_full()) return;
    chosen_[id] = true;
    const auto known = before_.find(job_.seen.number(id));
    ages_[job_.seen.number(id)] = known == before_.end() ? 1 : std::min(known->second, kSupplyMemory) + 1;
  }

  // Some of its own process, and some of the others on its host.
  void want_neighbours(std::int64_t id) {
    if (id < 0 || id >= std::ssize(chosen_)) return;
    want(id);
    const Member& own = job_.members[id];
    std::size_t in_process = 0, on_host = 0;
    for (const WorkerId other : job_.seen.ids()) {
      const Member& member = job_.members[other];
      if (own.process != kNobody && member.process == own.process) {
        if (in_process++ < kNeighbours) want(other);
      } else if (own.host != kNobody && member.host == own.host && !job_.on_one_host) {
        if (on_host++ < kNeighbours) want(other);
      }
    }
  }

  FocusAges take() { return std::move(ages_); }

 private:
  const Case& job_;
  const FocusAges& before_;
  std::vector<bool> chosen_;
  FocusAges ages_;
};

// The findings that the judge goes on testing, the foremost first.
std::vector<const Finding*> findings_under_test(const Past& past) {
  std::vector<const Finding*> findings;
  if (past.incident.goes_on()) findings.push_back(&past.incident.finding);
  if (past.root) findings.push_back(&*past.root);
  for (const Track& track : past.tracks) {
    if (!track.names.empty()) findings.push_back(&track.finding());
  }
  return findings;
}

void add_what_must_stay(const Case& job, FocusChoice& choice) {
  for (const Finding* finding : findings_under_test(job.before)) {
    for (const int id : {finding->culprit.worker, finding->culprit.to, finding->witness.first, finding->witness.second})
      choice.need(id);
    for (const int id : finding->cycle) choice.need(id);
  }
  choice.need(job.before.failed);
  choice.need(job.totals.input.fullest);
  choice.need(job.totals.longest_asker);
  // An early answer lists these by their rows.
  for (const WorkerId id : job.seen.ids()) {
    if (is_stranger(job.seen, id, job.members[id])) choice.need(id);
  }
  // A deadlock shows only as a whole.
  const std::vector<std::vector<WorkerId>> cycles = find_cycles(find_blockers(job.seen, kPatience));
  for (const std::vector<WorkerId>& cycle : cycles | std::views::take(1)) {
    for (const WorkerId id : cycle) choice.need(id);
  }
}

void add_last_suspects(const Case& job, FocusChoice& choice) {
  const std::vector<const Finding*> findings = findings_under_test(job.before);
  for (const Finding* finding : findings | std::views::take(kSuspectedMachines))
    choice.want_neighbours(finding->witness.first);
  for (const RankedSuspect& suspect : job.before.suspects.ranked) {
    for (const std::int64_t number : {suspect.place.worker, suspect.place.from, suspect.place.to}) {
      if (const auto id = number < 0 ? std::nullopt : job.seen.numbering.index(number)) choice.want(*id);
    }
  }
  for (const RunnerUp& suspect : job.before.runners_up) {
    for (const int id : {suspect.witness.first, suspect.witness.second}) choice.want(id);
  }
}

// The lists take turns, two workers at a time so that a link has both of its ends.
void add_outliers(const Case& job, FocusChoice& choice) {
  Outliers outliers = find_outliers(job);
  for (const Finding* finding : findings_under_test(job.before) | std::views::take(kSuspectedMachines)) {
    std::vector<WorkerId>& pieces = outliers.lists.emplace_back();
    for (const auto& [from, to] : finding->pieces) pieces.insert(pieces.end(), {WorkerId(from), WorkerId(to)});
  }
  const auto take_turn = [&](std::size_t first) {
    for (const std::vector<WorkerId>& list : outliers.lists) {
      for (const WorkerId id : list | std::views::drop(first) | std::views::take(2)) choice.want(id);
    }
  };
  take_turn(0);
  for (const WorkerId id : outliers.foremost) choice.want_neighbours(id);
  const std::size_t longest = std::ranges::max_element(outliers.lists, {}, &std::vector<WorkerId>::size)->size();
  for (std::size_t first = 2; first < longest && !choice.is_full(); first += 2) take_turn(first);
}

}  // namespace

FocusAges choose_focus(const Case& job, const FocusAges& before) {
  const Observation& seen = job.seen;
  std::vector<std::pair<std::uint64_t, WorkerId>> lots;
  lots.reserve(seen.workers.size());
  for (const WorkerId id : seen.ids()) lots.emplace_back(lot_of(seen.number(id)), id);
  keep_first(lots, seen.spec.focus, std::less());

  FocusChoice choice(job, before);
  for (const auto& [lot, id] : lots | std::views::take(times(seen.spec.focus, kSamplePart))) choice.keep(id);
  add_what_must_stay(job, choice);
  add_last_suspects(job, choice);
  add_outliers(job, choice);
  // Those that were wanted lately keep their pasts for as long as there is room.
  std::vector<std::pair<int, WorkerId>> guests;
  for (const auto& [number, age] : before) {
    if (const std::optional<WorkerId> id = seen.numbering.index(number)) guests.emplace_back(age, *id);
  }
  std::ranges::sort(guests);
  for (const auto& [age, id] : guests) choice.keep(id);
  for (const auto& [lot, id] : lots) choice.keep(id);
  return choice.take();
}

}  // namespace holdup::analysis
