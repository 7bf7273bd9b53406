#include "cli/early_answer.hpp"

namespace holdup::cli {

std::string fetch_early_answer(Cluster& cluster, const Json& job) {
  if (!job.at("running")) return "";
  const std::string after = job.at("last").is_null() ? "0" : job.at("last").dump();
  return cluster.get_soonest(api::job_path(job.at("job"), "early") + "after=" + after);
}

}  // namespace holdup::cli
