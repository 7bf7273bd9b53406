#include "early/quiet.hpp"

#include "early/ask_around.hpp"
#include "early/protocol.hpp"

namespace holdup::early {

wire::Task<std::vector<WorkerId>> find_quiet(cluster::Context& context, const Draft& draft) {
  std::vector<WorkerId> quiet = draft.manifest.spec.late;
  if (draft.late_sources.empty()) co_return quiet;
  ListHeard request;
  for (const auto& [source, workers] : draft.late_sources) request.sources.push_back(source);
  std::set<wire::Address> peers;
  for (const auto& [peer, record] : context.ledger().peers) {
    if (record->duty != cluster::Duty::removed) peers.insert(peer);
  }
  const cluster::Replies<ListHeard> replies = co_await ask_around(context, peers, std::move(request));

  std::size_t listeners = 0;
  std::set<WorkerId> alive;
  for (const auto& [peer, reply] : replies) {
    listeners += reply.listened ? 1 : 0;
    for (const wire::SourceId source : reply.heard) {
      const auto found = draft.late_sources.find(source);
      if (found != draft.late_sources.end()) alive.insert(found->second.begin(), found->second.end());
    }
  }
  const bool most_listened = 2 * listeners > peers.size();
  std::erase_if(quiet, [&](WorkerId worker) { return !most_listened || alive.contains(worker); });
  co_return quiet;
}

}  // namespace holdup::early
