#include "sim/oracle.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/proposals.hpp"
#include "sim/invariants.hpp"
#include "sim/replay.hpp"

namespace holdup::sim {
namespace {

constexpr Nanos kClockError = 50 * kMillisecond;  // between peers
constexpr Nanos kReach = 295 * kSecond;           // older events are not taken
constexpr WindowId kLease = 60;

WindowId last_of(const Reports& reports) { return reports.empty() ? 0 : reports.rbegin()->first; }

wire::Task<> give_order(wire::Task<std::string> order) try { co_await std::move(order); } catch (const Error& error) {
  spdlog::info("the order fails: {}", error.what());
}

}  // namespace

Oracle::Oracle(Stage& stage, LedgerServer* of_cell) : stage_(stage) {
  (of_cell != nullptr ? *of_cell : stage.ledger).observer = [this](const std::vector<ledger::Write>& writes) {
    for (const ledger::Write& write : writes) observe(write);
  };
  stage.fabric.observer = [this,
                           others = of_cell != nullptr ? stage.fabric.observer : nullptr](const wire::Frame& request) {
    if (others) others(request);
    if (request.type != cluster::Propose::kType) return;
    for (const Blob& report : request.blobs) proposed_.emplace(hash(report.view()), report);
  };
}

void Oracle::dismiss(Machine::Boot& peer, const std::string& job, const std::set<WorkerId>& workers) {
  stage_.tell("an operator dismisses {}'s workers {}", job, fmt::join(workers, " "));
  for (const WorkerId worker : workers) history(job).dismissed.emplace(worker, stage_.world.now());
  peer.orders.spawn(give_order(peer.node.dismiss_workers(job, workers)));
}

void Oracle::observe(const ledger::Write& write) {
  if (write.key.starts_with("job/")) return observe_record(jobs_[write.key.substr(4)], write);
  if (!write.value) return;
  if (write.key.starts_with("manifest/")) {
    const auto manifest = unpack<cluster::Manifest>(*write.value);
    const analysis::WindowSpec& spec = manifest.spec;
    if (jobs_[spec.job]
            .seals.try_emplace(spec.window, stage_.world.now(), has_holders(manifest.stream, spec.window))
            .second)
      stage_.tell("  {} window {} is sealed", spec.job, Stage::since_start(spec.window));
  } else if (write.key.starts_with("report/")) {
    const auto receipt = unpack<cluster::Receipt>(*write.value);
    observe_report(unpack<store::Published>(receipt.has_body() ? *write.value : proposed_.at(receipt.digest).view()));
  } else if (write.key == cluster::keys::kKeeping) {
    keeping_ = unpack<cluster::Keeping>(*write.value);
    for (const auto& [name, job] : jobs_) {
      const cluster::Keeping::Group& group = keeping_.group_of(name);
      stage_.tell("  {} is served by {}, and wanted on {}", name, fmt::join(group.serving, " "),
                  fmt::join(group.wanted, " "));
    }
  } else if (write.key.starts_with("peer/")) {
    const cluster::PeerRecord& peer = peers_[write.key.substr(5)] = unpack<cluster::PeerRecord>(*write.value);
    booted_.try_emplace(peer.boot, stage_.world.now());
  } else if (write.key.starts_with("span/")) {
    const auto span = unpack<wire::Span>(*write.value);
    const bool leaves_hole = spans_.empty() || span.first > spans_.rbegin()->first + 1;
    if (leaves_hole && window_start(span.first - 1) + kReach > stage_.world.now())
      throw Violation("promise 3: windows are left with no span, though no outage was that long");
    spans_[span.last] = span;
    stage_.quorums[span.last] = span.quorum();
    if (!stage_.narrated) return;
    std::string seats;
    for (const wire::Seat& seat : span.seats) seats += fmt::format(" {}#{:03}", seat.peer, seat.boot % 1000);
    for (const auto& [stream, split] : span.splits)
      seats += fmt::format(", {:x} in {} shards by {}", stream, split.shards.size(), split.range_workers);
    stage_.tell("  span {} to {}:{}", Stage::since_start(span.first), Stage::since_start(span.last), seats);
  }
}

bool Oracle::has_holders(StreamId stream, WindowId window) const {
  const auto is_there = [&](const wire::Seat& seat) {
    const cluster::PeerRecord& peer = peers_.at(seat.peer);
    return peer.boot == seat.boot && peer.given_up_through < window &&
           stage_.stopped_taking[seat.peer] < booted_.at(seat.boot);
  };
  const wire::Span& span = spans_.lower_bound(window)->second;
  return std::ranges::any_of(span.parts_of(stream, window), [&](const wire::Span::Part& part) {
    return std::ranges::count_if(part.holders, is_there) >= span.quorum();
  });
}

void Oracle::observe_record(Job& job, const ledger::Write& write) {
  if (!write.value) return job.record.reset();
  const auto record = unpack<cluster::JobRecord>(*write.value);
  if (!job.record || job.record->last != record.last || job.record->first != record.first) {
    stage_.tell("  {} has windows from {}, next {}, last {}", write.key, Stage::since_start(record.first),
                Stage::since_start(record.next),
                record.last == 0 ? "none" : std::to_string(Stage::since_start(record.last)));
  }
  job.record = record;
  if (job.on_closing && record.last != 0) stage_.world.after(0, std::exchange(job.on_closing, nullptr));
}

void Oracle::observe_report(const store::Published& published) {
  Job& job = jobs_[published.job];
  const WindowId window = published.window, last = last_of(job.reports);
  if (window == last && pack(published) == pack(job.reports.at(last).published)) return;  // in place of its digest
  require(window > last && published.previous == last, published.job, window,
          "promise 2: a report was published again, or out of order");
  const Report& report =
      job.reports.try_emplace(window, published, job.seals.at(window), stage_.world.now()).first->second;
  if (stage_.narrated) stage_.tell("  {}", report.describe());
  require(report.seal.at + kClockError >= window_start(window + 1), published.job, window,
          "promise 3: a window was sealed before it had closed");
  const auto was_given_up = [&](const auto& entry) {
    return entry.second.given_up_through >= window - analysis::kHorizonWindows;
  };
  require(!report.manifest.spec.given_up || std::ranges::any_of(peers_, was_given_up), published.job, window,
          "promise 1: a window is given up, and no peer was for it");
}

bool Oracle::has_closed(const Job& job) {
  return !job.record || (job.record->is_closed() && last_of(job.reports) == job.record->sealed);
}

bool Oracle::all_closed() const {
  return std::ranges::all_of(jobs_, [](const auto& entry) { return has_closed(entry.second); });
}

bool Oracle::caught_up() const {
  return std::ranges::all_of(jobs_, [this](const auto& entry) { return caught_up(entry.first); });
}

bool Oracle::caught_up(const std::string& name) const {
  const Job& job = jobs_.at(name);
  const auto& segments = job.history.segments;
  return has_closed(job) || std::none_of(segments.lower_bound({first_slice(last_of(job.reports) + 1), {}}),
                                         segments.end(), [](const auto& each) { return each.second.acknowledged; });
}

void Oracle::check_current(const Machine& machine) const {
  const auto status = machine.status();
  if (!status || !status->current) return;
  for (const auto& [name, job] : jobs_) {
    const auto held = machine.boot()->reports.range(name);
    const auto lacking = job.reports.upper_bound(held ? held->last : 0);
    if (lacking == job.reports.end() || !status->serves(name)) continue;
    require(lacking->second.published_at >= machine.boot()->began, name, lacking->first,
            "{} answers before it has caught up", machine.address);
  }
}

void Oracle::excuse_reports(const std::vector<Machine*>& lost, const std::vector<Machine*>& survivors) {
  for (auto& [name, job] : jobs_) {
    const auto last_held = [&name = name](const Machine* machine) {
      const auto held = machine->boot()->reports.range(name);
      return held ? held->last : 0;
    };
    const WindowId on_all_lost = last_held(std::ranges::min(lost, {}, last_held));
    if (on_all_lost > last_held(std::ranges::max(survivors, {}, last_held))) job.excused_through = on_all_lost;
  }
}

bool Oracle::check_archive(const Machine& machine, bool may_be_full, store::ReportStore::Surplus retired) const try {
  bool whole = !keeping_.is_moving();
  for (const auto& [name, job] : jobs_) {
    const auto held = machine.boot()->reports.read(name, 0, job.reports.size() + 1);
    if (!serves(machine, name)) {
      whole = whole && held.empty();
      continue;
    }
    const WindowId excused_through = std::max(job.excused_through, retired[name] - 1);
    auto expected = job.reports.upper_bound(excused_through);
    const bool evicts = may_be_full && !machine.has_room_for_reports();
    if (!held.empty() && (held.front().window <= excused_through || evicts))
      expected = job.reports.find(held.front().window);
    for (const store::Published& report : held) {
      require(expected != job.reports.end() && pack(report) == pack(expected->second.published), name, report.window,
              "promise 2: {} lacks a report, or holds another than was published", machine.address);
      ++expected;
    }
    whole = whole && expected == job.reports.end();
  }
  return whole;
} catch (const Error&) {
  return false;
}

void Oracle::check_reports() const {
  const auto is_hole = [this](WindowId window) {
    const auto span = spans_.lower_bound(window);
    return span != spans_.end() && span->second.first > window;
  };
  const Limits limits{kLease, is_hole};
  for (const auto& [name, job] : jobs_) {
    check_invariants(name, job.history, job.reports, limits);
    check_replay(job.history, job.reports);
  }
}

void Oracle::check_given_up(const Machine& machine) const {
  for (const auto& [name, job] : jobs_) {
    for (const auto& [window, report] : job.reports) {
      if (!report.manifest.spec.given_up || peers_.at(machine.address).given_up_through != 0) continue;
      const StreamId stream = report.manifest.stream;
      const wire::Span& span = spans_.lower_bound(window)->second;
      for (const auto& [id, segment] : job.history.segments_of(window)) {
        if (!segment.acknowledged || report.counted.contains(id)) continue;
        const wire::Holders holders = span.holders(stream, id.first, span.shard_of(stream, id.second.worker));
        const auto held = machine.boot()->segments.list(stream, id.first).headers;
        require(std::ranges::count(holders, machine.address, &wire::Seat::peer) == 0 ||
                    std::ranges::count(held, id.second, &segment::Header::key) == 0,
                name, window, "promise 1: worker {}'s slice {} is given up, and {} has it", id.second.worker,
                id.first % kSlicesPerWindow, machine.address);
      }
    }
  }
}

void Oracle::check_grace() const {
  for (const auto& [name, job] : jobs_) {
    for (const auto& [id, segment] : job.history.segments) {
      const WindowId window = window_of(id.first);
      if (segment.refused == kNever || segment.refused > window_start(window) + kReach) continue;
      const auto report = job.reports.find(window);
      std::set<std::pair<SliceId, WorkerId>> run_by_others;
      for (const auto& [other_id, other] : job.history.segments_of(window)) {
        if (other.life->process != segment.life->process) run_by_others.emplace(other_id.first, other_id.second.worker);
      }
      const History::Process& process = *segment.life->process;
      const auto was_dismissed = [&, &key = id.second, at = segment.refused](const History::Vouch& vouch) {
        return vouch.covers(key.worker) && vouch.is_dismissed() && vouch.until < at;
      };
      const bool not_awaited = process.launch.is_elastic()
                                   ? std::ranges::any_of(job.history.vouches, was_dismissed)
                                   : run_by_others.size() == std::size_t{process.launch.workers} * kSlicesPerWindow;
      require(not_awaited || (report != job.reports.end() && report->second.counted.contains(id)), name, window,
              "promise 3: worker {}'s slice {} was refused within the grace", id.second.worker,
              id.first % kSlicesPerWindow);
    }
  }
}

}  // namespace holdup::sim
