// What the judge has measured of workers, links and stages, whether or not its tests have accused them yet.
#include <fmt/format.h>

#include "analysis/judge/sequential_test.hpp"
#include "analysis/judge/tcp_trouble.hpp"
#include "analysis/report/phrases.hpp"
#include "analysis/report/suspects/change.hpp"
#include "analysis/report/verdict_json.hpp"
#include "analysis/report/wording.hpp"

namespace holdup::analysis {
namespace {

Whereabouts whereabouts_of(const Case& now, const Finding& finding) {
  const Json json = culprit_json(now, finding);
  const auto number = [&](const char* key) { return json.value(key, std::int64_t{kNobody}); };
  const auto name = [&](const char* key) { return json.value(key, std::string()); };
  Whereabouts place{number("worker"),   number("from"),    number("to"),   number("partition"),
                    name("name"),       name("process"),   name("host"),   name("op"),
                    name("dependency"), name("from_host"), name("to_host")};
  // A deadlock is listed by one of its workers.
  if (!finding.cycle.empty()) {
    const segment::Names& names = now.members.at(finding.cycle.front()).names;
    place = {.worker = now.seen.number(finding.cycle.front()),
             .name = names.worker,
             .process = names.process,
             .host = names.host};
  }
  if (place.from != kNobody) {
    const segment::Names &from = now.members.at(finding.culprit.worker).names,
                         &to = now.members.at(finding.culprit.to).names;
    if (from.host == to.host) place.host = from.host;
    if (from.host == to.host && from.process == to.process) place.process = from.process;
  }
  return place;
}

std::string subject_of(const Case& now, const Finding& finding) {
  const Culprit& culprit = finding.culprit;
  if (!culprit.op.empty()) return stage_phrase(culprit.op, "The");
  if (culprit.in_network()) return "On " + label_of(now, finding);
  const std::string who =
      culprit.worker == kNobody ? place(culprit.process, culprit.host) : located(now, culprit.worker);
  const std::string op = op_phrase(finding.op);
  return finding.op.empty() || who.starts_with(op) ? who : fmt::format("The {} of {}", op, who);
}

// The verdict's own sentences say that the place holds the job up, which is not known of a suspect.
std::string tell_of_measure(const Case& now, const Verdict& verdict, const Finding& finding) {
  using Figure = std::string (*)(std::int64_t);
  constexpr Figure kCost = [](std::int64_t value) {
    return value < 10'000'000 ? fmt::format("{} ns", value / 1000) : duration(value / 1000);
  };
  constexpr Figure kTime = [](std::int64_t value) { return duration(value * kMicrosecond); };
  constexpr Figure kCount = [](std::int64_t value) { return std::to_string((value + 500) / 1000); };
  constexpr Figure kPercent = [](std::int64_t value) { return fmt::format("{}%", value); };
  static const std::map<std::string, std::pair<const char*, Figure>> kMeasures{
      {"ns_per_record", {"{} takes {} for a record", kCost}},
      {"ns_per_run", {"{} takes {} for a run", kCost}},
      {"pause_us", {"{} takes up to {} for a run", kTime}},
      {"run_us", {"{} takes up to {} for a run", kTime}},
      {"delay_us", {"{}, a message takes {}", kTime}},
      {"records", {"{} gets {} records a second", kCount}},
      {"runs", {"{} has {} runs a second", kCount}},
      {"held_percent", {"{} is kept from running for {} of its time", kPercent}},
      {"work_percent", {"{} takes {} of its usual time for each of the job's results", kPercent}}};
  const Evidence& evidence = finding.evidence;
  const auto measure = kMeasures.find(evidence.measure);
  const bool is_new_work = evidence.measure == "work_percent" && now.is_rare(finding.op);
  if (is_new_work) return fmt::format("{} is new to the job, or seldom runs.", subject_of(now, finding));
  if (measure == kMeasures.end() || finding.certain) return describe(now, verdict, finding).text;
  const auto [words, figure] = measure->second;
  const std::string text = fmt::format(fmt::runtime(words), subject_of(now, finding), figure(evidence.value));
  if (evidence.measure == "work_percent") return text + '.';
  const bool by_past = evidence.past > 0 && (evidence.like == 0 || evidence.typical == 0);
  const std::int64_t other = by_past ? evidence.past : evidence.typical;
  return other == 0 && evidence.like == 0
             ? text + '.'
             : fmt::format("{}, against {} {}.", text, figure(other), by_past ? "before" : "elsewhere");
}

PlaceChange::Level level_of(const Finding& finding) {
  const Culprit& culprit = finding.culprit;
  if (!culprit.is_accused()) return PlaceChange::Level::worker;
  const bool is_of_machine = culprit.kind == Trouble::silent_worker || finding.by_signs || is_measured_by_tcp(finding);
  return is_of_machine ? PlaceChange::Level::machine : PlaceChange::Level::worker;
}

}  // namespace

std::optional<PlaceChange> change_in(const Case& now, const Verdict& verdict, const Finding& finding) {
  Whereabouts place = whereabouts_of(now, finding);
  if (place == Whereabouts() && !finding.culprit.in_network()) return std::nullopt;
  // What a place has always cost is no change, unless it is a machine's. A restless stage's hot key is never fresh.
  const Ratio fresh =
      finding.culprit.kind == Trouble::skew ? std::max(finding.fresh, finding.since_start) : finding.fresh;
  const Ratio standing = finding.culprit.is_accused() ? (finding.excess - fresh) / 2 : 0;
  return PlaceChange{.level = level_of(finding),
                     .place = std::move(place),
                     .excess = std::min(kOne, fresh + finding.off_path + standing),
                     .text = [&] { return tell_of_measure(now, verdict, finding); },
                     .in_network = finding.culprit.in_network(),
                     .silent = finding.culprit.kind == Trouble::silent_worker};
}

void add_findings(const Case& now, const Verdict& verdict, PlaceChanges& changes) {
  const auto add = [&](const Finding& finding, Ratio least) {
    if (finding.culprit.by_design) return;
    if (std::optional<PlaceChange> change = change_in(now, verdict, finding)) {
      change->excess = std::max(change->excess, least);
      changes.push_back(std::move(*change));
    }
  };
  // Some findings, such as failing checkpoints, cost no time that can be measured.
  const auto least_of = [&](const Finding& finding) {
    return finding.certain && finding.culprit.kind == Trouble::silent_worker ? kOne
                                                                             : std::max(finding.cost, 2 * kLeastChange);
  };
  for (const Finding& finding : verdict.findings) {
    const bool leads = &finding == verdict.findings.data();
    add(finding, std::max(least_of(finding), leads ? verdict.cost : 0));
  }
  if (verdict.second) add(*verdict.second, least_of(*verdict.second));
  for (const Finding& note : verdict.notes) {
    if (note.excess == 0) add(note, 2 * kLeastChange);
  }
  for (const Finding& finding : verdict.weighed) {
    if (finding.excess + finding.off_path >= kLeastChange / 2 && !finding.by_signs) add(finding, 0);
  }
}

}  // namespace holdup::analysis
