#include "api/cell_routes.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/client.hpp"
#include "api/relay.hpp"

namespace holdup::api {
namespace {

// An order may wait for a change of the ledger's members.
constexpr std::chrono::seconds kOrderPatience{60};

bool speaks_for_all(const Call& call) { return call.status.cells.own != 0 && !call.is_for_own_cell(); }

std::string is_in_lost_cell(const std::string& job, cluster::CellNumber cell) {
  return fmt::format("job '{}' is in cell {}, which does not answer", job, cell);
}

Json unavailable_entry(const std::string& job, cluster::CellNumber cell) {
  return {{"job", job},          {"running", false},
          {"fresh", false},      {"overdue", true},
          {"ended", false},      {"first", nullptr},
          {"last", nullptr},     {"cell", cell},
          {"unavailable", true}, {"waiting_for", fmt::format("cell {}, which does not answer", cell)}};
}

void mark_cell(Json& list, cluster::CellNumber cell) {
  for (Json& each : list) each["cell"] = cell;
}

void append(Json& list, const Json& more) { list.insert(list.end(), more.begin(), more.end()); }

Json cell_json(cluster::CellNumber number, bool answers, bool joined, bool serves) {
  return {{"cell", number}, {"answers", answers}, {"joined", joined}, {"serves", serves}};
}

// Adds one cell's own status to the cluster's.
void add_cell_status(Json& all, cluster::CellNumber number, const Json& one) {
  for (const char* sentences : {"problems", "warnings", "refusals"}) {
    for (const Json& sentence : one.at(sentences))
      all[sentences].push_back(fmt::format("in cell {}, {}", number, sentence.get<std::string>()));
  }
  append(all["peers"], one.at("peers"));
  append(all["jobs"], one.at("jobs"));
  for (const char* count : {"refused_jobs", "room_for_jobs"}) {
    if (one.at(count).is_number()) all[count] = all.value(count, std::size_t{0}) + one.at(count).get<std::size_t>();
  }
  const auto margin = [](const Json& survives) {
    return std::pair<int, bool>(survives.at("peers"), survives.at("zone"));
  };
  if (margin(one.at("survives")) < margin(all["survives"])) all["survives"] = one.at("survives");
  all["repairing"] = all["repairing"] == true || one.at("repairing") == true;
  const auto runs = [](const Json& job) { return job.at("running") == true; };
  all["cells"][number - 1].update({{"answers", true},
                                   {"running_jobs", std::ranges::count_if(one.at("jobs"), runs)},
                                   {"room_for_jobs", one.at("room_for_jobs")}});
}

}  // namespace

cluster::CellNumber cell_of_job(const Call& call, const std::string& job) {
  if (!speaks_for_all(call) || job.empty() || call.status.job(job) != nullptr) return 0;
  return call.services.backend.cell_of(job);
}

Response relay_to_cell(const Call& call, cluster::CellNumber cell) {
  const cluster::CellState* state = call.status.cells.other(cell);
  return relay(call, state == nullptr ? std::vector<std::string>() : state->live, cell,
               is_in_lost_cell(call.job, cell));
}

std::optional<Response> pass_order_on(const Call& call, const Json& order) {
  if (!speaks_for_all(call) || !order.is_object()) return std::nullopt;
  const auto text = [&](const char* name) {
    return order.value(name, Json()).is_string() ? order.value(name, "") : "";
  };
  const cluster::CellState* cell = call.status.cells.other(cell_of_job(call, text("job")));
  for (const cluster::CellState& other : call.status.cells.others) {
    if (std::ranges::count(other.peers, text("peer")) > 0) cell = &other;
  }
  if (cell == nullptr) return std::nullopt;
  // A cell whose ledger is down may be waiting for this very order.
  const std::string path = fmt::format("{}?{}={}", call.request.path, kCellMark, cell->number);
  for (const wire::Address& address : cell->is_lost() ? cell->peers : cell->live) {
    const Client peer(address, call.services.credentials);
    try {
      peer.get("/healthz", std::chrono::seconds(1));
    } catch (const Unreachable&) {
      continue;
    }
    return Response{.type = "application/json", .body = peer.post(path, order, kOrderPatience)};
  }
  throw Refusal(Code::conflict, fmt::format("the order is for cell {}, which does not answer", cell->number));
}

void add_cells_to_jobs(const Call& call, Json& body) {
  const cluster::CellsView& cells = call.status.cells;
  if (cells.own == 0) return;
  mark_cell(body["jobs"], cells.own);
  if (call.is_for_own_cell() || call.request.query.contains("groups")) return;
  Json& lacking = body["lacking_cells"] = Json::array();
  if (!call.job.empty()) {
    const cluster::CellNumber cell = cell_of_job(call, call.job);  // which has not answered
    if (cell == 0) return;
    lacking.push_back(cell);
    body["jobs"] = Json::array({unavailable_entry(call.job, cell)});
    return;
  }
  std::map<std::string, Json> jobs;
  // A job that one cell has refused may since have been admitted by another.
  const auto add = [&](const Json& job) {
    Json& known = jobs[job.at("job")];
    if (known.is_null() || !known.value("admitted", true)) known = job;
  };
  std::ranges::for_each(body["jobs"], add);
  const auto answers = call.services.jobs_of_cells.get(cells);
  for (const cluster::CellState& cell : cells.others) {
    if (answers->given.contains(cell.number)) {
      std::ranges::for_each(answers->given.at(cell.number).at("jobs"), add);
      continue;
    }
    lacking.push_back(cell.number);
    for (const std::string& name : call.services.backend.names_in(cell.number))
      add(unavailable_entry(name, cell.number));
  }
  Json& list = body["jobs"] = Json::array();
  for (auto& [name, job] : jobs) list.push_back(std::move(job));
}

void add_cells_to_status(const Call& call, Json& body) {
  const cluster::CellsView& cells = call.status.cells;
  if (cells.own == 0) return;
  mark_cell(body["peers"], cells.own);
  mark_cell(body["jobs"], cells.own);
  append(body["problems"], cells.problems);
  body["cell"] = cells.own;
  Json list = Json::array();
  const cluster::CellNumber count = std::max(cells.own, cells.others.empty() ? 0 : cells.others.back().number);
  for (cluster::CellNumber number = 1; number <= count; ++number) {
    const cluster::CellState* other = cells.other(number);
    list.push_back(number == cells.own
                       ? cell_json(number, true, cells.joined, cells.serves)
                       : cell_json(number, other != nullptr && !other->is_lost(), other != nullptr && other->joined,
                                   other != nullptr && other->serves));
  }
  body["cells"] = std::move(list);
  if (call.is_for_own_cell()) return;

  const Json own = body;
  for (const char* merged : {"problems", "warnings", "refusals", "peers", "jobs"}) body[merged] = Json::array();
  body.update({{"refused_jobs", 0}, {"room_for_jobs", 0}});
  const auto answers = call.services.status_of_cells.get(cells);
  for (cluster::CellNumber number = 1; number <= count; ++number) {
    const cluster::CellState* other = cells.other(number);
    if (number == cells.own || answers->given.contains(number)) {
      add_cell_status(body, number, number == cells.own ? own : answers->given.at(number));
    } else if (other != nullptr) {
      const std::string failure = answers->failures.contains(number) ? answers->failures.at(number) : "";
      body["problems"].insert(body["problems"].begin(), lost_cell(number, failure));
      body["cells"][number - 1]["answers"] = false;
      body["survives"] = {{"peers", 0}, {"zone", false}, {"text", "What that cell can survive is not known."}};
      for (const wire::Address& peer : other->peers) {
        body["peers"].push_back(peer_json({.address = peer}));
        body["peers"].back()["cell"] = number;
      }
    }
  }
  std::ranges::stable_sort(body["jobs"].get_ref<Json::array_t&>(), {}, [](const Json& job) -> const std::string& {
    return job.at("job").get_ref<const std::string&>();
  });
}

}  // namespace holdup::api
