#include "analysis/reference.hpp"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

namespace holdup::analysis {
namespace {

constexpr Nanos kBucket = ms(5);

// A worker just after one of its lines, or, with `line` -1, before them all.
struct Spot {
  WorkerId worker = 0;
  std::ptrdiff_t line = -1;
};

struct Origin {
  Nanos time = 0;
  Spot spot;
  double votes = 0;
};

struct Stretch {
  Json entry;
  Nanos begin = 0, end = 0;
  double votes = 0;
};

class Reference {
 public:
  Reference(const Script& script, int window) : script_(script), low_(window * kSecond), high_(low_ + kSecond) {
    for (const Actor& actor : script.actors()) {
      states_.emplace_back(1);
      for (const Line& line : actor.lines) {
        segment::State state = states_.back().back();
        apply(state, line.time, {0, line.kind, line.label, line.peer, line.value});
        states_.back().push_back(state);
      }
    }
  }

  ReferenceShares walk(bool from_outputs) {
    const std::vector<Origin> outputs = from_outputs ? find_outputs() : std::vector<Origin>();
    const Nanos last_output = latest(outputs);
    std::vector<Origin> late = find_late();
    std::erase_if(late, [&](const Origin& origin) { return origin.time <= last_output; });
    for (const Origin& origin : outputs) follow(origin, low_);
    for (const Origin& origin : late) follow(origin, last_output);
    for (Nanos end = high_; end > std::max(low_, last_output); end -= kSliceLength) {
      const bool stopped = all_but_stopped(end);
      for (WorkerId worker = 0; worker < states_.size() && (stopped || end == high_); ++worker) {
        const Spot spot = before(worker, end);
        if (state(spot).activity != segment::Activity::run) continue;
        const Nanos floor =
            all_but_stopped(high_) || end <= latest(late) ? last_output : std::max(last_output, latest(late));
        follow({end, spot, stopped ? votes_for(end - run_began(spot)) : 1}, floor);
      }
    }
    if (outputs.empty() && late.empty()) follow_last_work();
    return divide();
  }

 private:
  const std::vector<Line>& lines(WorkerId worker) const { return script_.actors()[worker].lines; }
  const Line& line(Spot spot) const { return lines(spot.worker)[spot.line]; }
  const segment::State& state(Spot spot) const { return states_[spot.worker][spot.line + 1]; }
  static Spot previous(Spot spot) { return {spot.worker, spot.line - 1}; }
  bool busy(Spot spot) const { return state(spot).activity == segment::Activity::run; }
  Nanos run_began(Spot spot) const { return state(spot).since; }
  static double votes_for(Nanos time) {
    const Nanos micros = std::clamp(time, kMicrosecond, kSecond) / kMicrosecond;
    return static_cast<double>(micros);
  }

  Nanos latest(const std::vector<Origin>& origins) const {
    return origins.empty() ? low_ - 1 : std::ranges::max(origins, {}, &Origin::time).time;
  }

  Spot before(WorkerId worker, Nanos time) const {
    return {worker, std::ranges::lower_bound(lines(worker), time, {}, &Line::time) - lines(worker).begin() - 1};
  }

  template <class Visit>
  void for_each_line(Kind kind, Visit visit) const {
    for (WorkerId worker = 0; worker < states_.size(); ++worker) {
      for (std::ptrdiff_t i = 0; i < std::ssize(lines(worker)); ++i) {
        if (lines(worker)[i].kind == kind) visit(Spot{worker, i}, lines(worker)[i]);
      }
    }
  }

  std::optional<Spot> send_of(Spot receive) const {
    const Line& taken = line(receive);
    const std::vector<Line>& sent = lines(taken.peer);
    const auto send = std::ranges::find_if(sent, [&](const Line& l) {
      return l.kind == Kind::send && l.peer == receive.worker && l.label == taken.label && l.value == taken.value;
    });
    if (send == sent.end() || send->time >= high_) return std::nullopt;
    return Spot{taken.peer, send - sent.begin()};
  }

  // The start of the work that ends this spot's wait at the same instant, or else the spot.
  Spot at_work(Spot spot) const {
    for (Spot next = spot; next.line < std::ssize(lines(spot.worker)) && line(next).time == line(spot).time;
         ++next.line) {
      if (busy(next)) return next;
    }
    return spot;
  }

  std::vector<Origin> find_outputs() const {
    std::map<std::pair<WorkerId, Nanos>, Origin> last;
    for_each_line(Kind::output, [&](Spot spot, const Line& output) {
      if (output.time < low_ || output.time >= high_) return;
      Origin& origin = last[{spot.worker, output.time / kBucket}];
      origin = {output.time, at_work(spot), origin.votes + 1024};
    });
    std::vector<Origin> origins;
    origins.reserve(last.size());
    for (const auto& [key, origin] : last) origins.push_back(origin);
    return origins;
  }

