#include "api/places.hpp"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>
#include <set>

#include "api/words.hpp"
#include "base/hash.hpp"

namespace holdup::api {
namespace {

constexpr std::size_t kMaxPlaces = 3, kMaxKnownPlaces = 16384;

std::vector<std::string> places_in(const store::Published& latest, const peer::JobState& job) {
  simdjson::dom::parser parser;
  const simdjson::dom::element report = parser.parse(latest.report());
  if (report["generation"].get_uint64() != job.generation) return {};
  std::vector<std::string> places;
  std::set<std::string> seen{""};
  for (const simdjson::dom::element worker : report["workers"].get_array()) {
    if (!std::ranges::binary_search(job.waiting_for_workers, worker["worker"].get_uint64().value())) continue;
    std::vector<std::string_view> names;
    for (const char* field : {"process", "host"}) {
      if (std::string_view name; worker[field].get(name) == simdjson::SUCCESS) names.push_back(name);
    }
    std::string place = fmt::format("{}", fmt::join(names, " on "));
    if (seen.insert(place).second) places.push_back(std::move(place));
  }
  return places;
}

}  // namespace

std::string Places::of_awaited(store::ReportStore& reports, const peer::JobState& job) {
  const std::uint64_t key = hash(pack(std::tie(job.job, job.generation, job.published, job.waiting_for_workers)));
  const std::scoped_lock lock(mutex_);
  if (const auto known = known_.find(key); known != known_.end()) return known->second;
  const std::vector<store::Published> latest = reports.read(job.job, job.published, 1);
  if (latest.empty()) return "";
  if (known_.size() == kMaxKnownPlaces) known_.clear();
  return known_[key] = some_of(places_in(latest.front(), job), kMaxPlaces);
}

}  // namespace holdup::api
