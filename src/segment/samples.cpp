#include "segment/samples.hpp"

#include <algorithm>
#include <functional>
#include <numeric>
#include <unordered_set>
#include <utility>

#include "segment/bytes.hpp"
#include "segment/names.hpp"

namespace holdup::segment {
namespace {

// Up to this depth every frame is kept. So what is kept of a stack's outer part never depends on its inner part.
constexpr std::size_t kWholeDepth = 48;
constexpr std::size_t kKeptInnermost = 23;

// Outermost first.
std::vector<std::string_view> kept_frames(std::span<const std::string_view> frames, std::size_t own,
                                          std::uint32_t& own_depth) {
  std::vector<std::string_view> kept;
  std::unordered_set<std::string_view> seen;
  for (std::size_t i = frames.size(); i-- > 0;) {
    const bool recurs = frames.size() > kWholeDepth && !seen.insert(frames[i]).second;
    if (i == own) own_depth = kept.size();
    if (i == own || kept.size() < kWholeDepth || !recurs) kept.push_back(frames[i]);
  }
  if (kept.size() <= kMaxStackDepth) return kept;
  constexpr std::size_t kGap = kMaxStackDepth - kKeptInnermost - 1;
  const std::size_t cut = kept.size() - kMaxStackDepth;
  const std::string_view own_frame = kept[own_depth];
  kept.erase(kept.begin() + kGap, kept.begin() + kGap + cut);
  kept[kGap] = "...";
  if (own_depth >= kGap) own_depth = std::max<std::size_t>(own_depth, kGap + 1 + cut) - cut;
  kept[own_depth] = own_frame;
  return kept;
}

bool is_ascii(std::string_view text) {
  return std::accumulate(text.begin(), text.end(), std::uint8_t{0}, std::bit_or<std::uint8_t>()) < 0x80;
}

// Returns how many frames there are.
std::size_t check_frames(const Stack& stack) {
  std::size_t depth = 0, size = 0;
  bool ascii = true;
  for (Reader in(stack.packed); in.left() > 0; ++depth) {
    const std::string_view sizes = in.raw(2), added = in.raw(static_cast<std::uint8_t>(sizes[1]));
    const std::size_t shared = static_cast<std::uint8_t>(sizes[0]);
    require(shared <= size && shared + added.size() <= kMaxStackFrameBytes, "a frame of a stack has a wrong size");
    size = shared + added.size();
    ascii &= is_ascii(added);
  }
  require(depth > 0 && depth <= kMaxStackDepth, "a stack is empty or too deep");
  if (!ascii)
    stack.for_each_frame([](std::string_view frame) { require(is_clean_name(frame), "a frame is not UTF-8"); });
  return depth;
}

}  // namespace

Stack Stack::of(std::span<const std::string_view> frames, std::size_t own, std::string_view remote) {
  Stack stack{.remote = clean_end(remote, kMaxStackFrameBytes)};
  std::string last;
  for (const std::string_view given : kept_frames(frames, own < frames.size() ? own : 0, stack.own_depth)) {
    std::string frame = clean_end(given, kMaxStackFrameBytes);
    const std::size_t shared = std::ranges::mismatch(frame, last).in1 - frame.begin();
    stack.packed += {static_cast<char>(shared), static_cast<char>(frame.size() - shared)};
    stack.packed.append(frame, shared);
    last = std::move(frame);
  }
  return stack;
}

void KeyCounts::add(const KeyCounts& more) {
  records = std::min(records + more.records, kMaxKeyCount);
  std::size_t unmatched = 0;  // the withheld keys before this place have had their turn
  for (const auto& [text, count] : more.heavy) {
    std::size_t place = text.empty() ? unmatched : 0;
    while (place < heavy.size() && heavy[place].first != text) ++place;
    if (place == heavy.size()) heavy.emplace_back(text, 0);
    heavy[place].second += count;
    if (text.empty()) unmatched = place + 1;
  }
  std::ranges::stable_sort(heavy, std::greater(), [](const auto& key) { return key.second; });
  heavy.resize(std::min(heavy.size(), kMaxHeavyKeys));
  std::int64_t left = records;
  for (auto& [text, count] : heavy) left -= count = std::min(count, left);
}

void Samples::add(const Samples& more) {
  for (const Stack& stack : more.stacks) {
    if (stacks.size() < kMaxStacks && !stack.packed.empty()) stacks.push_back(stack);
  }
  for (const KeyCounts& counts : more.keys) {
    auto sum = std::ranges::find(keys, counts.op, &KeyCounts::op);
    if (sum == keys.end() && keys.size() < kMaxKeyedOps) sum = keys.insert(sum, {counts.op});
    if (sum != keys.end()) sum->add(counts);
  }
}

void place_stacks(Samples& samples, const std::function<State(std::uint32_t offset_ns)>& state_at,
                  std::span<const std::string> ops) {
  if (samples.stacks.empty()) return;
  std::vector<Stack> stacks = std::exchange(samples.stacks, {});
  std::ranges::stable_sort(stacks, {}, &Stack::offset_ns);
  for (Stack& stack : stacks) {
    const State state = state_at(stack.offset_ns);
    const bool outside = names_system(state.activity) && state.peer != 0;
    if (state.activity != Activity::run && !outside) continue;
    stack.op = ops[state.op];
    stack.system = ops[outside ? state.peer : 0];
    samples.stacks.push_back(std::move(stack));
  }
}

void write_samples(Writer& out, const Samples& samples) {
  out.number(samples.stacks.size());
  for (const Stack& stack : samples.stacks) {
    out.number(stack.offset_ns);
    for (const std::string* text : {&stack.op, &stack.system, &stack.remote, &stack.packed}) out.text(*text);
    out.number(stack.own_depth);
  }
  out.number(samples.keys.size());
  for (const KeyCounts& counts : samples.keys) {
    out.text(counts.op);
    out.number(counts.records);
    out.number(counts.heavy.size());
    for (const auto& [text, count] : counts.heavy) {
      out.text(text);
      out.number(count);
    }
  }
}

Samples read_samples(Reader& in) {
  Samples samples;
  samples.stacks.resize(in.number(kMaxStacks));
  for (Stack& stack : samples.stacks) {
    stack.offset_ns = in.number(kSliceLength - 1);
    for (std::string* text : {&stack.op, &stack.system, &stack.remote}) *text = read_name(in);
    stack.packed = in.text();
    stack.own_depth = in.number(check_frames(stack) - 1);
  }
  require(std::ranges::is_sorted(samples.stacks, {}, &Stack::offset_ns), "its stacks are out of order");
  samples.keys.resize(in.number(kMaxKeyedOps));
  for (KeyCounts& counts : samples.keys) {
    counts.op = read_name(in);
    std::int64_t left = counts.records = in.number(kMaxKeyCount);
    counts.heavy.resize(in.number(kMaxHeavyKeys));
    for (auto& [text, count] : counts.heavy) {
      text = read_name(in);
      left -= count = in.number(left);
    }
  }
  return samples;
}

}  // namespace holdup::segment
