// A part is a series of entries, each its kind, a worker and an operator, and then a stack or the counts of keys. A
// frame is a number, and the first use of each number is followed by its text.
#include "analysis/slice/sample_survey.hpp"

#include <algorithm>
#include <deque>
#include <unordered_map>

#include "analysis/slice/outside.hpp"
#include "base/limits.hpp"
#include "segment/bytes.hpp"

namespace holdup::analysis {
namespace {

enum class SampleEntry : std::uint8_t { stack, stack_with_remote, keys };

// No entry is begun once those of its kind take this much.
constexpr std::size_t kSurveyedKeyBytes = 256 * kKiB, kSurveyedStackBytes = 192 * kKiB;

class SampleWriter {
 public:
  explicit SampleWriter(std::span<const std::string> ops) : ops_(ops) {}

  void add(WorkerId worker, const segment::KeyCounts& counts) {
    if (!begin(SampleEntry::keys, worker, counts.op)) return;
    out_.number(counts.records);
    out_.number(counts.heavy.size());
    for (const auto& [text, count] : counts.heavy) {
      out_.text(text);
      out_.number(count);
    }
  }

  void add(WorkerId worker, const segment::Stack& stack) {
    const SampleEntry entry = stack.remote.empty() ? SampleEntry::stack : SampleEntry::stack_with_remote;
    if (!begin(entry, worker, stack.system.empty() ? stack.op : join_op(stack.op, stack.system))) return;
    stack.for_each_frame([&](std::string_view frame) { add_frame(frame); });
    if (!stack.remote.empty()) add_frame(std::string(kRemoteFrame) + stack.remote);
    out_.number(0);
    out_.number(stack.own_depth);
  }

  std::string_view bytes() const { return out_.view(); }

 private:
  bool begin(SampleEntry entry, WorkerId worker, const std::string& op) {
    const auto found = std::ranges::lower_bound(ops_, op);
    if (found == ops_.end() || *found != op) return false;
    out_.number(static_cast<std::uint8_t>(entry));
    out_.number(worker);
    out_.number(found - ops_.begin());
    return true;
  }

  void add_frame(std::string_view frame) {
    if (const auto known = numbers_.find(frame); known != numbers_.end()) return out_.number(known->second);
    const std::string& kept = texts_.emplace_back(frame);
    out_.number(numbers_[kept] = texts_.size());
    out_.text(frame);
  }

  std::span<const std::string> ops_;
  segment::Writer out_;
  std::deque<std::string> texts_;
  std::unordered_map<std::string_view, std::uint32_t> numbers_;  // from 1
};

}  // namespace

std::string survey_samples(std::vector<SampledWorker> workers, std::span<const std::string> ops) {
  if (workers.empty()) return "";
  std::ranges::sort(workers, {}, [](const SampledWorker& one) { return std::pair(-one.busy, one.worker); });
  SampleWriter out(ops);
  const auto add_all = [&](auto segment::Samples::*list, std::size_t room) {
    const std::size_t limit = out.bytes().size() + room;
    for (const SampledWorker& one : workers) {
      for (const auto& sample : one.samples->*list) {
        if (out.bytes().size() < limit) out.add(one.worker, sample);
      }
    }
  };
  add_all(&segment::Samples::keys, kSurveyedKeyBytes);
  add_all(&segment::Samples::stacks, kSurveyedStackBytes);
  return std::string(out.bytes());
}

void SampleReader::add(std::string_view part, std::span<const segment::OpId> ops) {
  std::vector<std::uint32_t> places;  // of this part's frames
  segment::KeyCounts counts;
  for (segment::Reader in(part); in.left() > 0 && !ops.empty();) {
    const auto entry = static_cast<SampleEntry>(in.number(static_cast<std::uint8_t>(SampleEntry::keys)));
    const auto id = static_cast<WorkerId>(in.number(kWorkerNumbers));
    const bool keeps = id >= first_ && id < end_;
    const segment::OpId op = ops[in.number(ops.size() - 1)];
    if (entry == SampleEntry::keys) {
      counts.records = in.number(segment::kMaxKeyCount);
      counts.heavy.clear();
      for (std::size_t left = in.number(segment::kMaxHeavyKeys); left > 0; --left) {
        const std::string_view text = in.text();
        const std::uint64_t count = in.number(counts.records);
        if (keeps) counts.heavy.emplace_back(std::string(text), count);
      }
      if (keeps) workers[id].keys[op].add(counts);
      continue;
    }
    std::array<std::uint32_t, segment::kMaxStackDepth + 1> read{};
    std::size_t depth = 0;
    while (const std::size_t number = in.number(depth < read.size() ? places.size() + 1 : 0)) {
      if (number > places.size()) {
        const auto [known, is_new] = places_.emplace(in.text(), frames.size());
        if (is_new) frames.push_back(known->first);
        places.push_back(known->second);
      }
      read[depth++] = places[number - 1];
    }
    if (depth == 0) throw Error("a survey holds an empty stack");
    const auto own_depth = static_cast<std::uint32_t>(in.number(depth - 1));
    if (!keeps) continue;
    workers[id].stacks.push_back(
        {op, {read.begin(), read.begin() + depth}, own_depth, entry == SampleEntry::stack_with_remote});
  }
}

}  // namespace holdup::analysis
