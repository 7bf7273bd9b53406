#include "analysis/judge/quiet_sources.hpp"

#include "analysis/judge/dead_links.hpp"
#include "analysis/window/fetches.hpp"
#include "analysis/window/undelivered.hpp"

namespace holdup::analysis {
namespace {

class Sources : WaitGraph {
 public:
  explicit Sources(const WaitGraph& waits) : WaitGraph(waits) {}

  // Sources that are free to send, and have all but ceased to. Those that stopped later were held back by the first.
  std::vector<Finding> find() const {
    std::vector<Finding> found;
    std::size_t sources = 0;
    const bool has_pure_sources = std::ranges::any_of(
        workers_, [&](WorkerId id) { return now_.members[id].source && !now_.members[id].receives; });
    if (now_.withholds || (!has_pure_sources && awaits_answers())) return {};
    const bool has_left_a_backlog = now_.before.flow.basis == FlowPast::Basis::backlog &&
                                    symptom_.flow.short_of_input && has_its_input(now_, symptom_.flow);
    bool between_batches = true;  // for every source, a pause this long is usual
    Ratio busy = 0, usual_busy = 0, blocked = 0, flow = 0, usual_flow = 0;
    for (const WorkerId id : workers_) {
      const Member& member = now_.members[id];
      if (!member.is_alive() || !member.is_whole()) continue;
      const WorkerFacts& worker = seen_.workers[id];
      busy += member.busy;
      usual_busy += member.usual_busy;
      blocked += of_window(worker.total(&WorkerSummary::blocked));
      if (member.usual_sent == 0 || (member.receives && (has_pure_sources || !member.source))) continue;
      ++sources;
      between_batches &= member.heard.usual() >= kPatience && member.heard.since() < now_.overdue(member.heard.usual());
      // Barriers and watermarks go on without input, so records count before messages.
      flow += times(member.usual_records > 0 ? records_read(worker) : worker.total(&WorkerSummary::sent), kOne * kOne);
      usual_flow += member.usual_records > 0 ? member.usual_records : member.usual_sent;
      const bool collapsed = now_.span == 1 && member.heard.is_regular() && member.heard.usual() < kWindowLength &&
                             worker.total(&WorkerSummary::sent) * kOne < times(member.usual_sent, kCollapsed);
      const bool free = occupied(id) < kFlatOut;
      const Nanos quiet = std::max(is_quiet(id) ? member.heard.since() : 0,
                                   is_overdue(member.input) && swamped_.empty() ? member.input.since() : 0);
      const bool reads = !member.receives && member.usual_records > 0 &&
                         (2 * times(records_read(worker), kOne * kOne) >= member.usual_records ||
                          (has_left_a_backlog && records_read(worker) > 0));
      if (free && !reads && (collapsed || quiet > 0 || (polls_in_vain(id))))
        found.push_back(root_of_waits(Trouble::starved, static_cast<int>(id), kNobody, std::max(quiet, kPatience)));
    }
    if (sources == 0 || !now_.has_past()) return {};
    if (std::vector<Finding> held =
            found.empty() && !symptom_.halted.empty() ? held_watermark() : std::vector<Finding>();
        !held.empty())
      return held;
    std::ranges::stable_sort(found, std::greater(), [](const Finding& f) { return f.evidence.value; });
    const bool alone = first_stopped_alone(found);
    const bool holds_outputs =
        !found.empty() && (halted(found[0].witness.first) || misses_outputs(found[0].witness.first));
    // Stray messages, such as checkpoint barriers, do not end a source's quiet.
    const Nanos so_far = now_.before.root ? now_.before.root->evidence.value * kMillisecond + kWindowLength : 0;
    if (!found.empty()) found[0].evidence.value = std::max(found[0].evidence.value, so_far / kMillisecond);
    if (holds_outputs && (sources == 1 || alone || 2 * found.size() <= sources))
      return alone ? std::vector{found[0]} : found;
    // Timers keep workers busy without input, and what is not counted as records keeps messages flowing.
    const bool dry = now_.before.kept_up && swamped_.empty() && flow < times(usual_flow, kCollapsed);
    const bool idle = now_.span == 1 && !between_batches && !has_its_input(now_, symptom_.flow) &&
                      busy + blocked < times(usual_busy, dry ? kAlike : kCollapsed) && flow < times(usual_flow, kAlike);
    // Workers that wait for answers have nothing to send if one is lost, and may never have waited for input.
    if (!has_pure_sources && (likeliest_lost(*this, false) != nullptr || never_kept_up(now_) || ranks_poll()))
      return {};
    if (!idle && !(holds_outputs && found.size() == sources)) return {};
    return {root_of_waits(Trouble::starved, kNobody, kNobody,
                          std::max(so_far, found.empty() ? kWindowLength : found[0].evidence.value * kMillisecond))};
  }

