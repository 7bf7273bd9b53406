#include "analysis/focus/outliers.hpp"

#include <unordered_map>

#include "analysis/window/blockers.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kByEachMeasure = 6, kOnThePath = 48, kLinksOfEachSort = 24, kOpsCompared = 32;
// Of workers that are alike, so many stand for the rest. A few more are all taken.
constexpr std::size_t kOfEachKind = 4, kRareKind = 16;

template <class Key = WorkerId>
class LargestFew {
 public:
  LargestFew() = default;
  explicit LargestFew(std::size_t most) : most_(most) {}

  // Of equal values, the first stays.
  void offer(std::int64_t value, Key key) {
    if (value <= 0) return;
    ++offers_;
    if (best_.size() == most_ && value <= best_.back().first) return;
    best_.emplace(std::ranges::upper_bound(best_, value, std::greater(), &Entry::first), value, key);
    if (best_.size() > most_) best_.pop_back();
  }
  std::size_t offers() const { return offers_; }
  std::vector<WorkerId> workers() const {
    std::vector<WorkerId> all;
    for (const auto& [value, key] : best_) {
      if constexpr (std::same_as<Key, WorkerId>) {
        all.push_back(key);
      } else {
        all.insert(all.end(), {key.first, key.second});
      }
    }
    return all;
  }

 private:
  using Entry = std::pair<std::int64_t, Key>;
  std::size_t most_ = kByEachMeasure, offers_ = 0;
  std::vector<Entry> best_;
};
using LargestLinks = LargestFew<std::pair<WorkerId, WorkerId>>;

void add_list(const auto& largest, bool with_machine, Outliers& outliers) {
  std::vector<WorkerId> workers = largest.workers();
  if (workers.empty()) return;
  if (with_machine) outliers.foremost.push_back(workers.front());
  outliers.lists.push_back(std::move(workers));
}

void add_by_path(const Case& job, Outliers& outliers) {
  std::map<WorkerId, Nanos> times;
  LargestLinks links(kLinksOfEachSort), waits(kLinksOfEachSort);
  for (const auto& [account, charge] : job.path.charges) {
    if (account.activity == Activity::message) {
      links.offer(charge.time, {account.subject, account.object});
    } else if (account.names_worker()) {
      times[account.subject] += charge.time;
    }
  }
  for (const auto& [key, time] : job.path.blocked) waits.offer(time, {std::get<1>(key), std::get<0>(key)});
  LargestFew<> workers(kOnThePath);
  for (const auto& [id, time] : times) workers.offer(time, id);
  add_list(workers, true, outliers);
  add_list(links, true, outliers);
  add_list(waits, false, outliers);
}

void add_by_links(const Case& job, Outliers& outliers) {
  LargestLinks slow(kLinksOfEachSort), fair(kLinksOfEachSort), lacked(kLinksOfEachSort);
  for (const auto& [ends, link] : job.seen.links) {
    slow.offer(link.woken > 0 ? link.woken_sum / link.woken : 0, ends);
    if (link.woken > 0) fair.offer(std::int64_t{kAllLinks} - link_hash(ends.first, ends.second), ends);
  }
  for (const Undelivered& message : job.arrears.messages) lacked.offer(message.age, {message.from, message.to});
  std::unordered_map<std::uint64_t, WorkerId> owners;
  for (const Sending& sending : job.seen.sendings) owners.emplace(sending.from, sending.worker);
  LargestLinks long_at_sending, lossy;
  for (const Sending& sending : job.seen.sendings) {
    const auto owner = owners.find(sending.to);
    if (owner == owners.end()) continue;
    long_at_sending.offer(sending.figures.sending_ns, {sending.worker, owner->second});
    lossy.offer(sending.figures.retransmissions, {sending.worker, owner->second});
  }
  for (const LargestLinks* list : {&slow, &fair, &lacked, &long_at_sending, &lossy}) add_list(*list, false, outliers);
  outliers.lists.push_back(job.arrears.truants);
}

// Those at which most chains of open waits end, each with one that waits for it.
void add_by_waits(const Case& job, Outliers& outliers) {
  const Blockers blockers = find_blockers(job.seen, kPatience);
  std::map<WorkerId, std::pair<std::int64_t, WorkerId>> roots;  // each with its waiters, and one of them
  for (const WorkerId id : job.seen.ids()) {
    if (blockers[id] && !blockers[*blockers[id]]) ++roots.try_emplace(*blockers[id], 0, id).first->second.first;
  }
  LargestLinks awaited;
  for (const auto& [root, waiters] : roots) awaited.offer(waiters.first, {root, waiters.second});
  add_list(awaited, true, outliers);
}

// The kinds that are rarest come first.
template <class Kind>
class WorkerKinds {
 public:
  void add(const Kind& kind, WorkerId number, WorkerId id) {
    kinds_.try_emplace(kind, kRareKind).first->second.offer(kMaxAmount - high_half(lot_of(number)), id);
  }
  std::vector<WorkerId> workers() const {
    std::vector<const LargestFew<>*> by_size;
    by_size.reserve(kinds_.size());
    for (const auto& [kind, members] : kinds_) by_size.push_back(&members);
    std::ranges::stable_sort(by_size, {}, &LargestFew<>::offers);
    std::vector<WorkerId> all;
    for (std::size_t turn = 0; turn < kRareKind; ++turn) {
      for (const LargestFew<>* members : by_size) {
        const std::size_t taken = members->offers() <= kRareKind ? members->offers() : kOfEachKind;
        if (turn < taken) all.push_back(members->workers()[turn]);
      }
    }
    return all;
  }

