#include "assembler/asker.hpp"

#include <algorithm>

#include "base/median.hpp"

namespace holdup::assembler {
namespace {

constexpr Nanos kAskTimeout = 30 * kSecond;
constexpr Nanos kWakeEvery = 100 * kMillisecond;
constexpr Nanos kLeastPatience = 400 * kMillisecond;
constexpr Nanos kShunFor = 10 * kSecond;

// A question's entry among a peer's unanswered ones. It goes when the call is cancelled, too.
class Unanswered {
 public:
  Unanswered(std::multiset<Nanos>& all, Nanos asked_at) : all_(all), own_(all.insert(asked_at)) {}
  Unanswered(const Unanswered&) = delete;
  ~Unanswered() { all_.erase(own_); }

 private:
  std::multiset<Nanos>& all_;
  std::multiset<Nanos>::iterator own_;
};

}  // namespace

Asker::Asker(cluster::Context& context) : context_(context) {}

std::vector<wire::Address> Asker::candidates(const cluster::SliceManifest& slice) {
  std::vector<wire::Address> peers;
  if (const auto span = context_.ledger().span_of(window_of(slice.slice))) {
    for (const wire::Seat& seat : span->holders(slice.stream, slice.slice)) peers.push_back(seat.peer);
  }
  if (std::ranges::count(peers, context_.self.peer) == 0) peers.push_back(context_.self.peer);
  std::erase_if(peers, [&](const wire::Address& peer) { return !context_.roll.health(peer); });
  std::ranges::stable_sort(peers, {}, [&](const wire::Address& peer) {
    const bool shunned = standings_[peer].shunned_until > context_.loop.now();
    return std::pair(!context_.roll.responsive(peer), shunned || !context_.roll.near(peer));
  });
  return peers;
}

Nanos Asker::patience() const {
  std::vector<Nanos> times;
  for (const auto& [peer, standing] : standings_) {
    const Nanos waited = standing.unanswered.empty() ? 0 : context_.loop.now() - *standing.unanswered.begin();
    if (standing.slowest_answer + waited > 0) times.push_back(std::max(standing.slowest_answer, waited));
  }
  if (times.size() < 2) return kSecond;
  return std::max(kLeastPatience, 4 * lower_median(times));
}

wire::Task<std::optional<std::string>> Asker::ask(cluster::Ask request) {
  std::optional<std::string> answer;
  std::set<wire::Address> pending;
  wire::Promise<bool> news;
  const auto put = [&](wire::Address peer, bool only_if_held) -> wire::Task<> {
    request.only_if_held = only_if_held;
    const Nanos asked_at = context_.loop.now();
    pending.insert(peer);
    const Unanswered entry(standings_[peer].unanswered, asked_at);
    auto reply = co_await wire::call(context_.network, peer, request, kAskTimeout);
    pending.erase(peer);
    if (reply) {
      Nanos& slowest = standings_[peer].slowest_answer;
      slowest = std::max(context_.loop.now() - asked_at, slowest - slowest / 32);
      answer = std::move(reply->answer);
    }
    context_.loop.post([woken = news] { woken.set(true); });
  };
  wire::Scope calls;

  const auto near = [&](const wire::Address& peer) { return context_.roll.near(peer); };
  // Sources pass over a slow holder, so the first may lack what the second has whole. Those that are near get a chance
  // to answer from their own disks, before anyone is made to fetch.
  const std::vector<wire::Address> all = candidates(request.slice);
  std::vector<wire::Address> peers;
  std::ranges::copy_if(all, std::back_inserter(peers), near);
  const std::size_t chances = peers.size();
  peers.insert(peers.end(), all.begin(), all.end());
  std::size_t tried = 0;
  Nanos tried_at = 0;
  const auto responsive = [&](const wire::Address& peer) { return context_.roll.responsive(peer); };
  const auto live = [&](const wire::Address& peer) { return context_.roll.health(peer).has_value(); };
  const auto worth_hedging = [&] {
    return context_.loop.now() - tried_at >= patience() || std::ranges::none_of(pending, responsive) ||
           (std::ranges::none_of(pending, near) && near(peers[tried]));
  };
  while (!answer) {
    const wire::Promise<bool> woken = news = {};
    while (tried < peers.size() && pending.contains(peers[tried])) ++tried;
    if (tried < peers.size() && worth_hedging()) {
      if (!pending.empty()) ++context_.counters.questions_hedged;
      calls.spawn(put(peers[tried], tried < chances));
      ++tried;
      tried_at = context_.loop.now();
    } else if (std::ranges::none_of(pending, live)) {
      co_return std::nullopt;
    }
    context_.loop.after(kWakeEvery, [woken] { woken.set(false); });
    co_await woken;
  }
  if (pending.contains(peers.front())) standings_[peers.front()].shunned_until = context_.loop.now() + kShunFor;
  co_return answer;
}

wire::Task<std::optional<std::vector<std::string>>> Asker::ask_all(std::vector<cluster::Ask> requests) {
  std::vector<std::string> answers(requests.size());
  std::size_t awaited = requests.size();
  const wire::Promise<bool> all_answered;
  const auto put = [&](std::size_t i) -> wire::Task<> {
    std::optional<std::string> answer = co_await ask(std::move(requests[i]));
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
