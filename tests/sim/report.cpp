#include "sim/report.hpp"

#include <simdjson.h>

namespace holdup::sim {
namespace {

std::set<WorkerId> workers_under(simdjson::dom::element json, std::string_view name) {
  std::set<WorkerId> workers;
  simdjson::dom::array list;
  if (json[name].get(list) != simdjson::SUCCESS) return workers;
  for (const std::uint64_t worker : list) workers.insert(worker);
  return workers;
}

std::int64_t number_under(simdjson::dom::element json, std::string_view name) {
  std::int64_t number = 0;
  return json[name].get(number) == simdjson::SUCCESS ? number : 0;
}

}  // namespace

Report::Report(store::Published report, Seal seal, Nanos published_at)
    : published(std::move(report)),
      manifest(unpack<cluster::Manifest>(published.manifest)),
      seal(seal),
      published_at(published_at) {
  for (SliceId slice = first_slice(published.window); slice < first_slice(published.window + 1); ++slice) {
    for (const segment::Key& key : manifest.stored(slice)) counted.emplace(slice, key);
    for (const segment::Key& key : manifest.slice(slice).keys) analysed.emplace(slice, key);
  }
  static simdjson::dom::parser parser;
  const simdjson::dom::element json = parser.parse(published.report());
  complete = json["complete"];
  for (const simdjson::dom::element entry : json["missing"]) {
    const std::uint64_t worker = entry["worker"];
    missing[worker] = entry["replaced"].error() == simdjson::SUCCESS ? "replaced" : std::string_view(entry["reason"]);
    dropped_by_worker[worker] = number_under(entry, "events");
    if (entry["terminated"].error() == simdjson::SUCCESS) terminated.insert(worker);
    if (entry["heard"].error() == simdjson::SUCCESS) heard.insert(worker);
  }
  missed = workers_under(json, "missed");
  expired = workers_under(json, "expired");
  missed_from = number_under(json, "missed_from");
  shed = static_cast<int>(number_under(json, "shed_ms") * kMillisecond / kSliceLength);
  if (std::string_view why; json["unanalysed"].get(why) == simdjson::SUCCESS) unanalysed = why;
  events = number_under(json, "events");
  refused_events = number_under(json, "refused_events");
  for (const simdjson::dom::element worker : json["workers"]) {
    events_by_worker[std::uint64_t{worker["worker"]}] = worker["events"];
  }
}

std::string Report::describe() const {
  std::map<segment::Key, std::string> slices;  // '#' if analysed, and '+' if only counted
  for (const auto& id : counted) {
    std::string& marks = slices.try_emplace(id.second, kSlicesPerWindow, '.').first->second;
    marks[id.first % kSlicesPerWindow] = analysed.contains(id) ? '#' : '+';
  }
  std::string text = fmt::format("{} report {} of generation {} with {} workers has", published.job,
                                 Stage::since_start(published.window), manifest.spec.generation, manifest.spec.workers);
  for (const auto& [key, marks] : slices) text += fmt::format(" {}#{:x} {}", key.worker, key.incarnation, marks);
  for (const auto& [worker, reason] : missing) text += fmt::format(", {} {}", worker, reason);
  if (!terminated.empty()) text += fmt::format(", terminated {}", fmt::join(terminated, " "));
  if (!missed.empty())
    text += fmt::format(", missed {} from {}", fmt::join(missed, " "), Stage::since_start(missed_from));
  for (const wire::SourceId source : manifest.expired_sources) text += fmt::format(", source {:x} expires", source);
  if (shed > 0) text += fmt::format(", {} slices shed", shed);
  if (manifest.spec.given_up) text += ", given up";
  if (manifest.spec.handed_over) text += ", handed over";
  return text;
}

}  // namespace holdup::sim
