#include "api/server.hpp"

#include <fmt/format.h>

#include "api/cell_routes.hpp"
#include "api/compression.hpp"
#include "api/guard.hpp"
#include "api/index.hpp"
#include "api/pinner.hpp"
#include "api/relay.hpp"
#include "api/routes.hpp"
#include "api/web_files.hpp"
#include "wire/address.hpp"

namespace holdup::api {
namespace {

constexpr std::string_view kJobsPath = "/api/v1/jobs/";

struct Route {
  Response (*answer)(const Call&) = nullptr;
  bool needs_reports = true;  // so a peer that has not caught up must not answer it
  Role role = Role::reader;
  bool prefers_reports = false;  // it can do without them, but then has less to give
};

const std::map<std::string, Route, std::less<>> kRoutes{
    {"/api/v1/jobs", {get_jobs}},
    {"/api/v1/answers", {get_answers}},
    {"/api/v1/jobs/*/reports", {get_reports}},
    {"/api/v1/jobs/*/latest", {get_latest}},
    {"/api/v1/jobs/*/early", {get_early}},
    {"/api/v1/jobs/*/stream", {get_stream}},
    {"/api/v1/jobs/*/timeline", {get_timeline}},
    {"/api/v1/jobs/*/incidents", {get_incidents}},
    {"/api/v1/jobs/*/bundle", {get_bundle, false, Role::reader, true}},
    {"/api/v1/jobs/*/refused", {get_refused}},
    {"/api/v1/jobs/*/pins", {get_pins, false}},
    {"/api/v1/jobs/*/objectives", {get_objectives, false}},
    {"/api/v1/pins", {get_own_pins, false}},
    {"/api/v1/status", {get_status, false}},
    {"/api/v1/orders", {post_order, false, Role::administrator}},
    {"/metrics", {get_metrics, false}},
};

// Another peer's request for some of the jobs is part of its own answer, so it must not wait behind this peer's.
constexpr const char* kJobsOfGroups = "/api/v1/jobs?groups";
constexpr const char *kJobsOfCell = "/api/v1/jobs?cell", *kStatusOfCell = "/api/v1/status?cell";
// Their answers grow with the jobs or their history. Each has memory of its own, so that none waits for another.
constexpr std::array kWholeAnswers{"/api/v1/jobs",
                                   "/api/v1/jobs/*/timeline",
                                   "/api/v1/jobs/*/incidents",
                                   "/api/v1/status",
                                   "/metrics",
                                   kJobsOfGroups,
                                   kJobsOfCell,
                                   kStatusOfCell};

std::map<std::string, AnswerMemory> answer_memories(const MemoryBudget& memory) {
  std::map<std::string, AnswerMemory> by_pattern;
  for (const char* pattern : kWholeAnswers) by_pattern.try_emplace(pattern, memory.readers / 16);
  return by_pattern;
}

// Splits a path into its pattern in kRoutes and its job. The job's slashes may be escaped or not. Browsers and
// proxies rewrite the names "." and "..", so a query's `job` takes the place of the path's.
std::pair<std::string, std::string> split_path(const Request& request) {
  const std::string& path = request.path;
  const std::size_t last_slash = path.rfind('/');
  const auto named = request.query.find("job");
  if (path == "/api/v1/jobs" && named != request.query.end()) return {path, named->second};
  if (!path.starts_with(kJobsPath) || last_slash < kJobsPath.size()) return {path, ""};
  return {fmt::format("{}*{}", kJobsPath, path.substr(last_slash)),
          named != request.query.end() ? named->second
                                       : percent_decode(path.substr(kJobsPath.size(), last_slash - kJobsPath.size()))};
}

Response web_file(const std::string& path) {
  static const std::map<std::string, std::string> kTypes{{".css", "text/css"},
                                                         {".html", "text/html"},
                                                         {".js", "text/javascript"},
                                                         {".json", "application/json"},
                                                         {".svg", "image/svg+xml"}};
  const std::string name = path == "/" ? "/index.html" : path == "/api/v1/openapi.json" ? "/openapi.json" : path;
  const auto file = name.starts_with('/') ? web_files().find(name.substr(1)) : web_files().end();
  if (file == web_files().end()) throw Refusal(Code::not_found, "no such path; /api/v1/openapi.json lists them");
  return {Code::ok, kTypes.at(name.substr(name.rfind('.'))) + "; charset=utf-8", std::string(file->second)};
}

// Damage that any thread finds meanwhile shortens the store, so an answer or a refusal stands only if there was none.
Response answer_from_reports(const Route& route, const Call& call) {
  call.require_current();
  try {
    Response response = route.answer(call);
    call.require_current();
    if (const WindowId newest = call.newest_held(); newest != 0) {
      call.services.served.note(call.job, newest);
      if (call.request.query.contains(kRelayedMark)) response.headers[kNewestHeader] = std::to_string(newest);
    }
    return response;
  } catch (const Error&) {
    call.require_current();
    throw;
  }
}

// Nothing if this peer is to answer by itself.
std::optional<Response> answer_of_keeper(const Route& route, const Call& call) try {
  const bool wants_keeper = route.needs_reports || (route.prefers_reports && !call.is_local());
  if (!wants_keeper || call.job.empty() || call.status.serves(call.job) || cell_of_job(call, call.job) != 0)
    return std::nullopt;
  Response response = relay(call);
  if (call.request.query.contains(kRelayedMark))
    response.headers[kNewestHeader] = std::to_string(call.services.served.newest(call.job));
  return response;
} catch (const Refusal& refusal) {
  if (route.needs_reports || refusal.code != Code::unavailable) throw;
  return std::nullopt;
}

// Nothing if the job is not in another cell. The list of jobs says itself that such a cell does not answer.
std::optional<Response> answer_of_other_cell(const Route& route, const Call& call) try {
  const cluster::CellNumber cell = cell_of_job(call, call.job);
  return cell == 0 ? std::nullopt : std::optional(relay_to_cell(call, cell));
} catch (const Refusal& refusal) {
  if (route.answer != get_jobs || refusal.code != Code::unavailable) throw;
  return std::nullopt;
}

void check_method(const Request& request, Role role) {
  const bool posts = role == Role::administrator;
  if (posts ? request.method == "POST" : request.method == "GET" || request.method == "HEAD") return;
  throw Refusal(Code::method_not_allowed, fmt::format("this path takes only {}", posts ? "POST" : "GET"));
}

ServerOptions checked(ServerOptions options) {
  if (!options.credentials && !wire::is_loopback(options.bind_host)) {
    throw Error(
        fmt::format("serving HTTP on {} needs credentials: see `holdup credentials --help`", options.bind_host));
  }
  std::filesystem::create_directories(options.incident_directory);
  std::filesystem::permissions(options.incident_directory, std::filesystem::perms::owner_all);
  return options;
}

}  // namespace

struct Server::Impl {
  Impl(const ServerOptions& options, Backend& backend)
      : guard(options.credentials, options.advertised_host),
        reader_memory(options.memory.readers / 2),  // each text is copied once as it is made
        answer_memory(answer_memories(options.memory)),
        index(backend.reports(), options.incident_directory / "summaries", options.memory.timelines),
        pins(options.incident_directory / "bundles", options.incident_bytes),
        pinner(backend, index, pins, options.credentials),
        services{backend, index, pins, pinner, options.credentials, stopping.get_token(), reader_memory},
        listener(options.bind_host, options.port, options.credentials,
                 [this](const Request& request) { return answer(request); }) {}
  ~Impl() { stopping.request_stop(); }

