#include "assembler/rivals.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace holdup::assembler {
namespace {

using cluster::Rival;

constexpr std::size_t kMaxRivals = 32, kMaxSources = 256, kMaxRanges = 8;
// A launch that has had no events for this long has gone.
constexpr WindowId kRivalLapseWindows = 2;

bool prevails(const Rival& rival, const cluster::JobRecord& job, std::size_t sending, bool quiet) {
  // A run that has given way to a later one comes back only in place of nothing, and only if it is more than a remnant.
  if (rival.launch.run != job.run && (rival.earlier || !rival.launch.run.empty())) {
    return (sending == 0 || (quiet && !rival.earlier)) && has_majority(rival);
  }
  return rival.counted ? rival.workers.count() > sending : 2 * sending <= job.workers - job.left.count();
}

void merge(Rival& known, const Rival& news) {
  known.earlier |= news.earlier;
  known.counted &= news.counted;
  known.first = std::min(known.first, news.first);
  known.last = std::max(known.last, news.last);
  known.asked = std::max(known.asked, news.asked);
  known.workers |= news.workers;
  known.ended |= news.ended;
  if (news.missed_by > known.missed_by + 1) known.missed = {};
  known.missed |= news.missed;
  known.missed_by = std::max(known.missed_by, news.missed_by);
  known.spoken_for |= news.spoken_for;
  if (news.closing != 0 && std::exchange(known.closing, news.closing) != news.closing) known.asked_then = {};
  auto& ranges = known.asked_then;
  for (const auto& [range, workers] : news.asked_then) ranges[range] |= workers;
  while (ranges.size() > kMaxRanges) {
    const auto one = ranges.extract(ranges.begin()), other = ranges.extract(ranges.begin());
    (ranges[{one.key().first, std::max(one.key().second, other.key().second)}] |= one.mapped()) |= other.mapped();
  }
  for (const auto& [source, window] : news.idle_before) {
    known.idle_before[source] = std::max(known.idle_before[source], window);
  }
  if (known.idle_before.size() > kMaxSources) known.idle_before = {{0, 0}};
  for (const auto& [process, range] : news.processes) {
    auto& [first, last] = known.processes.try_emplace(process, range).first->second;
    first = std::min(first, range.first);
    last = std::max(last, range.second);
  }
  if (known.processes.size() > kMaxSources) known.processes = {{0, {known.first, known.last}}};
}

// Of its processes that asked for the window and have no segments there, the first window that any asked for.
std::optional<WindowId> outside_since(const Rival& rival, const cluster::Manifest& manifest) {
  const WindowId window = manifest.spec.window;
  std::set<Incarnation> heard;
  for (const segment::Key& key : manifest.keys) heard.insert(segment::process_of(key.incarnation));
  std::optional<WindowId> since;
  for (const auto& [process, asked] : rival.processes) {
    if (asked.first <= window && window <= asked.second && !heard.contains(process))
      since = std::min(since.value_or(window), asked.first);
  }
  return since;
}

bool got_in(const Rival& rival, const cluster::Manifest& manifest) {
  return !rival.processes.empty() && !outside_since(rival, manifest);
}

// The workers that such a process may have run. One that began later may have replaced it, and have said for them that
// they had not begun.
cluster::BitSet left_outside(const Rival& rival, const cluster::Manifest& manifest) {
  const std::optional<WindowId> since = outside_since(rival, manifest);
  if (!since || rival.processes.contains(0)) return {};
  const WindowId no_replacement = std::max(*since, manifest.spec.window - 1);
  cluster::BitSet workers = rival.workers;
  for (const segment::Key& key : manifest.keys) {
    const auto asked = rival.processes.find(segment::process_of(key.incarnation));
    if (asked != rival.processes.end() && asked->second.first <= no_replacement) workers.set(key.worker, false);
  }
  return workers;
}

// Whether every worker of the launch is in a source that has said that it has no events up to the window's close.
bool was_idle(const Rival& rival, WindowId window) {
  return rival.spoken_for.count() == rival.launch.workers &&
         std::ranges::all_of(rival.idle_before, [&](const auto& source) { return source.second > window; });
}

bool heir_was_idle(const cluster::JobRecord& record, const cluster::Rivals* rivals) {
  if (rivals == nullptr) return false;
  return std::ranges::any_of(rivals->list, [&](const Rival& rival) {
    return rival.launch == record.heir && rival.first <= record.next && was_idle(rival, record.next);
  });
}

}  // namespace

bool add_rival(cluster::Rivals& rivals, Rival news) {
  const auto within = [&](WindowId gap) {
    return [&news, gap](const Rival& rival) {
      return rival.launch == news.launch && rival.last + gap >= news.first && news.last + gap >= rival.first;
    };
  };
  const bool known = std::ranges::any_of(rivals.list, within(kRivalLapseWindows));
  if (const auto met = std::ranges::find_if(rivals.list, within(1)); met != rivals.list.end()) {
    merge(*met, news);
  } else {
    if (rivals.list.size() >= kMaxRivals) rivals.list.erase(std::ranges::min_element(rivals.list, {}, &Rival::last));
    rivals.list.push_back(std::move(news));
  }
  return !known;
}

