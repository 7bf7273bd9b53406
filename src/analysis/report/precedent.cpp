#include "analysis/report/precedent.hpp"

#include <simdjson.h>

#include "analysis/judge/case.hpp"
#include "analysis/judge/renumber.hpp"
#include "analysis/report/lz77.hpp"
#include "analysis/slice/outside.hpp"
#include "analysis/window/renumbering.hpp"
#include "base/base64.hpp"

namespace holdup::analysis {
namespace {

using Report = simdjson::dom::element;
using namespace std::string_view_literals;

template <class T>
T field_or(Report object, std::string_view key, T otherwise) {
  const auto field = object[key];
  return field.error() == simdjson::NO_SUCH_FIELD ? otherwise : field.get<T>().value();
}

// None if there is no such field.
std::vector<Report> elements_of(Report object, std::string_view key) {
  std::vector<Report> elements;
  if (object[key].error() == simdjson::NO_SUCH_FIELD) return elements;
  for (const Report element : simdjson::dom::array(object[key])) elements.push_back(element);
  return elements;
}

// From this engine on, a stored past has the same layout.
constexpr int kFirstEngineWithPast = 5;

// With another number of workers, only what does not depend on that number still holds: latency, and what a unit of
// work costs. A job that was harmed keeps its incident too, and its new workers are held to those costs.
Past after_rescale(Past past, bool more) {
  // A launch's last windows show only that it ends.
  const Incident& last = past.incident;
  const bool harmed =
      (past.harmed || (last.began != 0 && !last.standing && last.calm <= kRateSteps)) && past.lessons > 0;
  std::erase_if(past.job.series, [&](const auto& series) {
    const std::string& name = series.first;
    return !name.ends_with("latency") && name != "ended" &&
           !(more && (name.starts_with("results") || name == "records"));
  });
  for (auto& [op, stage] : past.stages) {
    const bool was_slow = harmed && op == past.incident.finding.culprit.op;
    stage = {.usual_cost = stage.usual_cost,
             .usual_longest = stage.usual_longest,
             .turn_cost = was_slow ? stage.usual_cost : 0,
             .repeats = was_slow,
             .usual_workers = stage.usual_workers,
             .lessons = harmed && !was_slow ? std::min(stage.lessons, kLearning) : 0,
             .counts_records = stage.counts_records};
  }
  Incident incident = harmed || past.restarts >= kRestarts ? past.incident : Incident();
  Past next{.lessons = harmed ? past.lessons : 0,
            .harmed = harmed,
            .usual_step = harmed ? past.usual_step : 0,
            .job{.series = std::move(past.job.series), .span = past.job.span},
            .stages = std::move(past.stages),
            .incident = std::move(incident),
            .lost = past.lost,
            .failure = past.failure};
  next.usual_workers = past.usual_workers;
  next.input_waits = std::move(past.input_waits);
  next.work.replies = std::move(past.work.replies);
  for (auto& [op, replies] : next.work.replies) {
    replies.askers.clear();
    replies.several_ask = false;
  }
  next.members.resize(past.members.size());
  return next;
}

// How the launch before a new one ended, and how its workers compare.
struct Relaunch {
  WindowId since = 0;  // its last report
  bool ended_whole = false, finished = false;
  bool rescaled = false, grew = false, has_more = false;
};

// A new launch has its own workers. If they are the same as before, they take over their forerunners' past.
Past after_restart(Past past, const WindowSpec& spec, const Relaunch& relaunch) {
  const auto [since, ended_whole, finished, rescaled, grew, has_more] = relaunch;
  // A job that ended whole and without a failure had finished, or was rescaled on purpose. So was one that was still
  // running well when its successor began.
  const bool broke = std::exchange(past.broke, false);
  const bool meant = !broke && (spec.handed_over || (ended_whole && (finished || rescaled)));
  const bool backed_off = std::exchange(past.failed_for, 0) > 0 && since <= kLongestBackOffWindows;
  const bool in_a_row = (backed_off ? 0 : since) + past.since_restart <= kRestartWindows;
  // torchrun stops a healthy launch to take in a node. That does not end a row, as the node may keep leaving.
  const int added = has_more && !broke && !spec.is_elastic() ? 0 : 1;
  const int restarts = meant ? 0 : (in_a_row ? past.restarts : 0) + added;
  const int longest_life = restarts > 1 ? std::max(past.longest_life, past.since_restart) : 0;
  past.awaits_return &= since <= kLongestBackOffWindows;
  if (rescaled) past = after_rescale(std::move(past), grew);
  break_off(past);
  for (Member& member : past.members) member = {member.after_restart()};
  for (Track& track : past.tracks) track = {std::move(track.names), std::min(track.evidence, kAlarm - kOne)};
  past.harm = {.evidence = std::min(past.harm.evidence, kAlarm - kOne)};
  past.job.counts_results = false;
  past.claims.clear();
  past.elastic = {};
  past.age = past.since_restart = past.since_rebirth = 0;
  past.restarts = restarts;
  past.longest_life = longest_life;
  return past;
}

// The job is learnt afresh. One that stands still has no pace, so that waits until it moves, unless it is the lack of
// input that is accepted.
Past after_acceptance(Past past) {
  const bool starved = past.incident.goes_on() && past.incident.finding.culprit.kind == Trouble::starved;
  for (Member& member : past.members) {
    if (starved) member.heard = member.outputs = member.input = {};
  }
  past.to_accept = (past.stall.halted || (past.stopped && past.harmed)) && !starved;
  if (past.to_accept) return past;
  return {.members = std::move(past.members),
          .arrears = std::move(past.arrears),
          .fillers = std::move(past.fillers),
          .climb = past.climb,
          .leftover = past.leftover,
          .event_time = past.event_time,
          .since_end = past.since_end,
          .restarts = past.restarts,
          .since_restart = past.since_restart,
          .broke = past.broke,
          .failed_for = past.failed_for,
          .failed = past.failed,
          .elastic = past.elastic,
          .waves = past.waves,
          .flow{.yields = std::move(past.flow.yields),
                .backlog = past.flow.backlog,
                .event_time_ms = past.flow.event_time_ms},
          .input_waits = std::move(past.input_waits)};
}

// A stage that had become slow is held to the cost that it was compared with.
void carry_slow_stage(Report verdict, Past& past) {
  const std::string_view kind = verdict["kind"];
  const bool outside = kind == "slow_dependency";
  if ((!outside && kind != "slow_operator") || field_or(verdict, "standing", false)) return;
  const std::string own(field_or(verdict, "op", ""sv));
  const std::string op = outside ? join_op(own, std::string(field_or(verdict, "dependency", ""sv))) : own;
  for (const Report evidence : elements_of(verdict, "evidence")) {
    const std::string_view measure = field_or(evidence, "measure", ""sv);
    const double cost = 1000 * field_or(evidence, "past", 0.0);
    if (!measure.starts_with("ns_") || cost < 1 || cost > static_cast<double>(kMaxAmount)) continue;
    past.stages[op] = {
        .turn_cost = static_cast<std::int64_t>(cost), .repeats = true, .counts_records = measure == "ns_per_record"};
    const Finding suspect{.culprit{.kind = outside ? Trouble::slow_dependency : Trouble::slow_operator, .op = op},
                          .op = op};
    past.tracks.push_back({{{0, suspect}}, kOne});
  }
}

// Another engine's state means nothing here, but its report shows which worker or stage was slow. That counts as one
// step's evidence.
Past from_rows(Report verdict, std::span<const Report> workers) {
  const auto share = [](Report worker) { return field_or(worker, "share", 0.0); };
  const auto cost = [](Report worker) { return field_or(worker, "ns_per_record", std::int64_t{-1}); };
  Past past;
  if (workers.empty()) return past;
  carry_slow_stage(verdict, past);
  const Report heaviest = std::ranges::max(workers, {}, share);
  std::vector<std::int64_t> like;
  for (const Report worker : workers) {
    if (field_or(worker, "op", ""sv) == field_or(heaviest, "op", ""sv) && cost(worker) >= 0)
      like.push_back(cost(worker));
  }
  const bool accused =
      std::string_view(verdict["kind"]) == "slow_worker" && verdict["worker"].error() == simdjson::SUCCESS;
  if (!accused && cost(heaviest) <= times(low_median(like), kNotable)) return past;
  const std::int64_t number = (accused ? verdict : heaviest)["worker"];
  if (number < 0 || number >= std::ssize(workers)) return past;
  const int id = static_cast<int>(number);
  const Finding suspect{.culprit{Trouble::slow_worker, id}, .witness{id, kNobody}, .pieces{{id, kNobody}}};
  past.tracks.push_back({{{0, suspect}}, kOne});
  return past;
}

Numbering numbering_in(Report report) {
  const simdjson::dom::array workers = report["workers"];
  if (!field_or(report, "elastic", false) && !report["focus"].is_object()) return Numbering::up_to(workers.size());
  std::vector<WorkerId> numbers;
  for (const Report worker : workers) numbers.push_back(static_cast<WorkerId>(worker["worker"].get_uint64().value()));
  Numbering numbering(numbers);
  if (numbering.numbers() != numbers) throw Error("the previous report is malformed: its workers are out of order");
  return numbering;
}

// Before engine 8, work in many short runs could be taken for background work, and its queue for a slow network.
void forget_background_work(Past& past) {
  if (std::exchange(past.fillers, {}).empty()) return;
  past.links = {};
  past.pauses = {};
  past.tracks = {};
  past.claims = {};
  past.incident = {};
}

// Before engine 8, steps were weighted by their batches, a stream's throughput was of the rows that came out, and a
// rate on a backlog could be its usual. What the readers usually read is the first measure of its input. A job that was
// said to lack input, or to be slower for no reason, is learnt afresh once it is seen to have caught up.
void carry_rates(Past& past) {
  const bool is_harmed = past.incident.goes_on() && !past.incident.standing;
  Ratio read = 0;
  for (const Member& member : past.members) {
    if (member.entries.known && !is_harmed) past.job.series.clear();
    read = bounded(read + (member.receives || member.entries.known ? 0 : member.usual_records));
  }
  if (read == 0) return;
  past.job.series["records"] = {{read, read}, kLeastPast};
  past.harm = {.latency = past.harm.latency};
  const Trouble kind = past.incident.finding.culprit.kind;
  const bool is_in_doubt = kind == Trouble::starved || kind == Trouble::unexplained;
  if (is_harmed) past.flow.basis = is_in_doubt ? FlowPast::Basis::backlog : FlowPast::Basis::demand;
}

// With a member for each of the report's own rows.
Past past_in(Report report, const WindowSpec& spec) {
  const std::vector<Report> workers = elements_of(report, "workers");
  const Report state = report["state"];
  const std::string_view packed = field_or(state, "past", ""sv);
  Past past;
  if (const std::int64_t engine = report["engine"];
      engine >= kFirstEngineWithPast && engine <= kEngine && !packed.empty()) {
    past = unpack<Past>(decompress(from_base64(packed)));
    // Engine 5 tested a harm with no culprit as it did a suspect.
    std::erase_if(past.tracks, [](const Track& t) { return !t.names.empty() && t.finding().culprit == Culprit(); });
    if (engine < 8) {
      forget_background_work(past);
      carry_rates(past);
    }
  } else if (workers.size() == spec.workers) {
    past = from_rows(report["verdict"], workers);
  }
  past.members.resize(workers.size());
  const std::string_view lives = field_or(state, "lives", ""sv);
  for (WorkerId id = 0; id < workers.size(); ++id) {
    segment::Names& names = past.members[id].names;
    names.worker = field_or(workers[id], "name", ""sv);
    names.process = field_or(workers[id], "process", ""sv);
    names.host = field_or(workers[id], "host", ""sv);
    if (id < lives.size()) past.members[id].life = static_cast<Life>(lives[id]);
  }
  for (const Report entry : elements_of(state, "written_off")) {
    const std::uint64_t id = entry.at(0);
    const std::int64_t windows = entry.at(1);
    if (id < workers.size())
      past.members[id].written_off = static_cast<int>(std::clamp<std::int64_t>(windows, 0, kMissedWindows));
  }
  return past;
}

// `members` are of all the report's workers. A launch need not open all of them.
bool has_finished(Report report, std::span<const Member> members) {
  const auto is_ended = [](Report worker) { return field_or(worker, "ended", false); };
  const bool has_all_rows = !report["focus"].is_object();
  const auto ended = has_all_rows ? std::ranges::count_if(elements_of(report, "workers"), is_ended)
                                  : std::ranges::count_if(members, &Member::has_ended);
  const auto unborn =
      has_all_rows ? std::ranges::count(field_or(report["state"], "lives", ""sv), static_cast<char>(Life::unborn))
                   : std::ranges::count(members, Life::unborn, &Member::life);
  return ended > 0 && ended + unborn >= std::ssize(members);
}

Relaunch relaunch_after(Report report, WindowId since, bool finished, const Numbering& before, const Numbering& after) {
  const auto is_silent = [](Report worker) { return std::string_view(worker["reason"]) == "silent"; };
  return {.since = since,
          .ended_whole = std::ranges::none_of(elements_of(report, "missing"), is_silent),
          .finished = finished,
          .rescaled = before != after,
          .grew = after.size() >= before.size(),
          .has_more = after.size() > before.size()};
}

// Gives the past a member for each of the report's workers, if it has rows for only some. Returns their numbering.
Numbering add_roll(Report report, Precedent& precedent) {
  Numbering rows = numbering_in(report);
  const std::string_view packed = field_or(report["state"], "roll", ""sv);
  if (packed.empty()) return rows;
  const Roll roll(decompress(from_base64(packed)));
  renumber(rows, roll.numbering(), precedent.past);
  roll.fill_in(precedent.past.members);
  precedent.focus = roll.focus();
  return roll.numbering();
}

Deployment deployment_in(Report report) {
  const auto text = [](Report object, std::string_view key) { return std::string(field_or(object, key, ""sv)); };
  Deployment deployment{text(report, "job_version")};
  if (Report change; report["last_change"].get(change) == simdjson::SUCCESS)
    deployment.last_change = {text(change, "kind"), text(change, "from"), text(change, "to"), change["windows_ago"]};
  return deployment;
}

Victims victims_in(Report report) {
  const std::vector<Report> hops = elements_of(report, "chain");
  Victims victims;
  for (std::size_t i = 1; i < hops.size(); ++i)
    victims[std::uint64_t(hops[i]["worker"])] = {std::uint64_t(hops[i - 1]["worker"]),
                                                 std::string(field_or(hops[i - 1], "op", ""sv))};
  return victims;
}

// `expected` are the workers that the new report has rows for in any case.
Precedent read(Report report, const WindowSpec& spec, const Numbering& expected) {
  check_report_version(report["version"]);
  Precedent precedent{std::string(report["digest"].get_string().value()), past_in(report, spec), expected};
  const Numbering before = add_roll(report, precedent);
  const bool relaunched =
      report["generation"].get_uint64().value() != spec.generation || (!spec.is_elastic() && before != expected);
  const bool finished = relaunched && has_finished(report, precedent.past.members);
  if (const std::string_view packed = field_or(report["state"], "objectives", ""sv); !packed.empty())
    precedent.objectives = unpack<ObjectivesPast>(from_base64(packed));
  Past& past = precedent.past;
  if (spec.is_elastic() && !relaunched) precedent.numbering = expected.with(still_needed(past, before));
  renumber(before, precedent.numbering, past);
  if (UnfinishedPast& work = precedent.objectives.levels.unfinished; before != precedent.numbering) {
    const Renumbering moves(before, precedent.numbering);
    moves.apply_to_keys(work.backlogs);
    moves.apply_to_keys(work.messages);
  }
  const WindowId since = spec.window - report["window"].get_int64().value();
  precedent.deployment = follow_deployment(deployment_in(report), spec, since, relaunched, before.size());
  if (!relaunched) {
    if (since != 1) break_off(past);
    precedent.victims = victims_in(report);
    return precedent;
  }
  const std::vector<Member> forerunners = past.members;
  past = after_restart(std::move(past), spec, relaunch_after(report, since, finished, before, expected));
  // A life that has not ended may have gone on into this window, until another takes its place.
  for (WorkerId id = 0; since == 1 && id < forerunners.size(); ++id) {
    past.members[id].in_flight = forerunners[id].in_flight;
    if (!forerunners[id].is_alive()) continue;
    past.members[id].names = forerunners[id].names;
    past.members[id].life = Life::alive;
    past.members[id].left_over = true;
  }
  return precedent;
}

}  // namespace

void check_report_version(std::int64_t version) {
  if (version <= kReportVersion) return;
  throw Error("the report is in format version " + std::to_string(version) + ", and this build reads version " +
              std::to_string(kReportVersion));
}

Precedent read_precedent(std::string_view report, const WindowSpec& spec, const Numbering& present) {
  Precedent precedent{.numbering = spec.is_elastic() ? present.with(spec.silent) : Numbering::up_to(spec.workers),
                      .deployment{spec.version}};
  try {
    simdjson::dom::parser parser;
    if (!report.empty()) precedent = read(parser.parse(report.data(), report.size()), spec, precedent.numbering);
  } catch (const simdjson::simdjson_error& error) {
    if (error.error() == simdjson::MEMALLOC) throw std::bad_alloc();
    throw Error(std::string("the previous report is malformed: ") + error.what());
  }
  precedent.past.members.resize(precedent.numbering.size());
  if (spec.accepted || precedent.past.to_accept) precedent.past = after_acceptance(std::move(precedent.past));
  return precedent;
}

void write_state(const Past& past, const ObjectivesPast& objectives, std::string_view roll, JsonWriter& json) {
  std::string lives;
  for (const Member& member : past.members) lives += static_cast<char>(member.life);
  json.open_object("state");
  json.string("lives", lives);
  json.string("past", to_base64(compress(pack(past))));
  if (!roll.empty()) json.string("roll", to_base64(compress(roll)));
  json.string("objectives", to_base64(pack(objectives)));
  if (std::ranges::any_of(past.members, &Member::written_off)) {
    json.open_array("written_off");
    for (WorkerId id = 0; id < past.members.size(); ++id) {
      if (const WorkerId windows = past.members[id].written_off) json.numbers_if_any("", std::array{id, windows});
    }
    json.close_array();
  }
  json.close_object();
}

}  // namespace holdup::analysis
