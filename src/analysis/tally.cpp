#include "analysis/tally.hpp"

#include <map>
#include <queue>
#include <tuple>

namespace holdup::analysis {
namespace {

constexpr std::size_t kMaxCharges = 16384, kMaxBlocked = 1024, kMaxSteps = 64;

// Nanoseconds with 63 bits of fraction.
using Fine = unsigned __int128;
constexpr unsigned kFraction = 63;
Nanos rounded(Fine time) { return static_cast<Nanos>((time + (Fine{1} << (kFraction - 1))) >> kFraction); }

// What one vote earns: the integral of time over the live votes.
class Earnings {
 public:
  explicit Earnings(const std::vector<Piece>& pieces) {
    std::vector<std::pair<Offset, std::int64_t>> changes;
    for (const Piece& piece : pieces) {
      changes.emplace_back(piece.begin, piece.votes);
      changes.emplace_back(piece.end, -piece.votes);
    }
    changes.emplace_back(kSliceEnd, 0);
    std::ranges::sort(changes);
    std::int64_t live = 0;
    Offset now = 0;
    for (const auto& [time, change] : changes) {
      if (time > now) {
        const std::uint64_t rate = live == 0 ? 0 : (std::uint64_t{1} << kFraction) / live;
        if (rate != stretches_.back().rate) stretches_.push_back({now, rate, until(now)});
        if (live == 0) idle_ += time - now;
        now = time;
      }
      live += change;
    }
  }

  Fine between(Offset begin, Offset end, std::int64_t votes) const { return (until(end) - until(begin)) * votes; }
  Nanos idle() const { return idle_; }

 private:
  struct Stretch {
    Offset begin = 0;
    std::uint64_t rate = 0;
    Fine before = 0;
  };

  Fine until(Offset time) const {
    const Stretch& last = std::ranges::upper_bound(stretches_, time, {}, &Stretch::begin)[-1];
    return last.before + Fine{last.rate} * (time - last.begin);
  }

