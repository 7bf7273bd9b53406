// The route that serves a job's early answer, which is no report.
#include "api/routes.hpp"

namespace holdup::api {

Response get_early(const Call& call) {
  const bool is_known = std::ranges::count(call.status.jobs, call.job, &peer::JobState::job) > 0;
  const WindowId last_report = is_known && !call.services.backend.reports().range(call.job) ? 0 : call.held().to;
  const WindowId after = call.request.number("after").value_or(last_report);
  Response response{.type = "application/x-ndjson", .room = call.services.early_answers.take()};
  response.body = call.services.backend.early_answer(call.job, after);
  if (!response.body.empty()) response.body += '\n';
  return response;
}

}  // namespace holdup::api
