#include "analysis/objectives/objectives.hpp"

#include "analysis/objectives/levels.hpp"
#include "analysis/report/json.hpp"

namespace holdup::analysis {
namespace {

// A breach goes on through a gap in the reports of up to this length, as when the job is launched again.
constexpr WindowId kLongestGapInABreach = 600;

Json level_json(std::optional<Level> level) {
  if (!level) return nullptr;
  return *level % kOne == 0 ? Json(*level / kOne) : Json(decimal(*level));
}

std::optional<bool> is_met(Measure measure, Level limit, const Reading& reading) {
  if (!reading.value) return std::nullopt;
  if (reading.note == Reading::Note::idle) return true;
  const bool is_floor = measure == Measure::throughput;
  const bool met = is_floor ? *reading.value >= limit : *reading.value <= limit;
  // A part of the true value can show only that it is high.
  if (reading.is_part() && met != is_floor && !(reading.most && *reading.most <= limit)) return std::nullopt;
  return met;
}

// An objective that can no longer be measured counts as breached. Returns whether this window does. holdup's own gaps
// stop the clock. An estimate that is only unsure is no breach.
bool follow_breach(std::optional<bool> met, Reading::Note note, BreachPast& past) {
  past.was_measured |= met.has_value() && note != Reading::Note::idle;
  if (note == Reading::Note::ended) past = {past.was_measured};
  const bool pauses =
      note == Reading::Note::starting || note == Reading::Note::ended || note == Reading::Note::unobserved;
  if (!met && (!past.was_measured || pauses)) return false;
  if (!met.value_or(note == Reading::Note::unseen)) {
    ++past.breached;
    past.met_in_a_row = 0;
    return true;
  }
  if (++past.met_in_a_row >= kBreachEndsAfter || ++past.met >= past.breached) past = {past.was_measured};
  return false;
}

Json objective_json(Measure measure, Level limit, const Reading& reading, BreachPast& past) {
  constexpr std::array kNotes{"", "idle", "starting", "ended", "untold", "missing", "unseen", "unobserved"};
  const std::optional<bool> met = is_met(measure, limit, reading);
  const bool is_breached = follow_breach(met, reading.note, past);
  Json json{{"name", kMeasureNames.at(static_cast<std::size_t>(measure))},
            {"limit", level_json(limit)},
            {"value", level_json(met ? reading.value : std::nullopt)},
            {"met", met ? Json(*met) : Json()}};
  put_unless_empty(json, "note", std::string(kNotes.at(static_cast<std::size_t>(reading.note))));
  put_unless_empty(json, "lost", is_breached && !met);
  put_unless_empty(json, "breached_s", past.breached);
  return json;
}

Json measures_json(const Readings& readings, const Verdict& verdict) {
  Json json = Json::object();
  for (std::size_t measure = 0; measure < readings.size(); ++measure) {
    const Reading& reading = readings[measure];
    if (reading.value && !reading.is_part()) json[kMeasureNames.at(measure)] = level_json(reading.value);
  }
  if (const Uploads& uploads = verdict.next.uploads; uploads.open + uploads.usual > 0)
    json["checkpoint_upload"] = level_json(level_of(uploads.open));
  return json;
}

std::string setting_of(const WindowSpec& spec, const char* name) {
  const auto found = spec.settings.find(name);
  return found == spec.settings.end() ? "" : found->second;
}

}  // namespace

ObjectivesPast write_objectives(const Case& now, const Verdict& verdict, ObjectivesPast past, JsonWriter& json) {
  const WindowSpec& spec = now.seen.spec;
  const WindowId since = spec.window - std::exchange(past.window, spec.window);
  if (since > kLongestGapInABreach) {
    for (auto& [measure, breach] : past.breaches) breach = {breach.was_measured};
  }
  const bool is_relaunched = std::exchange(past.generation, spec.generation) != spec.generation;
  if (is_relaunched) past.levels = after_relaunch(past.levels);
  const Readings readings =
      read_levels(now, verdict, is_relaunched ? 0 : std::max<WindowId>(since - 1, 0), past.levels);
  json.tree("measures", measures_json(readings, verdict));

  const bool is_ordered = !spec.ordered_objectives.empty();
  const Objectives objectives =
      parse_objectives(is_ordered ? spec.ordered_objectives : setting_of(spec, kObjectivesSetting));
  std::erase_if(past.breaches,
                [&](const auto& each) { return !objectives.limits.contains(static_cast<Measure>(each.first)); });
  Json list = Json::array();
  for (const auto& [measure, limit] : objectives.limits) {
    const auto index = static_cast<int>(measure);
    list.push_back(objective_json(measure, limit, readings.at(index), past.breaches[index]));
  }
  if (!list.empty()) {
    json.tree("objectives", list);
    json.number("objectives_for_s", objectives.for_windows);
  }
  const Labels labels = parse_labels(setting_of(spec, kLabelsSetting));
  if (!labels.values.empty()) json.tree("labels", labels.values);
  Json problems;
  put_unless_empty(problems, kObjectivesSetting, objectives.problems);
  put_unless_empty(problems, kLabelsSetting, labels.problems);
  if (!problems.is_null()) json.tree("bad_settings", problems);
  return past;
}

}  // namespace holdup::analysis
