#include "cli/early_answer.hpp"

namespace holdup::cli {

std::string fetch_early_answer(Cluster& cluster, const Json& job) {
  std::string line;
  if (!job.at("running")) return line;
  const std::string after = job.at("last").is_null() ? "0" : job.at("last").dump();
  cluster.with_prompt_peer([&](const api::Client& peer, api::Client::Patience patience) {
    try {
      line = peer.get(api::job_path(job.at("job"), "early") + "after=" + after, patience);
    } catch (const api::Refusal&) {
      line.clear();  // the last report will do
    }
  });
  return line;
}

}  // namespace holdup::cli
