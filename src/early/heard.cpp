#include "early/heard.hpp"

#include "early/ask_around.hpp"
#include "early/protocol.hpp"

namespace holdup::early {

wire::Task<Heard> ask_who_is_heard(cluster::Context& context, std::vector<wire::SourceId> sources) {
  Heard heard;
  if (sources.empty()) co_return heard;
  std::set<wire::Address> peers;
  for (const auto& [peer, record] : context.ledger().peers) {
    if (record->duty != cluster::Duty::removed) peers.insert(peer);
  }
  ListHeard request;
  request.sources = std::move(sources);
  const cluster::Replies<ListHeard> replies = co_await ask_around(context, peers, std::move(request));
  std::size_t listeners = 0;
  for (const auto& [peer, reply] : replies) {
    listeners += reply.listened ? 1 : 0;
    heard.sources.insert(reply.heard.begin(), reply.heard.end());
    const std::set overdue(reply.overdue.begin(), reply.overdue.end());
    std::ranges::copy_if(reply.heard, std::inserter(heard.punctual, heard.punctual.end()),
                         [&](wire::SourceId source) { return !overdue.contains(source); });
  }
  heard.is_sure = 2 * listeners > peers.size();
  co_return heard;
}

}  // namespace holdup::early
