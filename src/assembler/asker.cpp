#include "assembler/asker.hpp"

#include <algorithm>
#include <set>

#include "cluster/asking_order.hpp"
#include "cluster/call_while.hpp"

namespace holdup::assembler {
namespace {

constexpr Nanos kWakeEvery = 100 * kMillisecond;
// Even a slow peer takes a short step on a slice that it has decoded sooner than another could decode it.
constexpr Nanos kSlowPeerPatience = 400 * kMillisecond;

}  // namespace

Asker::Asker(cluster::Context& context, cluster::Ref<cluster::Manifest> manifest)
    : context_(context), manifest_(std::move(manifest)) {}

bool Asker::has_answered(const wire::Address& peer, SliceId slice) const {
  const auto found = answered_by_.find(slice);
  return found != answered_by_.end() && found->second == peer;
}

bool Asker::published() const {
  const cluster::Job* job = context_.ledger().job(manifest_->spec.job);
  return job != nullptr && job->head >= manifest_->spec.window;
}

std::vector<wire::Address> Asker::candidates(const cluster::SliceManifest& slice) const {
  std::vector<wire::Address> peers;
  if (const auto span = context_.ledger().span_of(window_of(slice.slice))) {
    for (const wire::Seat& seat : cluster::asking_order(context_, *span, slice.stream, slice.slice))
      peers.push_back(seat.peer);
  }
  if (std::ranges::count(peers, context_.self.peer) == 0) peers.push_back(context_.self.peer);
  std::erase_if(peers, [&](const wire::Address& peer) { return !context_.roll.health(peer); });
  std::ranges::stable_sort(peers, {}, [&](const wire::Address& peer) {
    return std::tuple(!context_.roll.responsive(peer), !has_answered(peer, slice.slice), !context_.roll.near(peer));
  });
  return peers;
}

wire::Task<std::optional<std::string>> Asker::ask(cluster::Ask request, const GiveUp& give_up) {
  if (!cluster::is_split(context_, request.slice) && analysis::is_rehearsal(request.question)) co_return std::string();
  const SliceId slice = request.slice.slice;
  request.window = manifest_->spec.window;
  std::optional<std::string> answer;
  std::set<wire::Address> pending;
  wire::Promise<bool> news;
  const auto put = [&](wire::Address peer, bool only_if_held) -> wire::Task<> {
    request.only_if_held = only_if_held;
    pending.insert(peer);
    auto reply = co_await cluster::call_while(context_, peer, request, cluster::Ask::kTimeout, [] { return true; });
    pending.erase(peer);
    if (reply) {
      answer = std::move(reply->answer);
      last_to_answer_ = answered_by_[slice] = peer;
    }
    context_.loop.post([woken = news] { woken.set(true); });
  };
  wire::Scope calls;

  const auto near = [&](const wire::Address& peer) { return context_.roll.near(peer); };
  const auto responsive = [&](const wire::Address& peer) { return context_.roll.responsive(peer); };
  const auto live = [&](const wire::Address& peer) { return context_.roll.health(peer).has_value(); };
  // Sources pass over a slow holder, so the first may lack what the second has whole. Those that are near get a chance
  // to answer from their own disks, before anyone is made to fetch.
  const std::vector<wire::Address> all = candidates(request.slice);
  std::vector<wire::Address> peers;
  std::ranges::copy_if(all, std::back_inserter(peers), [&](const wire::Address& peer) {
    return near(peer) || (responsive(peer) && has_answered(peer, slice));
  });
  const std::size_t chances = peers.size();
  peers.insert(peers.end(), all.begin(), all.end());
  std::size_t tried = 0;
  Nanos tried_at = 0;
  const auto worth_hedging = [&] {
    return std::ranges::none_of(pending, responsive) || (context_.loop.now() - tried_at >= kSlowPeerPatience &&
                                                         std::ranges::none_of(pending, near) && near(peers[tried]));
  };
  while (!answer) {
    if (published() || give_up()) co_return std::nullopt;
    const wire::Promise<bool> woken = news = {};
    while (tried < peers.size() && pending.contains(peers[tried])) ++tried;
    if (tried < peers.size() && worth_hedging()) {
      if (!pending.empty()) ++context_.counters.questions_hedged;
      calls.spawn(put(peers[tried], tried < chances));
      ++tried;
      tried_at = context_.loop.now();
    } else if (std::ranges::none_of(pending, live)) {
      has_failed_ = true;
      co_return std::nullopt;
    }
    context_.loop.after(kWakeEvery, [woken] { woken.set(false); });
    co_await woken;
  }
  co_return answer;
}

wire::Task<std::optional<std::vector<std::string>>> Asker::ask_all(std::vector<cluster::Ask> requests, GiveUp give_up) {
  // An early answer's manifest is not in the ledger, and its work must keep nobody from publishing the window.
  const bool is_sealed = manifest_->revision != 0;
  const auto claim =
      is_sealed && !has_failed_ ? context_.roll.claim({manifest_->stream, manifest_->spec.window}) : nullptr;
  std::vector<std::string> answers(requests.size());
  std::size_t awaited = requests.size();
  const wire::Promise<bool> all_answered;
  const auto put = [&](std::size_t i) -> wire::Task<> {
    std::optional<std::string> answer = co_await ask(std::move(requests[i]), give_up);
    if (answer) answers[i] = std::move(*answer);
    if (!answer || --awaited == 0) {
      context_.loop.post([all_answered, answered = answer.has_value()] { all_answered.set(answered); });
    }
  };
  wire::Scope calls;
  for (std::size_t i = 0; i < requests.size(); ++i) calls.spawn(put(i));
  if (!co_await all_answered) co_return std::nullopt;
  co_return answers;
}

}  // namespace holdup::assembler
