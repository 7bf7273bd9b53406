#include "early/quiet.hpp"

#include "early/heard.hpp"

namespace holdup::early {

wire::Task<std::vector<WorkerId>> find_quiet(cluster::Context& context, const Draft& draft) {
  std::vector<wire::SourceId> late;
  late.reserve(draft.late_sources.size());
  for (const auto& [source, workers] : draft.late_sources) late.push_back(source);
  const Heard heard = co_await ask_who_is_heard(context, std::move(late));

  std::set<WorkerId> alive;
  for (const auto& [source, workers] : draft.late_sources) {
    if (heard.sources.contains(source)) alive.insert(workers.begin(), workers.end());
  }
  std::vector<WorkerId> quiet = draft.manifest.spec.late;
  std::erase_if(quiet, [&](WorkerId worker) { return !heard.is_sure || alive.contains(worker); });
  co_return quiet;
}

}  // namespace holdup::early
