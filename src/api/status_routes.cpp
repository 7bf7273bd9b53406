// The routes about the analyzer itself.
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/cell_routes.hpp"
#include "api/credential_health.hpp"
#include "api/pin_store.hpp"
#include "api/routes.hpp"
#include "api/words.hpp"
#include "base/limits.hpp"
#include "peer/margin.hpp"

namespace holdup::api {
namespace {

constexpr std::size_t kMostJobProblems = 5;

// What an operator should know of, in words; nothing if all is well.
std::vector<std::string> problems(const peer::Status& status) {
  std::vector<std::string> found = peer::hazards(status);
  std::set<std::string> removed;
  for (const peer::JobState& job : status.jobs) {
    if (is_stale(job.reported_through(), status.time))
      removed.insert(job.waiting_for_peers.begin(), job.waiting_for_peers.end());
  }
  for (const peer::PeerState& peer : status.peers) removed.erase(peer.address);
  for (const std::string& peer : removed) {
    found.push_back(fmt::format(
        "reports wait for {0}, which was removed: start it again, or if it is gone, `holdup admin give-up {0}`", peer));
  }
  const std::size_t most = found.size() + kMostJobProblems;
  for (const peer::JobState& job : status.jobs) {
    if (const Nanos back = set_back_by(job, status); back > 0) {
      found.push_back(fmt::format("the peers' clocks have gone back, so job '{}' can have no report for {} s", job.job,
                                  back / kSecond));
    } else if (job.running && is_stale(job.reported_through(), status.time)) {
      found.push_back(fmt::format("the reports of job '{}' are {} s behind", job.job,
                                  report_age(job.reported_through(), status.time) / kSecond));
    } else if (lacks_room(job, status.time)) {
      found.push_back(fmt::format("the peers lack room for the events of job '{}'", job.job));
    }
    if (job.shed > 0) {
      found.push_back(fmt::format("the cluster is overloaded, so job '{}' sheds {} ms of each second", job.job,
                                  job.shed / kMillisecond));
    }
  }
  if (found.size() > most + 1) {
    found[most] = fmt::format("{} more jobs are behind or lack room", found.size() - most);
    found.resize(most + 1);
  }
  return found;
}

// What will need an operator, though the cluster is healthy.
std::vector<std::string> warnings(const Call& call) {
  std::vector<std::string> found;
  // This peer may be cut off, and so not among the peers.
  const auto& credentials = call.services.credentials;
  const std::string own = credentials ? health_of(*credentials, call.status.self, std::time(nullptr)).problem : "";
  if (!own.empty()) found.push_back(own);
  for (const peer::PeerState& peer : call.status.peers) {
    if (!peer.warning.empty() && (own.empty() || peer.address != call.status.self)) found.push_back(peer.warning);
  }
  return found;
}

std::vector<std::string> refusals(const peer::Status& status) {
  std::vector<std::string> found = status.refusals, names;
  for (const auto& [name, waited] : status.admission->refused) names.push_back(fmt::format("'{}'", name));
  if (!names.empty()) {
    found.push_back(fmt::format("{} {}. The cluster has no room, because {}. Add peers or cores",
                                names.size() > 1 ? "jobs" : "job", some_of(names, kMostJobProblems),
                                status.admission->reason));
  }
  return found;
}

Json job_json(const Call& call, const peer::JobState& job) {
  const auto window = [](WindowId window) { return window == 0 ? Json() : Json(window); };
  Json json{{"job", job.job},
            {"generation", job.generation},
            {"workers", job.workers},
            {"shards", job.shards},
            {"running", job.running},
            {"sealed", window(job.sealed)},
            {"published", window(job.published)},
            {"floor", window(job.floor)},
            {"shed_ms", job.shed / kMillisecond},
            {"waiting_for_workers", job.waiting_for_workers},
            {"waiting_for_peers", job.waiting_for_peers},
            {"waiting_out_grace", job.waiting_for_returns},
            {"ended", job.departed}};
  if (job.running && report_age(job.reported_through(), call.status.time) > kOverdueAfter)
    json["waiting_for"] = waiting_for(call, job);
  return json;
}

}  // namespace

Json peer_json(const peer::PeerState& peer) {
  return {{"address", peer.address},
          {"zone", peer.zone},
          {"live", peer.live},
          {"ready", peer.ready},
          {"accepting", peer.accepting},
          {"disk_full", peer.disk_full},
          {"draining", peer.draining},
          {"drained", peer.drained},
          {"drain_awaits", peer.drain_awaits},
          {"ledger_member", peer.ledger_member},
          {"clock_offset_us", peer.clock_offset / kMicrosecond}};
}

Response get_status(const Call& call) {
  const peer::Status& status = call.status;
  Json peers = Json::array(), jobs = Json::array(), counters = Json::object();
  std::ranges::transform(status.peers, std::back_inserter(peers), peer_json);
  for (const peer::JobState& job : status.jobs) jobs.push_back(job_json(call, job));
  for (const peer::Counter& counter : status.counters) counters[counter.name] = counter.value;
  const peer::Margin margin = peer::margin_of(status);
  const PinStore::Usage pins = call.services.pins.usage();
  Json body = {{"self", status.self},
               {"time_ms", status.time / kMillisecond},
               {"current", status.current},
               {"ready", status.ready},
               {"repairing", status.repairing},
               {"problems", problems(status)},
               {"warnings", warnings(call)},
               {"tolerate", status.redundancy.tolerate()},
               {"survives", {{"peers", margin.peers}, {"zone", margin.zone}, {"text", peer::describe_margin(status)}}},
               {"refusals", refusals(status)},
               {"refused_jobs", status.admission->refused.size()},
               {"room_for_jobs", status.admission->room ? Json(*status.admission->room) : Json()},
               {"ledger", status.ledger_state},
               {"peers", std::move(peers)},
               {"jobs", std::move(jobs)},
               {"segments", {{"bytes", status.segment_bytes}, {"budget_bytes", status.segment_budget_bytes}}},
               {"reports", {{"bytes", status.report_bytes}, {"budget_bytes", status.report_budget_bytes}}},
               {"incidents", {{"bytes", pins.bytes}, {"budget_bytes", pins.budget_bytes}, {"bundles", pins.bundles}}},
               {"retained_seconds", status.retained / kSecond},
               {"written_bytes_per_day", status.written_bytes_per_day},
               {"counters", std::move(counters)}};
  add_cells_to_status(call, body);
  return json_response(body);
}

Response post_order(const Call& call) {
  static const std::map<std::string, peer::Order> kOrders{
      {"drain", peer::Order::drain}, {"remove", peer::Order::remove}, {"give-up", peer::Order::give_up}};
  // A form on another site cannot send this type.
  const bool is_json = call.request.header("content-type").starts_with("application/json");
  const Json body = Json::parse(call.request.body, nullptr, false);
  const auto text = [&](const char* name) {
    return body.contains(name) && body[name].is_string() ? body[name].get<std::string>() : "";
  };
  if (auto passed_on = is_json ? pass_order_on(call, body) : std::nullopt) return std::move(*passed_on);
  if (is_json && text("order") == "objectives" && body.contains("objectives") && body["objectives"].is_string())
    return order_objectives(call, text("job"), text("objectives"));
  const bool accepts = text("order") == "accept" && !text("job").empty();
  const auto is_worker = [](const Json& each) { return each.is_number_unsigned() && each < kWorkerNumbers; };
  const bool dismisses = text("order") == "dismiss" && !text("job").empty() && body.contains("workers") &&
                         body["workers"].is_array() && std::ranges::all_of(body["workers"], is_worker);
  if (!is_json || (!accepts && !dismisses && (!kOrders.contains(text("order")) || text("peer").empty()))) {
    throw Refusal(Code::bad_request, R"(send {"order": "drain", "remove" or "give-up", "peer": "HOST:PORT"}, )"
                                     R"({"order": "accept", "job": "NAME"}, )"
                                     R"({"order": "objectives", "job": "NAME", "objectives": "latency=2s"}, )"
                                     R"(or {"order": "dismiss", "job": "NAME", "workers": [7]}, as application/json)");
  }
  try {
    Backend& backend = call.services.backend;
    if (dismisses) return json_response({{"done", backend.dismiss_workers(text("job"), body["workers"])}});
    return json_response({{"done", accepts ? backend.accept_pace(text("job"))
                                           : backend.administer(kOrders.at(text("order")), text("peer"))}});
  } catch (const Error& error) {
    throw Refusal(Code::conflict, error.what());
  }
}

}  // namespace holdup::api