  Response answer(const Request& request) {
    if (request.path == "/healthz" || request.path == "/readyz") return probe(request);
    const auto [pattern, job] = split_path(request);
    const auto found = kRoutes.find(pattern);
    const Route route = found == kRoutes.end() ? Route{} : found->second;
    guard.admit(request, route.role);
    check_method(request, route.role);
    if (route.answer == nullptr) return compressed(request, web_file(request.path));

    Call call{services, request, services.backend.status(), job};
    if (auto relayed = answer_of_other_cell(route, call)) return compressed(request, std::move(*relayed));
    if (auto relayed = answer_of_keeper(route, call)) return compressed(request, std::move(*relayed));
    const auto make = [&] {
      return compressed(request, route.needs_reports ? answer_from_reports(route, call) : route.answer(call));
    };
    const bool is_of_groups = route.answer == get_jobs && request.query.contains("groups");
    const bool is_of_cell = (route.answer == get_jobs || route.answer == get_status) && call.is_for_own_cell();
    const auto memory = answer_memory.find(is_of_groups ? kJobsOfGroups : is_of_cell ? pattern + "?cell" : pattern);
    if (memory == answer_memory.end()) return make();
    call.status = {};  // many may wait, and for long
    return memory->second.answer([&] {
      call.status = services.backend.status();
      return make();
    });
  }

  // A load balancer needs no token to ask, and without one learns only yes or no.
  Response probe(const Request& request) {
    guard.admit(request, Role::anyone);
    check_method(request, Role::anyone);
    const peer::Status status = request.path == "/readyz" ? services.backend.status() : peer::Status{.ready = true};
    if (status.ready) return {.type = "text/plain", .body = "ok\n"};
    const std::string cause = guard.has_role(request, Role::reader) ? ": " + status.why_not_ready : "";
    return {Code::unavailable, "text/plain", fmt::format("not ready{}\n", cause)};
  }

  std::stop_source stopping;
  Guard guard;
  ReaderMemory reader_memory;
  std::map<std::string, AnswerMemory> answer_memory;
  Index index;
  PinStore pins;
  Pinner pinner;
  Services services;
  Listener listener;  // last, so that its threads end before what they use
};

Server::Server(ServerOptions options, Backend& backend)
    : impl_(std::make_unique<Impl>(checked(std::move(options)), backend)) {}

Server::~Server() = default;

std::uint16_t Server::port() const { return impl_->listener.port(); }

}  // namespace holdup::api
