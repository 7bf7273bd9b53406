// A job's objectives: those that hold now, and the order that sets them.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "analysis/objectives/terms.hpp"
#include "analysis/report/json.hpp"
#include "api/routes.hpp"

namespace holdup::api {
namespace {

Response answer_with_objectives(const Call& call, const std::string& job, const std::optional<std::string>& ordered) {
  const ObjectiveTexts texts = call.services.backend.update_objectives(job, ordered);
  const std::string& text = texts.ordered.empty() ? texts.of_job : texts.ordered;
  const analysis::Objectives objectives = analysis::parse_objectives(text);
  Json list = Json::array();
  for (const auto& [measure, limit] : objectives.limits) {
    list.push_back(
        {{"name", analysis::kMeasureNames.at(static_cast<std::size_t>(measure))}, {"limit", analysis::decimal(limit)}});
  }
  return json_response({{"job", job},
                        {"objectives", std::move(list)},
                        {"for_s", objectives.for_windows},
                        {"problems", objectives.problems},
                        {"set_by_command", texts.ordered},
                        {"set_by_job", texts.of_job}});
}

}  // namespace

Response get_objectives(const Call& call) try {
  return answer_with_objectives(call, call.job, std::nullopt);
} catch (const Error& error) {
  const bool is_unknown = call.status.ready && call.status.job(call.job) == nullptr;
  throw Refusal(is_unknown ? Code::not_found : Code::unavailable, error.what());
}

Response order_objectives(const Call& call, const std::string& job, const std::string& text) {
  const analysis::Objectives objectives = analysis::parse_objectives(text);
  if (!objectives.problems.empty())
    throw Refusal(Code::bad_request, fmt::format("{}", fmt::join(objectives.problems, "; ")));
  if (objectives.limits.empty() && !text.empty() && text != analysis::kNoObjectives)
    throw Refusal(Code::bad_request, R"(give objectives such as "latency=2s", or "none", or "" for the job's own)");
  try {
    return answer_with_objectives(call, job, text);
  } catch (const Error& error) {
    throw Refusal(Code::conflict, error.what());
  }
}

}  // namespace holdup::api