bool has_majority(const Rival& rival) {
  cluster::BitSet accounted = rival.workers;
  accounted |= rival.ended;
  return rival.counted && rival.workers.count() + accounted.count() > rival.launch.workers;
}

bool is_sought(const cluster::Job& job) {
  const auto recent = [&](const Rival& rival) { return rival.last + 1 >= job.record->next; };
  return job.rivals && std::ranges::any_of(job.rivals->list, recent);
}

bool awaits_rival(const cluster::Job& job) {
  const WindowId next = job.record->next;
  const auto has_spoken = [&](const cluster::Launch& launch) {
    return std::ranges::any_of(job.rivals->list,
                               [&](const Rival& each) { return each.launch == launch && each.last >= next; });
  };
  return job.rivals && std::ranges::any_of(job.rivals->list, [&](const Rival& rival) {
           return (rival.missed_by >= next || rival.last + 1 == next) && rival.launch != job.record->launch() &&
                  !has_spoken(rival.launch);
         });
}

const Rival* find_heir(const cluster::Job& job, std::size_t sending, bool quiet) {
  if (!job.rivals) return nullptr;
  const auto heir = std::ranges::find_if(job.rivals->list, [&](const Rival& rival) {
    // The windows of a job that has died are sealed before a late launch's events for them come.
    const WindowId last = sending == 0 ? std::max(rival.last, rival.asked) : rival.last;
    return rival.launch != job.record->launch() && last >= job.record->next &&
           prevails(rival, *job.record, sending, quiet);
  });
  return heir == job.rivals->list.end() ? nullptr : &*heir;
}

void add_turned_away(const cluster::JobRecord& record, const cluster::Rivals* rivals, const cluster::Manifest& manifest,
                     const cluster::BitSet& ended, cluster::BitSet& workers) {
  // The heir's sources need not all have been heard from yet.
  if (record.successor != 0 && record.next >= record.successor && !heir_was_idle(record, rivals)) {
    for (WorkerId worker = 0; worker < record.heir.workers; ++worker) workers.set(worker);
  }
  if (rivals == nullptr) return;
  for (const Rival& rival : rivals->list) {
    if (record.next < rival.first || rival.last < record.next || was_idle(rival, record.next)) continue;
    if (rival.launch != record.launch()) workers |= rival.workers;
    // One that asked before the generation opened may never have got in.
    if (record.next <= cluster::birth_of(record.stream)) workers |= left_outside(rival, manifest);
    const bool unseen = record.phase == cluster::Phase::closing && rival.last <= cluster::birth_of(record.stream) &&
                        !got_in(rival, manifest);
    for (const WorkerId worker : rival.workers.list()) {
      if (unseen && ended.has(worker)) workers.set(worker);
    }
    const bool reopened = record.phase == cluster::Phase::open;
    if (rival.closing != record.stream || (reopened && got_in(rival, manifest))) continue;
    // The job's own processes ask too, when it closes. Those that have ended and are back would not be missed.
    for (const auto& [range, asked] : rival.asked_then) {
      if (record.next < range.first || range.second < record.next) continue;
      for (const WorkerId worker : asked.list()) {
        if (ended.has(worker)) workers.set(worker);
      }
    }
  }
}

void add_missed(const cluster::Job& job, cluster::BitSet& workers) {
  if (!job.rivals) return;
  // What was found by this window has been told, if the manifests that would show so are gone.
  const WindowId gone = job.manifests.empty() ? job.record->sealed : job.manifests.begin()->second->previous;
  for (const Rival& rival : job.rivals->list) {
    // Windows between generations get no report.
    const WindowId last_skipped = std::min(rival.last, job.record->next - 1);
    if (last_skipped >= std::max(rival.first, job.record->sealed + 1) && !was_idle(rival, last_skipped))
      workers |= rival.workers;
    if (rival.missed_by <= gone) continue;
    for (const WorkerId worker : rival.missed.list()) {
      const auto told = [&](const auto& entry) {
        return std::ranges::binary_search(entry.second->spec.missed, worker);
      };
      if (std::none_of(job.manifests.lower_bound(rival.missed_by), job.manifests.end(), told)) workers.set(worker);
    }
  }
}

std::vector<std::string> describe_rivals(const cluster::LedgerState& ledger, WindowId now) {
  std::vector<std::string> sentences;
  for (const auto& [name, job] : ledger.jobs) {
    if (job.record->phase != cluster::Phase::open) continue;
    if (const std::size_t count = job.record->contested.count(); count > 0) {
      sentences.push_back(
          fmt::format("job '{}' has been launched twice: a second copy of {} of its workers", name, count));
    }
    if (!job.rivals) continue;
    for (const Rival& rival : job.rivals->list) {
      if (rival.launch == job.record->launch() || rival.last + kRivalLapseWindows < now) continue;
      std::string sentence = fmt::format("job '{}' has another launch, with run '{}' and {} workers", name,
                                         rival.launch.run, rival.launch.workers);
      if (std::ranges::count(sentences, sentence) == 0) sentences.push_back(std::move(sentence));
    }
  }
  return sentences;
}

}  // namespace holdup::assembler