 private:
  std::map<Kind, LargestFew<>> kinds_;
};

// One pass over the rows, as each takes many lines of the cache.
class RowRanker {
 public:
  explicit RowRanker(const Case& job) : job_(job), ops_(job.seen.ops.size()) {}

  void add(WorkerId id) {
    const WorkerFacts& worker = job_.seen.workers[id];
    const Member& member = job_.members[id];
    const WorkerId number = job_.seen.number(id);
    const std::int64_t addressed = worker.total(&WorkerSummary::addressed);
    const Nanos running = job_.seen.running_for(worker), waiting = job_.seen.waiting_for(worker);
    const bool has_changed = member.reborn || member.is_alive() != job_.before.members[id].is_alive();
    missing_.offer(member.is_whole() ? 0 : 1 + addressed, id);
    busiest_.offer(member.busy, id);
    const std::array measures{std::max(worker.longest_run(), running), waiting, worker.deficit(),
                              member.life == Life::ended ? addressed : 0,
                              std::int64_t{worker.ever(&WorkerSummary::conflict)}};
    for (std::size_t i = 0; i < measures.size(); ++i) by_measure_[i].offer(measures[i], id);
    for (std::size_t i = 0; i < kSignsRanked.size(); ++i)
      by_sign_[i].offer((worker.vitals.*kSignsRanked[i]).value_or(0), id);
    if (worker.vitals.watermark_ms) furthest_behind_.offer(kMaxAmount - *worker.vitals.watermark_ms, id);
    for (const OpUse& use : worker.uses) {
      OpRanks& op = ops_[use.op];
      op.busy += use.busy;
      op.dearest.offer(scale(use.done_time, 1000, use.done_records > 0 ? use.done_records : use.done_runs), id);
      op.busiest.offer(use.busy, id);
    }
    const OpUse* main = worker.main_use();
    roles_.add({member.life, main == nullptr ? -1 : std::int64_t{main->op}, member.source || worker.vitals.backlog,
                has_changed},
               number, id);
    if (const WorkerSummary& last = worker.last(); std::max(running, waiting) >= kPatience / 2)
      stands_.add({last.activity, last.op, last.activity == segment::Activity::wait_group ? last.peer : 0}, number, id);
  }

  void finish(Outliers& outliers) {
    add_list(missing_, true, outliers);
    add_list(busiest_, true, outliers);
    add_list(furthest_behind_, false, outliers);
    for (const LargestFew<>& list : by_measure_) add_list(list, false, outliers);
    for (const LargestFew<>& list : by_sign_) add_list(list, &list == &by_sign_.front(), outliers);
    outliers.lists.push_back(roles_.workers());
    outliers.lists.push_back(stands_.workers());
    std::ranges::stable_sort(ops_, std::greater(), &OpRanks::busy);
    for (const OpRanks& op : ops_ | std::views::take(kOpsCompared)) {
      add_list(op.dearest, &op == &ops_.front(), outliers);
      add_list(op.busiest, false, outliers);
    }
  }

 private:
  using Vitals = segment::Vitals;
  static constexpr std::array kSignsRanked{
      &Vitals::run_queue_ns, &Vitals::throttled_ns, &Vitals::stopped_ns,         &Vitals::runtime_pause_ns,
      &Vitals::steal_ns,     &Vitals::major_faults, &Vitals::retransmissions,    &Vitals::backlog,
      &Vitals::upload_ns,    &Vitals::failures,     &Vitals::failed_checkpoints, &Vitals::reply_ns};
  struct OpRanks {
    Nanos busy = 0;
    LargestFew<> dearest, busiest;
  };

  const Case& job_;
  LargestFew<> missing_{kOnThePath}, busiest_, furthest_behind_;
  std::array<LargestFew<>, 5> by_measure_;
  std::array<LargestFew<>, kSignsRanked.size()> by_sign_;
  std::vector<OpRanks> ops_;
  // By life, main operator, whether it is a source, and whether it has just begun or ended.
  WorkerKinds<std::tuple<Life, std::int64_t, bool, bool>> roles_;
  // Those in a long run or wait, by its sort, operator and group.
  WorkerKinds<std::tuple<segment::Activity, OpId, std::uint32_t>> stands_;
};

}  // namespace

Outliers find_outliers(const Case& job) {
  Outliers outliers;
  add_by_path(job, outliers);
  add_by_waits(job, outliers);
  RowRanker rows(job);
  for (const WorkerId id : job.seen.ids()) rows.add(id);
  rows.finish(outliers);
  add_by_links(job, outliers);
  LargestFew<> planned;
  for (const auto& [key, use] : job.seen.planned) planned.offer(use.elapsed, use.worker);
  add_list(planned, false, outliers);
  return outliers;
}

}  // namespace holdup::analysis