 private:
  // Sources that also receive give out more only once they are answered. An answer may be on a slow link, or a task
  // may be taking long.
  bool awaits_answers() const {
    const auto is_on_its_way = [&](const Undelivered& m) {
      return !m.unwanted && last(m.to).activity == Doing::wait && waiting(m.to) >= kLongWait;
    };
    const auto was_long_on_its_way = [](const auto& link) { return link.second.waited_most >= kLongWait; };
    const auto is_slow = [](const auto& link) { return !link.second.fitful && link.second.delay >= kPatience; };
    return now_.longest_running >= kPatience || std::ranges::any_of(now_.arrears.messages, is_on_its_way) ||
           std::ranges::any_of(seen_.links, was_long_on_its_way) || std::ranges::any_of(now_.before.links, is_slow);
  }

  // Whether the others went on after the first, until they were held back. They then stop together, which shows even a
  // short lead to be no chance. `found` has the longest quiet first.
  bool first_stopped_alone(const std::vector<Finding>& found) const {
    if (found.size() < 2) return found.size() == 1;
    const auto between = [&](std::size_t a, std::size_t b) {
      return (found[a].evidence.value - found[b].evidence.value) * kMillisecond;
    };
    const Nanos lead = between(0, 1), by_chance = now_.members[found[0].witness.first].heard.usual() + kSliceLength;
    return lead >= now_.overdue() / 2 || (found.size() > 2 && lead > std::max(by_chance, between(1, found.size() - 1)));
  }

  bool is_quiet(WorkerId id) const {
    const Member& member = now_.members[id];
    return is_overdue(member.heard) && (!member.entries.known || member.entries.since() >= kPatience);
  }

  // A worker that has other stages too goes on sending. But the operator in which it waits for input still runs, and
  // takes next to no time.
  bool polls_in_vain(WorkerId id) const {
    const WorkerFacts& worker = seen_.workers[id];
    const auto wait = std::ranges::find(worker.slices, Doing::wait, &WorkerSummary::activity);
    if (wait == worker.slices.end() || !halted(id) || worker.vitals.backlog > 0) return false;
    const auto use = std::ranges::find(worker.uses, wait->op, &OpUse::op);
    const auto stage = now_.before.stages.find(seen_.ops[wait->op]);
    return use != worker.uses.end() && stage != now_.before.stages.end() &&
           use->done_runs - use->woken_runs >= kManyRuns &&
           use->busy * stage->second.usual_workers < times(stage->second.usual_busy, kCollapsed);
  }

  // A source may go on sending while one of its partitions is quiet. Then its watermark is the one that lags.
  std::vector<Finding> held_watermark() const {
    std::vector<std::pair<std::int64_t, WorkerId>> marks;
    for (const WorkerId id : workers_) {
      const segment::Sign mark = seen_.workers[id].vitals.watermark_ms;
      if (mark && !now_.members[id].receives && now_.members[id].is_alive()) marks.emplace_back(*mark, id);
    }
    std::ranges::sort(marks);
    if (marks.size() < 2) return {};
    const WorkerId id = marks.front().second;
    const Nanos lag = (marks.back().first - marks.front().first) * kMillisecond;
    // Aligned sources do not run on ahead. They wait on the one that lags.
    const WorkerSummary& foremost = last(marks.back().second);
    const bool holds_back = lag > 0 && foremost.activity == Doing::wait_on && foremost.peer == id;
    if (lag < symptom_.halted_for / 2 && !holds_back) return {};
    if (occupied(id) >= kAlike) return {};
    Finding finding = root_of_waits(Trouble::starved, static_cast<int>(id), kNobody, symptom_.halted_for);
    finding.evidence.measure = "watermark_lag_ms";
    return {finding};
  }

  // In a program of phases, members of collectives that read no records and wait for nothing in particular are polling.
  bool ranks_poll() const {
    return now_.before.phase.longest > 0 && std::ranges::any_of(now_.members, [](const Member& member) {
             return member.entries.known && member.usual_records == 0;
           });
  }
};

}  // namespace

std::vector<Finding> find_quiet_sources(const WaitGraph& waits) { return Sources(waits).find(); }

bool only_lacks_input(const Case& now, const Verdict& verdict) {
  const JobTotals& totals = now.totals;
  const ReaderTotals& readers = totals.readers;
  const bool has_read_all =
      readers.count > 0 && readers.telling == readers.count && readers.held == 0 &&
      totals.input.backlog <= readers.records / kManyRuns + BacklogTotals::kMostMarkers * readers.count &&
      !verdict.falls_behind && !verdict.next.climb.is_rising();
  const Finding* finding = verdict.findings.empty() ? nullptr : &verdict.findings.front();
  const bool is_starved = finding != nullptr && finding->culprit.kind == Trouble::starved;
  const bool holds_work =
      totals.busiest >= kFlatOut || totals.unanswered > 0 || (finding != nullptr && finding->certain && !is_starved);
  // What other partitions have given may be held back for a quiet one's watermark.
  const bool owes_nothing = readers.records == 0 || (is_starved && verdict.symptom.halted.empty());
  return has_read_all && owes_nothing && !holds_work && totals.lacking == 0 && !now.is_blind();
}

}  // namespace holdup::analysis
