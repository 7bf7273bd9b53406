#include "analysis/report/worker_rows.hpp"

#include <numeric>
#include <unordered_set>

#include "analysis/judge/unseen_successors.hpp"
#include "analysis/report/path_json.hpp"
#include "base/limits.hpp"
#include "segment/names.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kDistinctNamesBytes = 512 * kKiB;

std::optional<std::uint64_t> refused_events_of(const WindowSpec& spec, WorkerId number) {
  const auto found = std::ranges::lower_bound(spec.refused_events, std::pair(number, std::uint64_t{0}));
  return found != spec.refused_events.end() && found->first == number ? std::optional(found->second) : std::nullopt;
}

// What was shed may have told of drops, even if it was all delivered.
Member::Absence listed_absence(const Case& now, WorkerId id) {
  const Member& member = now.members[id];
  if (member.written_off > 0) return Member::Absence::silent;
  return member.is_whole() && now.seen.workers[id].shed ? Member::Absence::dropped : member.absence;
}

// A worker is listed once, for its own gap if it has one.
void write_missing_worker(const Case& now, WorkerId number, JsonWriter& json) {
  const WindowSpec& spec = now.seen.spec;
  const std::optional<WorkerId> id = now.seen.numbering.index(number);
  json.open_object();
  json.number("worker", number);
  if (!id || listed_absence(now, *id) == Member::Absence::none) {
    json.string("reason", "refused");
    json.flag("replaced", std::ranges::binary_search(spec.replaced, number));
  } else {
    json.string("reason", listed_absence(now, *id) == Member::Absence::silent ? "silent" : "dropped");
    json.number_if_any("events", now.seen.workers[*id].total(&WorkerSummary::lost_events));
    json.flag("terminated", now.seen.is_among(spec.terminated, *id));
    json.flag("heard", now.members[*id].ran_unrecorded > 0 && !now.seen.is_among(spec.silent, *id));
  }
  if (const auto refused = refused_events_of(spec, number)) json.number("refused_events", *refused);
  json.close_object();
}

struct Occupation {
  const OpUse* main = nullptr;  // of those that are not outside
  Nanos outside = 0;
};

std::vector<Occupation> occupations_in(const Observation& seen) {
  std::vector<bool> is_outside;
  is_outside.reserve(seen.ops.size());
  for (const std::string& op : seen.ops) is_outside.push_back(!split_op(op).system.empty());
  std::vector<Occupation> all(seen.workers.size());
  for (const WorkerId id : seen.ids()) {
    for (const OpUse& use : seen.workers[id].uses) {
      if (is_outside[use.op]) {
        all[id].outside += use.busy;
      } else if (all[id].main == nullptr || use.busy > all[id].main->busy) {
        all[id].main = &use;
      }
    }
  }
  return all;
}

// A report must fit in one ledger transaction once it is compressed, when a name that recurs costs next to nothing.
std::size_t room_for_a_name(const Case& now, std::span<const Occupation> occupations) {
  std::vector<std::string_view> names;
  for (const WorkerId id : now.seen.ids()) {
    const segment::Names& own = now.members[id].names;
    names.insert(names.end(), {own.worker, own.process, own.host});
    if (occupations[id].main != nullptr) names.emplace_back(now.seen.ops[occupations[id].main->op]);
  }
  std::size_t room = kMaxNameBytes;
  const auto fit = [&](const auto& all) {
    const auto add = [&](std::size_t sum, std::string_view name) { return sum + std::min(name.size(), room); };
    return std::accumulate(all.begin(), all.end(), std::size_t{0}, add) <= kDistinctNamesBytes;
  };
  if (fit(names)) return room;
  for (const std::unordered_set<std::string_view> distinct(names.begin(), names.end()); !fit(distinct);) {
    room -= room / 8 + 1;
  }
  return room;
}

