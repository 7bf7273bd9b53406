#include "holder/canvasser.hpp"

#include "base/limits.hpp"
#include "cluster/call_while.hpp"
#include "cluster/inability.hpp"

namespace holdup::holder {
namespace {

// A worker's totals as they come, unpacked, joined and packed again.
constexpr std::size_t kCanvassBytesPerSegment = 4 * kKiB;
// Later windows wait while canvasses take more than this part of the memory for slices.
constexpr std::size_t kCanvassPart = 4;
constexpr Nanos kRetryCanvassAfter = 20 * kMillisecond;
// Even a slow peer mostly answers for its part sooner than this one could fetch it.
constexpr Nanos kSlowPartPatience = 400 * kMillisecond;

}  // namespace

wire::Task<std::optional<std::string>> Canvasser::answer(const cluster::Ask& request,
                                                         std::shared_ptr<const Layout> layout) {
  const std::size_t count = layout->segments.size();
  const auto must_wait = [&] {
    return *segments_ > 0 && (*segments_ + count) * kCanvassBytesPerSegment > context_.memory.slices / kCanvassPart &&
           cache_.turn(request.slice.stream, request.window).value_or(0) > 0;
  };
  while (must_wait()) co_await wire::sleep(context_.loop, kRetryCanvassAfter);
  *segments_ += count;
  const std::shared_ptr<void> counted(nullptr, [segments = segments_, count](void*) { *segments -= count; });
  std::optional<std::string> bytes;
  try {
    bytes = co_await canvass(request, std::move(layout));
    if (bytes && bytes->size() > kMaxFrameBytes / 2) throw cluster::Unable{analysis::Unanalysed::too_large};
  } catch (const cluster::Unable& unable) {
    bytes = cluster::to_answer(unable);
  }
  co_return bytes;
}

wire::Task<std::optional<std::string>> Canvasser::canvass(const cluster::Ask& request,
                                                          std::shared_ptr<const Layout> layout) {
  const auto compute = [&](std::function<void()> step) {
    auto work = [&crashes = context_.crashes, stream = request.slice.stream, slice = request.slice.slice,
                 step = std::move(step)] { cluster::attempt(crashes, stream, window_of(slice), step); };
    return wire::offload(context_.loop, wire::Lane::analysis, std::move(work), request.slice.stream);
  };
  const auto state = std::make_shared<std::optional<analysis::Canvass>>();
  const auto begin = [state, layout, slice = request.slice.slice, workers = request.workers,
                      question = request.question] { state->emplace(slice, workers, layout->parts, question); };
  co_await compute(begin);
  while (!state->value().questions().empty()) {
    std::vector<std::string> answers = co_await ask_parts(request, *layout, state->value());
    auto accept = [state, answers = std::move(answers)] { state->value().accept(answers); };
    co_await compute(std::move(accept));
  }
  co_return state->value().take_answer();
}

wire::Task<std::vector<std::string>> Canvasser::ask_parts(const cluster::Ask& request, const Layout& layout,
                                                          const analysis::Canvass& canvass) {
  std::vector<wire::Task<wire::Outcome<cluster::Ask::Reply>>> calls;
  for (const auto& [part, question] : canvass.questions()) {
    cluster::SliceManifest own = cluster::manifest_of(request.slice.stream, request.slice.slice, layout.parts[part]);
    calls.push_back(
        ask_part(layout.peers[part], {{}, std::move(own), request.workers, question, false, request.window, true}));
  }
  auto outcomes = co_await wire::gather(context_.loop, std::move(calls));
  std::vector<std::string> answers;
  for (wire::Outcome<cluster::Ask::Reply>& outcome : outcomes) {
    if (!outcome) throw Error(outcome.failure);
    if (const std::optional<cluster::Unable> unable = cluster::unable_in(outcome->answer))
      throw cluster::Unable{*unable};
    answers.push_back(std::move(outcome->answer));
  }
  co_return answers;
}

wire::Task<wire::Outcome<cluster::Ask::Reply>> Canvasser::ask_part(wire::Address peer, cluster::Ask request) {
  wire::Outcome<cluster::Ask::Reply> outcome;
  const auto worth_awaiting = [&, since = context_.loop.now()] {
    return context_.roll.near(peer) ||
           (context_.roll.responsive(peer) && context_.loop.now() - since < kSlowPartPatience);
  };
  if (peer != context_.self.peer && worth_awaiting()) {
    auto reply = co_await cluster::call_while(context_, peer, request, cluster::Ask::kTimeout, worth_awaiting);
    if (reply) outcome.emplace(std::move(*reply));
  }
  if (outcome) co_return outcome;
  try {
    cluster::Ask::Reply reply = co_await answer_here_(std::move(request));
    outcome.emplace(std::move(reply));
  } catch (const Error& error) {
    outcome.failure = error.what();
  }
  co_return outcome;
}

}  // namespace holdup::holder