  std::vector<Stretch> stretches_{{}};
  Nanos idle_ = 0;
};

// Calls `visit(op, begin, end)` for each run in part of a busy period.
template <class Visit>
void for_each_run(const Timeline& line, Offset begin, Offset end, Visit visit) {
  const Stretches& runs = line.stretches;
  for (std::size_t run = runs.begin.count_below(begin + 1) - 1; begin < end; ++run) {
    const Offset until = run + 1 == runs.size() ? end : std::min(end, runs.begin[run + 1]);
    visit(runs.op(run), begin, until);
    begin = until;
  }
}

Records<Charge> charge(const Paths& paths, const Earnings& earnings, std::span<const Timeline> lines,
                       const OpNumbers& ops) {
  std::map<Account, std::pair<Charge, Fine>> accounts;
  std::vector<std::vector<Fine>> runs(lines.size());
  for (const Piece& piece : paths.pieces) {
    const Account& account = piece.charge.account;
    if (account.activity != Activity::run) {
      auto& [sum, time] = accounts[account];
      add_charge(sum, piece.charge);
      time += earnings.between(piece.begin, piece.end, piece.votes);
      continue;
    }
    std::vector<Fine>& times = runs[account.subject];
    times.resize(ops[account.subject].size());
    for_each_run(lines[account.subject], piece.begin, piece.end,
                 [&](OpId op, Offset begin, Offset end) { times[op] += earnings.between(begin, end, piece.votes); });
  }
  for (WorkerId worker = 0; worker < runs.size(); ++worker) {
    for (OpId op = 0; op < runs[worker].size(); ++op) {
      accounts[{Activity::run, worker, ops[worker][op]}].second += runs[worker][op];
    }
  }
  accounts[{Activity::input}].second = static_cast<Fine>(earnings.idle()) << kFraction;

  Records<Charge> charges;
  for (auto& [account, entry] : accounts) {
    entry.first.account = account;
    entry.first.time = rounded(entry.second);
    if (entry.first.time > 0 || entry.first.slowest_delay > 0) charges.push_back(entry.first);
  }
  keep_first(charges, kMaxCharges, [](const Charge& a, const Charge& b) {
    return std::tie(b.time, a.account) < std::tie(a.time, b.account);
  });
  return charges;
}

Records<Blocking> charge_blocked(const Paths& paths, const Earnings& earnings) {
  std::map<std::tuple<WorkerId, WorkerId, std::uint64_t>, Fine> times;
  for (const auto& [victim, begin, end, votes] : paths.blocked) {
    times[{victim.worker, victim.on, victim.op}] += earnings.between(begin, end, votes);
  }
  Records<Blocking> blocked;
  for (const auto& [key, time] : times) {
    blocked.push_back({std::get<0>(key), std::get<1>(key), std::get<2>(key), rounded(time)});
  }
  keep_first(blocked, kMaxBlocked, [](const Blocking& a, const Blocking& b) {
    return std::tie(b.time, a.worker, a.on, a.op) < std::tie(a.time, b.worker, b.on, b.op);
  });
  return blocked;
}

// Votes only grow along a path, so taking the heaviest piece again and again stays on one path until a heavier begins.
Records<Step> heaviest_path(const std::vector<Piece>& pieces) {
  std::vector<const Piece*> pending;
  pending.reserve(pieces.size());
  for (const Piece& piece : pieces) pending.push_back(&piece);
  std::ranges::sort(pending, {}, &Piece::end);
  const auto lighter = [](const Piece* a, const Piece* b) {
    return std::tie(a->votes, b->charge.account, b->begin) < std::tie(b->votes, a->charge.account, a->begin);
  };
  std::priority_queue<const Piece*, std::vector<const Piece*>, decltype(lighter)> live(lighter);
  Records<Step> steps;
  for (Offset now = kSliceEnd; now > 0;) {
    for (; !pending.empty() && pending.back()->end >= now; pending.pop_back()) live.push(pending.back());
    while (!live.empty() && live.top()->begin >= now) live.pop();
    if (live.empty()) {
      now = pending.empty() ? 0 : pending.back()->end;
      continue;
    }
    steps.push_back({live.top()->charge.account, live.top()->begin, now});
    now = live.top()->begin;
  }
  std::ranges::reverse(steps);
  return steps;
}

// A step on a worker is shown in the operator that it spent longest in.
OpId main_op(const Timeline& line, const Step& step) {
  std::vector<Nanos> times(line.ops.size());
  for_each_run(line, step.begin, step.end, [&](OpId op, Offset begin, Offset end) { times[op] += end - begin; });
  return std::ranges::max_element(times) - times.begin();
}

void join_equal_neighbours(std::vector<Step>& steps) {
  std::vector<Step> joined;
  for (const Step& step : steps) {
    if (!joined.empty() && joined.back().account == step.account && joined.back().end == step.begin) {
      joined.back().end = step.end;
    } else {
      joined.push_back(step);
    }
  }
  steps = std::move(joined);
}

}  // namespace

void add_charge(Charge& sum, const Charge& charge) {
  const auto slowness = [](const Charge& c) { return std::tie(c.slowest_delay, c.slowest_ch, c.slowest_seq); };
  const Nanos time = sum.time + charge.time;
  if (slowness(charge) >= slowness(sum)) sum = charge;
  sum.time = time;
}

void coarsen(std::vector<Step>& steps, std::size_t count) {
  join_equal_neighbours(steps);
  if (steps.size() <= count) return;
  std::vector<Step> kept = steps;
  keep_first(kept, count, [](const Step& a, const Step& b) {
    return std::pair(b.end - b.begin, a.begin) < std::pair(a.end - a.begin, b.begin);
  });
  std::ranges::sort(kept, {}, &Step::begin);
  std::size_t next = 0;
  for (const Step& step : steps) {
    if (next < kept.size() && kept[next].begin == step.begin) {
      ++next;
    } else if (next > 0 && kept[next - 1].end == step.begin) {
      kept[next - 1].end = step.end;
    }
  }
  steps = std::move(kept);
  join_equal_neighbours(steps);
}

Tally tally(const Paths& paths, std::span<const Timeline> lines, const OpNumbers& ops) {
  const Earnings earnings(paths.pieces);
  Tally result{charge(paths, earnings, lines, ops), charge_blocked(paths, earnings), heaviest_path(paths.pieces)};
  join_equal_neighbours(result.steps);
  for (Step& step : result.steps) {
    Account& account = step.account;
    if (account.activity == Activity::run) account.object = ops[account.subject][main_op(lines[account.subject], step)];
  }
  coarsen(result.steps, kMaxSteps);
  return result;
}

}  // namespace holdup::analysis