  std::vector<Origin> find_late() const {
    using Rank = std::tuple<Nanos, WorkerId, WorkerId, std::uint64_t>;  // the least is best
    std::map<std::pair<Nanos, bool>, std::pair<Rank, Origin>> best;
    for_each_line(Kind::recv, [&](Spot spot, const Line& receive) {
      const std::optional<Spot> send = receive.time >= low_ && receive.time < high_ ? send_of(spot) : std::nullopt;
      if (!send || line(*send).time >= receive.time) return;
      const Nanos delay = receive.time - line(*send).time;
      const Rank rank{-delay, receive.peer, spot.worker, receive.value};
      auto& [best_rank, origin] = best[{receive.time / kBucket, busy(spot) && !busy(previous(spot))}];
      if (rank >= best_rank) return;
      best_rank = rank;
      origin = {receive.time, spot, votes_for(delay)};
    });
    std::vector<Origin> origins;
    origins.reserve(best.size());
    for (const auto& [key, entry] : best) origins.push_back(entry.second);
    return origins;
  }

  bool all_but_stopped(Nanos end) const {
    std::size_t active = 0, born = 0;
    for (WorkerId worker = 0; worker < states_.size(); ++worker) {
      Nanos worked = 0, now = end;
      born += before(worker, end).line >= 0 ? 1 : 0;
      for (Spot spot = before(worker, end); spot.line >= 0; spot = previous(spot)) {
        const Nanos from = std::max(line(spot).time, end - kSliceLength);
        worked += busy(spot) ? now - from : 0;
        now = from;
      }
      active += worked > kSliceLength / 20 ? 1 : 0;
    }
    return 4 * active <= born;
  }

  void follow_last_work() {
    std::optional<Origin> last;
    for (WorkerId worker = 0; worker < states_.size(); ++worker) {
      Spot spot = before(worker, high_);
      if (busy(spot)) return;
      while (spot.line >= 0 && !busy(previous(spot))) spot = previous(spot);
      if (spot.line >= 0 && line(spot).time > (last ? last->time : low_))
        last = {line(spot).time, before(worker, line(spot).time), 1};
    }
    if (last) follow(*last, low_);
  }

  // Charges the path back to `time`.
  void spend(const Json& entry, Nanos time, bool blocks) {
    time = std::clamp(time, floor_, std::max(now_, floor_));
    stretches_.push_back({entry, time, now_, votes_});
    if (blocks && !victim_.is_null()) blocked_.push_back({victim_, std::max(time, victim_since_), now_, votes_});
    now_ = time;
  }

  // Charges the worker's waits back to its last work, if it has any.
  std::optional<Spot> to_work(Spot spot, Json entry) {
    for (bool in_gap = false; !busy(spot); spot = previous(spot)) {
      if (spot.line < 0) return std::nullopt;
      if (state(spot).activity == segment::Activity::lost && !std::exchange(in_gap, true)) {
        // Paths that came here together have one vote between them.
        if (left_ && !entered_gaps_.emplace(left_->worker, left_->line, floor_).second) return std::nullopt;
        entry = {{"kind", "unknown"}, {"worker", spot.worker}};
        votes_ = 1;
        victim_ = nullptr;
      }
      spend(entry, line(spot).time, true);
    }
    return spot;
  }

  std::optional<Spot> enter(Spot spot) {
    if (line(spot).time > now_) spot = before(spot.worker, now_);
    return to_work(spot, {{"kind", "buffered"}, {"worker", spot.worker}});
  }

  static Json link(WorkerId from, WorkerId to) { return {{"kind", "message"}, {"from", from}, {"to", to}}; }
  static Json unknown(WorkerId worker) { return {{"kind", "unknown"}, {"worker", worker}}; }

  std::optional<Spot> after_wait_on(Spot waiting) {
    for (WorkerId on = state(waiting).peer, hops = 1;; ++hops) {
      victim_["on"] = on;
      const Spot theirs = before(on, now_);
      const segment::State& other = state(theirs);
      if (other.activity == segment::Activity::lost || other.activity == segment::Activity::unborn)
        return to_work(waiting, unknown(on));
      if (other.activity == segment::Activity::wait_on && other.peer != waiting.worker && hops < 16) {
        on = other.peer;
        continue;
      }
      if (busy(theirs) || other.period_since >= victim_since_) return to_work(theirs, link(on, waiting.worker));
      return to_work(waiting, link(waiting.worker, on));
    }
  }

