// The oracle's checks of who is listed, against the lives that sources recorded.
#include <algorithm>

#include "segment/incarnation.hpp"
#include "sim/require.hpp"

namespace holdup::sim {
namespace {

// For a source to tell the cluster of a refusal, and then for the window that takes the news to be sealed.
constexpr Nanos kTimeToTell = kSecond;
constexpr Nanos kLatest = 11 * kSecond;  // that a source hands a window's segments over
constexpr Nanos kReach = 295 * kSecond;

bool tells_of_missed(const Oracle::Report& report, WorkerId worker) {
  simdjson::dom::array missed;
  if (parse(report.published)["missed"].get(missed) != simdjson::SUCCESS) return false;
  return std::any_of(missed.begin(), missed.end(),
                     [&](simdjson::dom::element each) { return std::uint64_t{each} == worker; });
}

}  // namespace

void Oracle::check_lives() const {
  for (const auto& [name, job] : jobs_) {
    std::map<WorkerId, std::set<Incarnation>> latest;  // that were counted in one slice
    WindowId last = 0;
    for (const auto& [window, report] : job.reports) {
      if (std::exchange(last, window) != window - 1) latest.clear();
      std::erase_if(latest,
                    [&report = report](const auto& life) { return life.first >= report.manifest.spec.workers; });
      const std::set<std::uint64_t> listed = listed_in(report);
      for (SliceId slice = first_slice(window); slice < first_slice(window + 1); ++slice) {
        std::map<WorkerId, std::set<Incarnation>> counted;
        std::vector<segment::Key> lacking;
        for (auto each = job.recorded.lower_bound({slice, {}});
             each != job.recorded.end() && each->first.first == slice; ++each) {
          const segment::Key& key = each->first.second;
          includes(report, each->first) ? void(counted[key.worker].insert(key.incarnation)) : lacking.push_back(key);
        }
        for (const auto& [worker, incarnations] : counted) latest[worker] = incarnations;
        // All that is counted of a successor may be its repeated end.
        for (const segment::Key& key : report.manifest.slice(slice).keys) {
          const auto earlier = [&](Incarnation life) { return job.opened.at({key.worker, life}) < job.opened.at(key); };
          if (!counted.contains(key.worker) && has_ended(job, {slice, key})) std::erase_if(latest[key.worker], earlier);
        }
        for (const segment::Key& key : lacking) {
          require(!latest[key.worker].contains(key.incarnation) || listed.contains(key.worker), name, window,
                  "promise 3: worker {} was known to run, lacks slice {}, and is not listed", key.worker,
                  slice % kSlicesPerWindow);
        }
      }
    }
  }
}

void Oracle::check_missed(Nanos well_since) const {
  for (const auto& [name, job] : jobs_) {
    for (const auto& [id, header] : job.recorded) {
      const auto refusal = job.refused.find(id);
      const WindowId window = window_of(id.first);
      const WorkerId worker = id.second.worker;
      const auto report = job.reports.find(window);
      if (report == job.reports.end() ? refusal == job.refused.end()
                                      : includes(report->second, id) || listed_in(report->second).contains(worker)) {
        continue;
      }
      const Nanos lost_at = refusal != job.refused.end() ? refusal->second.at : window_start(window) + kLatest;
      const WindowId told_by = window_at(std::max(lost_at, well_since) + kTimeToTell) + 1;
      const auto due = job.reports.lower_bound(told_by);
      if (due == job.reports.end() || !ran_since(job, id.second.incarnation, told_by)) continue;
      const auto tells = [&](const auto& later) { return tells_of_missed(later.second, worker); };
      require(std::any_of(job.reports.upper_bound(window), std::next(due), tells), name, window,
              "promise 3: no report tells that worker {}'s events were missed", worker);
    }
  }
}

void Oracle::check_grace() const {
  for (const auto& [name, job] : jobs_) {
    for (const auto& [id, refusal] : job.refused) {
      const WindowId window = window_of(id.first);
      const auto before = job.reports.find(window - 1);
      const bool listed = before != job.reports.end() && listed_in(before->second).contains(id.second.worker);
      const auto report = job.reports.find(window);
      // Its own segment may be counted unacknowledged, or a process that was heard sooner may have spoken for the
      // worker or begun the generation.
      const bool spoken_for =
          report != job.reports.end() &&
          std::ranges::count(report->second.manifest.slice(id.first).keys, id.second.worker, &segment::Key::worker) > 0;
      const auto later = job.sealed_at.upper_bound(window);
      const bool passed_over =
          report == job.reports.end() && later != job.sealed_at.end() && later->second <= refusal.at;
      // Or that seal was under way, behind its fence, when this window was added.
      const auto first = report == job.reports.end()
                             ? job.sealed_at.end()
                             : job.sealed_at.find(job.began_with.at(report->second.manifest.stream));
      const bool overtook = first != job.sealed_at.end() && first->first > window &&
                            first->second <= refusal.at + kTimeToTell &&
                            listed_in(report->second).contains(id.second.worker);
      require(listed || spoken_for || passed_over || overtook || refusal.at > window_start(window) + kReach, name,
              window, "promise 3: worker {}'s slice {} was refused within the grace", id.second.worker,
              id.first % kSlicesPerWindow);
    }
  }
}

void Oracle::check_strangers() const {
  for (const auto& [name, job] : jobs_) {
    for (const auto& [id, refusal] : job.refused) {
      const auto& [slice, key] = id;
      const auto before = job.reports.find(window_of(slice) - 1);
      if (before == job.reports.end()) continue;
      // Where other lives begin or end, the news may be of one that they have replaced.
      const cluster::Manifest& settled = before->second.manifest;
      for (auto later = std::next(before); later != job.reports.end(); ++later) {
        const auto& [window, report] = *later;
        if (report.manifest.stream != settled.stream ||
            !std::ranges::equal(report.manifest.keys, settled.keys, std::equal_to<segment::Key>())) {
          break;
        }
        const Nanos sealed_at = job.sealed_at.at(window);
        const SegmentId last{first_slice(window + 1) - 1, key};
        if (sealed_at < refusal.at) continue;
        if (sealed_at < refusal.at + kTimeToTell || !job.recorded.contains({slice_at(sealed_at), key})) break;
        require(includes(report, last) || listed_in(report).contains(key.worker), name, window,
                "promise 3: worker {} had been heard of, and is neither counted nor listed", key.worker);
        break;
      }
    }
  }
}

void Oracle::check_first_rivals() const {
  for (const auto& [name, job] : jobs_) {
    const auto report = job.first_rival ? job.reports.find(job.first_rival->first) : job.reports.end();
    if (report == job.reports.end() || report->first > job.first_rival->last) continue;
    for (const WorkerId worker : job.first_rival->workers.list()) {
      const bool let_in = report->second.manifest.spec.workers == job.first_rival->launch.workers;
      require(let_in || listed_in(report->second).contains(worker), name, report->first,
              "promise 3: worker {}'s launch was on record, and it is not listed", worker);
    }
  }
}

void Oracle::check_causes() const {
  for (const auto& [name, job] : jobs_) {
    for (const auto& [window, report] : job.reports) {
      std::map<WorkerId, bool> listed;  // and whether as refused
      for (const simdjson::dom::element entry : parse(report.published)["missing"]) {
        listed[std::uint64_t{entry["worker"]}] = std::string_view(entry["reason"]) == "refused";
      }
      for (const auto& [worker, as_refused] : listed) {
        require(as_refused ? was_contested(job, window, worker) : !is_accounted_for(job, window, worker), name, window,
                "promise 3: worker {} is listed as {} for no cause", worker, as_refused ? "refused" : "lacking");
      }
    }
  }
}

bool Oracle::is_counted_whole(const Job& job, const SegmentId& id) {
  const auto report = job.reports.find(window_of(id.first));
  return report != job.reports.end() && includes(report->second, id) &&
         segment::peek(job.sent.at(id).view()).checksum == job.recorded.at(id).checksum;
}

bool Oracle::is_accounted_for(const Job& job, WindowId window, WorkerId worker) const {
  std::set<Incarnation> unended;
  for (const auto& [key, slice] : job.opened) {
    if (key.worker == worker && window_of(slice) <= window) unended.insert(key.incarnation);
  }
  const auto given_up = [&](const SegmentId& id) {
    return id.second.worker == worker && window_of(id.first) == window && !includes(job.reports.at(window), id);
  };
  if (unended.empty() || std::ranges::any_of(job.acknowledged, given_up)) return false;
  for (const auto& [id, header] : job.recorded) {
    if (window_of(id.first) > window) break;
    if (header.key.worker != worker) continue;
    const bool whole = is_counted_whole(job, id);
    if (!whole && window_of(id.first) == window) return false;
    if (whole && header.final) unended.erase(header.key.incarnation);
  }
  if (unended.empty()) return has_one_process(job) && !(peers_changed_ && is_introduced_in_part(job, window, worker));
  return unended.size() == 1 && job.recorded.contains({first_slice(window), {worker, *unended.begin()}}) &&
         job.recorded.contains({first_slice(window + 1) - 1, {worker, *unended.begin()}});
}

// Peers that have had some of a life's introductions, and have restarted, cannot know that the rest were empty too.
bool Oracle::is_introduced_in_part(const Job& job, WindowId window, WorkerId worker) {
  const auto is_introduced = [&](const auto& sent) {
    const auto& [slice, key] = sent.first;
    const auto opened = job.opened.find(key);
    return key.worker == worker && window_of(slice) <= window && opened != job.opened.end() &&
           window_of(opened->second) > window;
  };
  bool whole = true;
  for (SliceId slice = first_slice(window); slice < first_slice(window + 1); ++slice) {
    whole &= std::ranges::count(job.reports.at(window).manifest.slice(slice).keys, worker, &segment::Key::worker) > 0;
  }
  return !whole && std::ranges::any_of(job.sent, is_introduced);
}

// A job that has only ever had one process is the same launch in each of its generations.
bool Oracle::has_one_process(const Job& job) {
  const auto is_first = [&](const auto& life) {
    return segment::same_process(life.first.incarnation, job.opened.begin()->first.incarnation);
  };
  return std::ranges::all_of(job.opened, is_first);
}

bool Oracle::was_contested(const Job& job, WindowId window, WorkerId worker) {
  std::map<std::pair<SliceId, WorkerId>, int> lives;
  for (auto each = job.recorded.lower_bound({first_slice(window) - 1, {}});
       each != job.recorded.end() && window_of(each->first.first) <= window; ++each) {
    if (!is_counted_whole(job, each->first) || ++lives[{each->first.first, each->first.second.worker}] > 1) return true;
  }
  // A process that was heard of too late is taken to run on, until news of its end has come too.
  const auto still_late = [&](const auto& refused) {
    const auto& [id, refusal] = refused;
    const auto ends = [&id = id](const auto& each) { return each.first.second == id.second && each.second.final; };
    const auto end = std::ranges::find_if(job.recorded, ends);
    const auto told = end == job.recorded.end() ? job.refused.end() : job.refused.find(end->first);
    return window_of(id.first) < window && refusal.at <= job.sealed_at.at(window) && told != job.refused.end() &&
           told->second.at + kTimeToTell > job.sealed_at.at(window);
  };
  // So is one that died with a segment on its way, in the window that takes that news.
  const auto died_unheard = [&](const SegmentId& id) {
    return id.second.worker == worker && !has_one_process(job) &&
           !has_ended(job, {std::numeric_limits<SliceId>::max(), id.second}) &&
           !ran_since(job, id.second.incarnation, window) && !is_counted_whole(job, id);
  };
  return job.claimed.contains(window) || std::ranges::any_of(job.refused, still_late) ||
         (job.overdue.contains(window) && std::ranges::any_of(job.overdue.at(window), died_unheard));
}

void Oracle::check_refused() const {
  for (const auto& [name, job] : jobs_) {
    for (const auto& [id, refusal] : job.refused) {
      const auto& [slice, key] = id;
      const auto report = job.reports.find(window_of(slice));
      if (!refusal.in_time || report == job.reports.end()) continue;
      require(includes(report->second, {slice, key}) || listed_in(report->second).contains(key.worker), name,
              window_of(slice), "promise 3: worker {}'s slice {} was refused, and it is not listed", key.worker,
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

}  // namespace holdup::sim
