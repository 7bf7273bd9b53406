#include "analysis/report/profile.hpp"

namespace holdup::analysis {
namespace {

constexpr Nanos kProfileStacks = 48;
constexpr std::size_t kProfileFrameBytes = 16 * kKiB;

using TimedStacks = std::vector<std::pair<const SampledStack*, Nanos>>;

// In order of operator.
TimedStacks stacks_on_path(const Case& now) {
  TimedStacks timed;
  for (const auto& [account, charge] : now.path.charges) {
    if (account.activity != Activity::run) continue;
    const std::vector<SampledStack>& stacks = now.seen.workers.at(account.subject).samples.stacks;
    const Nanos each = scale(charge.time, 1, std::ranges::count(stacks, account.object, &SampledStack::op));
    for (const SampledStack& stack : stacks) {
      if (stack.op == account.object && each > 0) timed.emplace_back(&stack, each);
    }
  }
  std::ranges::stable_sort(timed, {}, [](const auto& entry) { return entry.first->op; });
  return timed;
}

// Keeping the heaviest would hide code whose time is spread over many stacks. Picking at even steps through the time
// gives every stack its true weight in a sum of many reports.
TimedStacks thinned(const TimedStacks& timed) {
  Nanos whole = 0;
  for (const auto& [stack, time] : timed) whole += time;
  const Nanos step = whole / kProfileStacks + 1;
  Nanos until_pick = mix(whole, timed.size()) % step;
  TimedStacks picked;
  for (const auto& [stack, time] : timed) {
    for (until_pick -= time; until_pick < 0; until_pick += step) picked.emplace_back(stack, step);
  }
  return picked;
}

// Heaviest first.
TimedStacks without_repeats(const TimedStacks& timed) {
  TimedStacks distinct;
  for (const auto& entry : timed) {
    const auto same = std::ranges::find_if(distinct, [&](const auto& other) {
      return other.first->op == entry.first->op && other.first->frames == entry.first->frames;
    });
    same == distinct.end() ? distinct.push_back(entry) : void(same->second += entry.second);
  }
  std::ranges::stable_sort(distinct, std::greater(), [](const auto& entry) { return entry.second; });
  return distinct;
}

}  // namespace

Json profile_json(const Case& now) {
  if (now.seen.code.empty()) return {};
  const TimedStacks timed = stacks_on_path(now);
  Json frames = Json::array(), stacks = Json::array();
  std::map<std::uint32_t, std::size_t> places;
  std::size_t bytes = 0;
  for (const auto& [stack, time] : without_repeats(std::ssize(timed) > kProfileStacks ? thinned(timed) : timed)) {
    if (of_window(time) == 0) break;
    Json listed = Json::array();
    for (const std::uint32_t frame : stack->frames) {
      if (!places.contains(frame)) {
        if (bytes >= kProfileFrameBytes) break;
        bytes += now.seen.code[frame].size();
        places[frame] = frames.size();
        frames.push_back(now.seen.code[frame]);
      }
      listed.push_back(places[frame]);
    }
    const auto [op, system] = split_op(now.seen.ops[stack->op]);
    Json& entry = stacks.emplace_back(Json{{"op", op}});
    put_unless_empty(entry, "dependency", system);
    entry["frames"] = std::move(listed);
    entry["share"] = decimal(of_window(time));
  }
  if (stacks.empty()) return {};
  return {{"frames", std::move(frames)}, {"stacks", std::move(stacks)}};
}

}  // namespace holdup::analysis