  std::optional<Spot> after_collective(Spot waiting) {
    const segment::State& wait = state(waiting);
    std::optional<Spot> last;
    for_each_line(Kind::wait_group, [&](Spot spot, const Line& entry) {
      const bool ours = entry.peer == wait.peer && entry.value == wait.value && slice_at(entry.time) <= slice_at(now_);
      if (ours && (!last || entry.time > line(*last).time)) last = spot;
    });
    if (line(*last).time > now_ + kMillisecond) {
      victim_ = nullptr;
      return to_work(waiting, unknown(waiting.worker));
    }
    spend({{"kind", "collective"}, {"group", wait.peer}}, line(*last).time, false);
    victim_["on"] = last->worker;
    return enter(*last);
  }

  // `woken` is the first line of a busy period.
  std::optional<Spot> cause_of(Spot woken) {
    left_ = woken;
    const Spot waiting = previous(woken);
    const segment::State& wait = state(waiting);
    victim_ = {{"worker", woken.worker}, {"op", script_.op_name(wait.op)}, {"on", line(woken).peer}};
    victim_since_ = wait.period_since;
    if (line(woken).kind == Kind::recv) {
      const std::optional<Spot> send = send_of(woken);
      if (!send) return to_work(waiting, unknown(line(woken).peer));
      spend(link(send->worker, woken.worker), line(*send).time, true);
      return enter(*send);
    }
    if (wait.activity == segment::Activity::wait_on) return after_wait_on(waiting);
    if (wait.activity == segment::Activity::wait_group) return after_collective(waiting);
    return wait.activity == segment::Activity::lost ? to_work(waiting, {}) : std::nullopt;
  }

  void follow(const Origin& origin, Nanos floor) {
    floor_ = std::max(floor, low_);
    now_ = origin.time;
    left_.reset();
    votes_ = origin.votes;
    victim_ = nullptr;
    std::optional<Spot> spot = enter(origin.spot);
    for (int instant_hops = 0; spot && now_ > floor_ && instant_hops < 1000; spot = cause_of(*spot)) {
      const Nanos entered = now_;
      const bool blocks = !victim_.is_null() && victim_["on"] == spot->worker;
      for (;; spot = previous(*spot)) {
        spend({{"kind", "run"}, {"worker", spot->worker}, {"op", script_.op_name(state(*spot).op)}}, line(*spot).time,
              blocks);
        if (!busy(previous(*spot))) break;
      }
      instant_hops = now_ == entered ? instant_hops + 1 : 0;
      if (now_ <= floor_) break;
    }
  }

  ReferenceShares divide() const {
    std::map<Nanos, double> changes{{low_, 0}, {high_, 0}};
    for (const Stretch& stretch : stretches_) {
      changes[stretch.begin] += stretch.votes;
      changes[stretch.end] -= stretch.votes;
    }
    for (const Stretch& stretch : blocked_) changes[std::min(stretch.begin, stretch.end)] += 0;
    ReferenceShares shares;
    std::map<Nanos, double> earned;  // by one vote, from the window's start
    double live = 0, sum = 0;
    for (Nanos last = low_; const auto& [time, change] : changes) {
      const double part = static_cast<double>(time - last) / kSecond;
      (live > 0 ? sum : shares.path[{{"kind", "input"}}]) += live > 0 ? part / live : part;
      earned[time] = sum;
      live += change;
      last = time;
    }
    const auto charge = [&](const std::vector<Stretch>& stretches, std::map<Json, double>& into) {
      for (const auto& [entry, begin, end, votes] : stretches) {
        if (begin < end) into[entry] += votes * (earned.at(end) - earned.at(begin));
      }
    };
    charge(stretches_, shares.path);
    charge(blocked_, shares.blocked);
    return shares;
  }

  const Script& script_;
  Nanos low_, high_;
  std::vector<std::vector<segment::State>> states_;  // by worker: before its first line, then after each
  std::vector<Stretch> stretches_, blocked_;

  std::set<std::tuple<WorkerId, std::ptrdiff_t, Nanos>> entered_gaps_;

  // The path being followed.
  Nanos floor_ = 0, now_ = 0, victim_since_ = 0;
  double votes_ = 0;
  Json victim_;
  std::optional<Spot> left_;  // the start of the last busy period that it was in
};

}  // namespace

ReferenceShares walk_plainly(const Script& script, int window, bool from_outputs) {
  return Reference(script, window).walk(from_outputs);
}

}  // namespace holdup::analysis
