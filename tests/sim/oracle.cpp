#include "sim/oracle.hpp"

#include <algorithm>

#include "sim/require.hpp"
#include "traces/analyzer.hpp"

namespace holdup::sim {
namespace {

constexpr Nanos kClockError = 50 * kMillisecond;  // between peers

}  // namespace

Oracle::Oracle(Stage& stage) : stage_(stage) {
  stage.ledger.observer = [this](const std::vector<ledger::Write>& writes) {
    for (const ledger::Write& write : writes) observe(write);
  };
  stage.fabric.observer = [this](const wire::Frame& request) {
    if (request.type == wire::Put::kType) observe_put(request);
  };
}

void Oracle::observe_put(const wire::Frame& request) {
  const StreamId stream = unpack<wire::Put>(request.head).stream;
  for (auto& [name, job] : jobs_) {
    if (job.sealed_at.empty() || !job.began_with.contains(stream)) continue;
    const WindowId sealed = job.sealed_at.rbegin()->first;
    for (const Blob& blob : request.blobs) {
      const segment::Header header = segment::peek(blob.view());
      if (header.events > 0 && window_of(header.slice) <= sealed)
        job.overdue[sealed + 1].emplace(header.slice, header.key);
    }
  }
}

void Oracle::observe(const ledger::Write& write) {
  if (!write.value) return;
  if (write.key.starts_with("job/")) {
    const auto job = unpack<cluster::JobRecord>(*write.value);
    if (job.sealed != 0) jobs_[write.key.substr(4)].sealed_at.try_emplace(job.sealed, stage_.world.now());
    jobs_[write.key.substr(4)].began_with.try_emplace(job.stream, job.first);
    // A launch that takes the job over is listed from its first window on, as its sources need not all have spoken.
    if (job.successor != 0 && job.sealed >= job.successor) jobs_[write.key.substr(4)].claimed.insert(job.sealed);
    if (World::Callback& callback = jobs_[write.key.substr(4)].on_closing;
        callback && job.phase == cluster::Phase::closing)
      stage_.world.after(0, std::exchange(callback, nullptr));
    stage_.tell("  {} generation {} {}, next {}", write.key, job.generation,
                std::array{"open", "closing", "closed"}.at(static_cast<std::size_t>(job.phase)),
                Stage::since_start(job.next));
  } else if (write.key.starts_with("manifest/")) {
    const auto manifest = unpack<cluster::Manifest>(*write.value);
    jobs_[manifest.spec.job].as_sealed.try_emplace(manifest.spec.window, manifest);
  } else if (write.key.starts_with("rivals/")) {
    observe_rivals(write.key.substr(7), unpack<cluster::Rivals>(*write.value));
  } else if (write.key.starts_with("peer/")) {
    peers_changed_ |= !enrolled_.insert(write.key).second;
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
  require(!complete || stage_.world.now() + kClockError >= window_start(published.window + 1), published.job,
          published.window, "promise 3: a report is complete before its window has closed");
  reports[published.window] = {published, unpack<cluster::Manifest>(published.manifest), stage_.world.now(), complete};
  if (!stage_.narrated) return;
  const cluster::Manifest& manifest = reports[published.window].manifest;
  std::string lives;
  for (const segment::Key& key : manifest.keys) lives += fmt::format(" {}#{:x}", key.worker, key.incarnation);
  stage_.tell("  {} report {} has{}, lacks {}, missed [{}]", published.job, Stage::since_start(published.window), lives,
              simdjson::minify(parse(published)["missing"]), fmt::join(manifest.spec.missed, ","));
}

void Oracle::observe_rivals(const std::string& name, const cluster::Rivals& rivals) {
  for (const cluster::Rival& rival : rivals.list) {
    stage_.tell("  rivals/{} '{}' of {}: workers {} in {} to {}", name, rival.launch.run, rival.launch.workers,
                fmt::join(rival.workers.list(), ","), Stage::since_start(rival.first), Stage::since_start(rival.last));
  }
  if (jobs_[name].first_rival) return;
  const auto record = unpack<cluster::JobRecord>(*stage_.ledger.contents().at(cluster::keys::job(name)).value);
  cluster::Rival& rival = jobs_[name].first_rival.emplace(rivals.list.front());
  rival.first = std::max(rival.first, record.next);
  if (rival.launch == record.launch()) rival.workers = {};
}

void Oracle::recorded(const std::string& job, const segment::Header& header) {
  jobs_[job].recorded[{header.slice, header.key}] = header;
}

void Oracle::opened(const std::string& job, segment::Key key, SliceId slice) {
  stage_.tell("  {} opens {}#{:x}", job, key.worker, key.incarnation);
  jobs_[job].opened[key] = slice;
}

void Oracle::introduced(const std::string& job, SliceId from, SliceId to) {
  for (WindowId window = window_of(from); window <= window_of(to); ++window) jobs_[job].claimed.insert(window);
}

void Oracle::rejoined(const std::string& job, StreamId stream, Nanos asked_at) {
  Nanos& earliest = jobs_[job].rejoined.try_emplace(stream, asked_at).first->second;
  earliest = std::min(earliest, asked_at);
}

void Oracle::sent(const std::string& job, const Blob& segment) {
  const segment::Header header = segment::peek(segment.view());
  jobs_[job].sent[{header.slice, header.key}] = segment;
}

void Oracle::acknowledged(const std::string& job, const segment::Header& header) {
  jobs_[job].acknowledged.emplace(header.slice, header.key);
}

void Oracle::refused(const std::string& job, const segment::Header& header, bool in_time) {
  if (header.events > 0) jobs_[job].refused[{header.slice, header.key}] = {stage_.world.now(), in_time};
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

bool Oracle::check_archive(const Machine& machine, bool may_be_full) const try {
  bool whole = true;
  for (const auto& [name, job] : jobs_) {
    const auto held = machine.boot()->reports.read(name, 0, job.reports.size() + 1);
    auto expected = job.reports.upper_bound(job.excused_through);
    const bool evicts = may_be_full && !machine.has_room_for_reports();
    if (!held.empty() && (held.front().window <= job.excused_through || evicts))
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

bool Oracle::includes(const Report& report, const SegmentId& id) {
  return std::ranges::any_of(report.manifest.slice(id.first).keys,
                             [&](const segment::Key& each) { return each == id.second; });
}

void Oracle::check_acknowledged(const std::string& name, const Job& job) {
  for (const auto& [slice, key] : job.acknowledged) {
    const auto report = job.reports.find(window_of(slice));
    require(report != job.reports.end(), name, window_of(slice), "promise 1: acknowledged events have no report");
    const bool included = includes(report->second, {slice, key});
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

bool Oracle::is_heard_in(const Report& report, const segment::Key& life) {
  return std::ranges::any_of(report.manifest.keys, [&](const segment::Key& key) {
    return segment::same_process(key.incarnation, life.incarnation);
  });
}

bool Oracle::has_ended(const Job& job, const SegmentId& id) {
  return std::any_of(job.recorded.begin(), job.recorded.lower_bound(id),
                     [&](const auto& each) { return each.first.second == id.second && each.second.final; });
}

bool Oracle::may_go_on(const Job& job, WindowId window) {
  const cluster::Manifest& manifest = job.reports.at(window).manifest;
  const auto asked = job.rejoined.find(manifest.stream);
  return job.reports.at(manifest.previous).manifest.stream == manifest.stream ||
         (asked != job.rejoined.end() && asked->second <= job.sealed_at.at(window));
}

bool Oracle::lacks_events(const Job& job, SliceId id, const std::vector<Blob>& slice, WorkerId worker, Life& life) {
  bool introduced = false, repeats_end = false, real = false, continuing = false, dropped = false;
  for (const Blob& blob : slice) {
    const segment::Header header = segment::peek(blob.view());
    if (header.key.worker != worker) continue;
    const auto recorded = job.recorded.find({header.slice, header.key});
    if (recorded == job.recorded.end()) {
      if (header.final && !has_ended(job, {header.slice, header.key})) throw Violation("promise 3: an end was made up");
      (header.final ? repeats_end : introduced) = true;
      continue;
    }
    real = true;
    const auto is_retry = [&](const Blob& other) {
      const segment::Header later = segment::peek(other.view());
      return later.events > 0 && later.key == segment::Key{worker, segment::later_life(header.key.incarnation, 1)};
    };
    continuing = continuing || !(header.final || std::ranges::any_of(slice, is_retry));
    dropped = dropped || recorded->second.checksum != header.checksum;
  }
  if (!real && repeats_end) life = Life::ended;
  if (!real && life == Life::presumed && !introduced) {
    return std::any_of(job.recorded.lower_bound({id, {worker, 0}}), job.recorded.lower_bound({id, {worker + 1, 0}}),
                       [&](const auto& lost) { return is_heard_in(job.reports.at(window_of(id)), lost.first.second); });
  }
  if (!real) return life == Life::alive || (life == Life::unborn && !introduced);
  life = continuing ? Life::alive : Life::ended;
  return dropped;
}

bool Oracle::ran_since(const Job& job, Incarnation process, WindowId window) {
  return std::any_of(job.recorded.lower_bound({first_slice(window), {}}), job.recorded.end(),
                     [&](const auto& each) { return segment::same_process(each.first.second.incarnation, process); });
}

void Oracle::check_contents(const Job& job) {
  std::map<std::pair<std::uint32_t, WorkerId>, Life> lives;  // with the generation
  std::map<Incarnation, std::uint32_t> generation_of;        // that last counted each process
  std::uint32_t generation = 0;
  for (const auto& [window, report] : job.reports) {
    const analysis::SealedWindow input = input_of(job, report.manifest);
    // A launch that goes on in another generation keeps its ends. A new launch has none.
    const std::uint32_t before = std::exchange(generation, input.spec.generation);
    const bool begins = before != generation;
    for (WorkerId worker = 0; begins && before != 0 && worker < input.spec.workers; ++worker) {
      Life latest = Life::unborn;
      for (const auto& [whose, life] : lives) {
        if (whose.second == worker && life != Life::unborn) latest = life;
      }
      if (latest != Life::unborn && latest != Life::alive && may_go_on(job, window))
        lives[{generation, worker}] = Life::presumed;
    }
    for (const auto& [process, earlier] : generation_of) {
      for (WorkerId worker = 0; begins && worker < input.spec.workers; ++worker) {
        if (lives[{earlier, worker}] == Life::ended && ran_since(job, process, window)) {
          lives[{generation, worker}] = Life::ended;
        }
      }
    }
    for (const segment::Key& key : report.manifest.keys)
      generation_of[segment::process_of(key.incarnation)] = generation;
    const std::set<std::uint64_t> listed = listed_in(report);
    const simdjson::dom::element json = parse(report.published);
    require(!report.complete || listed.empty(), input.spec.job, window,
            "promise 3: a partial report says that it is complete");

    for (WorkerId worker = 0; worker < input.spec.workers; ++worker) {
      std::uint64_t events = 0;
      Life as_sealed = lives[{input.spec.generation, worker}];
      for (SliceId id = first_slice(window); const std::vector<Blob>& slice : input.slices) {
        const bool lacking = lacks_events(job, id++, slice, worker, lives[{input.spec.generation, worker}]);
        require(!lacking || listed.contains(worker), input.spec.job, window,
                "promise 3: worker {} is missing and not listed", worker);
        for (const Blob& blob : slice) {
          if (const auto header = segment::peek(blob.view()); header.key.worker == worker) events += header.events;
        }
      }
      // An end that was sealed is still an end when its segment has been given up.
      if (input.spec.given_up) {
        const analysis::SealedWindow sealed = input_of(job, job.as_sealed.at(window));
        for (SliceId id = first_slice(window); const std::vector<Blob>& slice : sealed.slices)
          lacks_events(job, id++, slice, worker, as_sealed);
        if (as_sealed == Life::ended) lives[{input.spec.generation, worker}] = Life::ended;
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
