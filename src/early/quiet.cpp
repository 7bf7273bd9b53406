#include "early/quiet.hpp"

#include "early/heard.hpp"

namespace holdup::early {

wire::Task<Quiet> find_quiet(cluster::Context& context, const Draft& draft) {
  std::vector<wire::SourceId> late;
  late.reserve(draft.late_sources.size());
  for (const auto& [source, workers] : draft.late_sources) late.push_back(source);
  const Heard heard = co_await ask_who_is_heard(context, std::move(late));
  if (!heard.is_sure) co_return Quiet();

  std::set<WorkerId> alive;
  for (const auto& [source, workers] : draft.late_sources) {
    if (heard.sources.contains(source)) alive.insert(workers.begin(), workers.end());
  }
  Quiet quiet{draft.manifest.spec.late, heard.punctual.size() < heard.sources.size()};
  std::erase_if(quiet.workers, [&](WorkerId worker) { return alive.contains(worker); });
  co_return quiet;
}

}  // namespace holdup::early