void write_row(const Case& now, WorkerId id, const Occupation& work, Ratio share, std::size_t room, JsonWriter& json) {
  const auto write_name = [&](std::string_view key, std::string_view name) {
    name.size() > room ? json.string(key, segment::clean_name(name.substr(0, room))) : json.string_if_any(key, name);
  };
  const WorkerFacts& facts = now.seen.workers[id];
  const Member& member = now.members[id];
  json.open_object();
  json.number("worker", now.seen.number(id));
  json.number("events", counted_events(now.seen, id));
  json.decimal("busy", of_window(facts.total(&WorkerSummary::busy) - work.outside));
  json.decimal("share", share);
  if (work.outside > 0) json.decimal("outside", of_window(work.outside));
  if (facts.vitals.backlog) json.number("backlog", *facts.vitals.backlog);
  if (work.main != nullptr) {
    write_name("op", now.seen.ops[work.main->op]);
    write_speed(*work.main, json);
  }
  write_name("name", member.names.worker);
  write_name("process", member.names.process);
  write_name("host", member.names.host);
  const auto latest = std::ranges::find(facts.slices.rbegin(), facts.slices.rend(), true, &WorkerSummary::born);
  if (latest != facts.slices.rend()) json.number_if_any("clock_offset_us", latest->clock_offset / kMicrosecond);
  json.flag("ended", member.has_ended());
  json.flag("absent", is_stranger(now.seen, id, member));
  json.close_object();
}

}  // namespace

void write_gaps(const Case& now, JsonWriter& json) {
  const WindowSpec& spec = now.seen.spec;
  std::vector<WorkerId> listed = spec.refused, conflicts;
  for (const WorkerId id : now.seen.ids()) {
    if (now.seen.workers[id].ever(&WorkerSummary::conflict)) conflicts.push_back(now.seen.number(id));
    if (listed_absence(now, id) != Member::Absence::none) listed.push_back(now.seen.number(id));
  }
  json.boolean("complete", listed.empty() && !spec.given_up);
  json.open_array("missing");
  const Numbering missing(std::move(listed));
  for (const WorkerId number : missing.numbers()) write_missing_worker(now, number, json);
  json.close_array();
  json.number_if_any("had_ended",
                     std::ranges::count_if(now.seen.ids(), [&](WorkerId id) { return had_ended(now, id); }));
  json.number_if_any("absent", std::ranges::count_if(now.seen.ids(), [&](WorkerId id) {
                       return is_stranger(now.seen, id, now.members[id]);
                     }));
  json.numbers_if_any("missed", spec.missed);
  json.number_if_any("missed_from", spec.missed_from);
  json.numbers_if_any("expired", spec.expired);
  json.flag("given_up", spec.given_up);
  json.flag("cluster_away", now.lacks_through_cluster());
  json.flag("vanished", spec.vanished);
  if (spec.fate != Fate::none) json.string("fate", kFateNames.at(static_cast<std::size_t>(spec.fate)));
  json.number_if_any("shed_ms", spec.shed * kSliceLength / kMillisecond);
  if (const Unanalysed why = spec.unanalysed; why != Unanalysed::no)
    json.string("unanalysed", why == Unanalysed::too_large  ? "too_large"
                              : why == Unanalysed::overload ? "overload"
                                                            : "fault");
  json.numbers_if_any("conflicts", conflicts);
}

std::uint64_t counted_events(const Observation& seen, WorkerId id) {
  return seen.workers[id].total(&WorkerSummary::events) + refused_events_of(seen.spec, seen.number(id)).value_or(0);
}

void write_focus(const Case& job, JsonWriter& json) {
  const auto is_out = [&](WorkerId id) {
    return job.members[id].has_ended() || is_stranger(job.seen, id, job.members[id]);
  };
  json.open_object("focus");
  json.number("of", job.members.size());
  json.number_if_any("ended", std::ranges::count_if(job.seen.ids(), is_out));
  json.number_if_any("written_off", std::ranges::count_if(job.members, &Member::written_off));
  json.close_object();
}

void write_workers(const Case& now, JsonWriter& json) {
  const Case& job = now.job();
  const std::vector<Ratio> shares = job.path.worker_shares(job.members.size());
  const std::vector<WorkerId> in_job = now.seen.numbering.indexes_in(job.seen.numbering);
  const std::vector<Occupation> occupations = occupations_in(now.seen);
  const std::size_t room = room_for_a_name(now, occupations);
  json.open_array("workers");
  for (const WorkerId id : now.seen.ids()) write_row(now, id, occupations[id], shares[in_job[id]], room, json);
  json.close_array();
  std::uint64_t refused = 0;
  for (const auto& [number, events] : now.seen.spec.refused_events) refused += events;
  json.number_if_any("refused_events", refused);
}

}  // namespace holdup::analysis
