#include "sim/oracle.hpp"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>

#include "cluster/records.hpp"
#include "traces/analyzer.hpp"

namespace holdup::sim {
namespace {

template <class... Arguments>
void require(bool condition, const std::string& job, WindowId window, fmt::format_string<Arguments...> format,
             Arguments&&... arguments) {
  if (condition) return;
  throw Violation(fmt::format("{} ({} window {})", fmt::format(format, std::forward<Arguments>(arguments)...), job,
                              Stage::since_start(window)));
}

// Valid until the next call.
simdjson::dom::element parse(const store::Published& published) {
  static simdjson::dom::parser parser;
  return parser.parse(published.report());
}

}  // namespace

Oracle::Oracle(Stage& stage) : stage_(stage) {
  stage.ledger.observer = [this](const std::vector<ledger::Write>& writes) {
    for (const ledger::Write& write : writes) observe(write);
  };
}

void Oracle::observe(const ledger::Write& write) {
  if (!write.value) return;
  if (stage_.narrated && write.key.starts_with("job/")) {
    const auto job = unpack<cluster::JobRecord>(*write.value);
    stage_.tell("  {} generation {} {}, next {}", write.key, job.generation,
                std::array{"open", "closing", "closed"}.at(static_cast<std::size_t>(job.phase)),
                Stage::since_start(job.next));
  } else if (stage_.narrated && write.key.starts_with("rivals/")) {
    for (const cluster::Rival& rival : unpack<cluster::Rivals>(*write.value).list) {
      stage_.tell("  {} '{}' of {}: workers {} in {} to {}", write.key, rival.launch.run, rival.launch.workers,
                  fmt::join(rival.workers.list(), ","), Stage::since_start(rival.first),
                  Stage::since_start(rival.last));
    }
  } else if (stage_.narrated && write.key.starts_with("span/")) {
    const auto span = unpack<wire::Span>(*write.value);
    std::string seats;
    for (const wire::Seat& seat : span.seats) seats += fmt::format(" {}#{:03}", seat.peer, seat.boot % 1000);
    stage_.tell("  span {} to {}:{}", Stage::since_start(span.first), Stage::since_start(span.last), seats);
  }
  if (!write.key.starts_with("report/")) return;

  const auto published = unpack<store::Published>(*write.value);
  Reports& reports = jobs_[published.job].reports;
  const WindowId last = reports.empty() ? 0 : reports.rbegin()->first;
  require(published.window > last && published.previous == last, published.job, published.window,
          "promise 2: a report was published again, or out of order");
  const bool complete = parse(published)["complete"];
  reports[published.window] = {published, unpack<cluster::Manifest>(published.manifest), stage_.world.now(), complete};
  stage_.tell("  {} report {}{}", published.job, Stage::since_start(published.window), complete ? "" : ", partial");
}

void Oracle::recorded(const std::string& job, const segment::Header& header) {
  jobs_[job].recorded[{header.slice, header.key}] = header.checksum;
}

void Oracle::sent(const std::string& job, const Blob& segment) {
  const segment::Header header = segment::peek(segment.view());
  jobs_[job].sent[{header.slice, header.key}] = segment;
}

void Oracle::acknowledged(const std::string& job, const segment::Header& header) {
  jobs_[job].acknowledged.emplace(header.slice, header.key);
}

void Oracle::refused(const std::string& job, const segment::Header& header) {
  if (header.events > 0) jobs_[job].refused.emplace(header.slice, header.key);
}

bool Oracle::caught_up() const {
  return std::ranges::all_of(jobs_, [&](const auto& entry) {
    const auto found = stage_.ledger.contents().find(cluster::keys::job(entry.first));
    if (found == stage_.ledger.contents().end()) return true;
    const auto record = unpack<cluster::JobRecord>(*found->second.value);
    const Job& job = entry.second;
    const WindowId head = job.reports.empty() ? 0 : job.reports.rbegin()->first;
    if (record.phase == cluster::Phase::closed) return head == record.sealed;
    return job.acknowledged.empty() || window_of(job.acknowledged.rbegin()->first) <= head;
  });
}

void Oracle::check_current(const Machine& machine) const {
  const auto status = machine.status();
  if (!status || !status->current) return;
  for (const auto& [name, job] : jobs_) {
    const auto held = machine.boot()->reports.range(name);
    const auto lacking = job.reports.upper_bound(held ? held->last : 0);
    if (lacking == job.reports.end()) continue;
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

bool Oracle::check_archive(const Machine& machine) const try {
  bool whole = true;
  for (const auto& [name, job] : jobs_) {
    const auto held = machine.boot()->reports.read(name, 0, job.reports.size() + 1);
    auto expected = job.reports.upper_bound(job.excused_through);
    if (!held.empty() && held.front().window <= job.excused_through) expected = job.reports.find(held.front().window);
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
  for (const auto& [name, job] : jobs_) {
    check_acknowledged(name, job);
    check_contents(job);
    check_replay(job);
  }
}

std::set<std::uint64_t> Oracle::listed_in(const Report& report) {
  std::set<std::uint64_t> listed;
  for (const simdjson::dom::element entry : parse(report.published)["missing"]) listed.insert(entry["worker"]);
  return listed;
}

void Oracle::check_refused() const {
  for (const auto& [name, job] : jobs_) {
    for (const auto& [slice, key] : job.refused) {
      const auto report = job.reports.find(window_of(slice));
      if (report == job.reports.end()) continue;
      const auto keys = report->second.manifest.slice(slice).keys;
      const bool included = std::ranges::any_of(keys, [&key = key](const segment::Key& each) { return each == key; });
      require(included || listed_in(report->second).contains(key.worker), name, window_of(slice),
              "promise 3: worker {}'s slice {} was refused, and it is not listed", key.worker,
              slice % kSlicesPerWindow);
    }
  }
}

void Oracle::check_apart(const std::string& name) const {
  for (const auto& [window, report] : jobs_.at(name).reports) {
    std::map<WorkerId, int> doubled_slices;  // one may end and the next begin within a slice
    const analysis::SealedWindow input = input_of(jobs_.at(name), report.manifest);
    for (const std::vector<Blob>& slice : input.slices) {
      std::set<WorkerId> active;
      for (const Blob& blob : slice) {
        const segment::Header header = segment::peek(blob.view());
        if (header.events > 0 && !active.insert(header.key.worker).second) ++doubled_slices[header.key.worker];
      }
    }
    const bool summed = std::ranges::any_of(doubled_slices, [](const auto& worker) { return worker.second > 2; });
    require(!summed || !report.complete, name, window, "a complete report sums two launches");
  }
}

void Oracle::check_acknowledged(const std::string& name, const Job& job) {
  for (const auto& [slice, key] : job.acknowledged) {
    const auto report = job.reports.find(window_of(slice));
    require(report != job.reports.end(), name, window_of(slice), "promise 1: acknowledged events have no report");
    const auto keys = report->second.manifest.slice(slice).keys;
    const bool included = std::ranges::any_of(keys, [&key = key](const segment::Key& each) { return each == key; });
    require(included || (report->second.manifest.spec.given_up && !report->second.complete), name, window_of(slice),
            "promise 1: the report lacks worker {}'s acknowledged slice {}", key.worker, slice % kSlicesPerWindow);
  }
}

analysis::SealedWindow Oracle::input_of(const Job& job, const cluster::Manifest& manifest) {
  analysis::SealedWindow window{manifest.spec};
  for (int i = 0; i < kSlicesPerWindow; ++i) {
    const SliceId slice = first_slice(manifest.spec.window) + i;
    for (const segment::Key& key : manifest.slice(slice).keys) {
      const auto found = job.sent.find({slice, key});
      require(found != job.sent.end(), manifest.spec.job, manifest.spec.window, "a segment was never sent");
      window.slices[i].push_back(found->second);
    }
  }
  return window;
}

bool Oracle::lacks_events(const Job& job, const std::vector<Blob>& slice, WorkerId worker, Life& life) {
  bool introduced = false, real = false, continuing = false, dropped = false;
  for (const Blob& blob : slice) {
    const segment::Header header = segment::peek(blob.view());
    if (header.key.worker != worker) continue;
    const auto recorded = job.recorded.find({header.slice, header.key});
    if (recorded == job.recorded.end()) {
      introduced = true;
      continue;
    }
    real = true;
    continuing = continuing || !header.final;
    dropped = dropped || recorded->second != header.checksum;
  }
  if (!real) return life == Life::alive || (life == Life::unborn && !introduced);
  life = continuing ? Life::alive : Life::ended;
  return dropped;
}

void Oracle::check_contents(const Job& job) {
  std::map<std::pair<std::uint32_t, WorkerId>, Life> lives;  // with the generation
  for (const auto& [window, report] : job.reports) {
    const analysis::SealedWindow input = input_of(job, report.manifest);
    const std::set<std::uint64_t> listed = listed_in(report);
    const simdjson::dom::element json = parse(report.published);
    require(!report.complete || listed.empty(), input.spec.job, window,
            "promise 3: a partial report says that it is complete");

    for (WorkerId worker = 0; worker < input.spec.workers; ++worker) {
      std::uint64_t events = 0;
      for (const std::vector<Blob>& slice : input.slices) {
        const bool lacking = lacks_events(job, slice, worker, lives[{input.spec.generation, worker}]);
        require(!lacking || listed.contains(worker), input.spec.job, window,
                "promise 3: worker {} is missing and not listed", worker);
        for (const Blob& blob : slice) {
          if (const auto header = segment::peek(blob.view()); header.key.worker == worker) events += header.events;
        }
      }
      const std::uint64_t counted = json["workers"].at(worker)["events"];
      require(counted == events, input.spec.job, window, "promise 1: worker {} has {} events, not {}", worker, counted,
              events);
    }
  }
}

void Oracle::check_replay(const Job& job) {
  static traces::Pool pool(1);
  auto next = job.reports.begin();
  traces::Analyzer analyzer(pool, [&](const std::string& report) {
    const store::Published& published = (next++)->second.published;
    require(report == published.report(), published.job, published.window, "promise 2: a replay gives another report");
  });
  for (const auto& [window, report] : job.reports) analyzer.add(input_of(job, report.manifest));
  analyzer.flush();
}

}  // namespace holdup::sim
