#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <numeric>

#include "analysis/audit.hpp"
#include "analysis/walk.hpp"

namespace holdup::analysis {
namespace {

// A survey holds at most this many uses of operators, shared out among the workers.
constexpr std::size_t kMaxUses = 131072;
// And this many of its outputs, which are the latest of each worker.
constexpr std::size_t kMaxOutputs = 16384;

}  // namespace

struct Slice::Impl {
  SliceId id;
  std::vector<std::vector<Blob>> segments;  // by worker
  std::atomic<std::size_t> memory = 0;

  std::mutex mutex;  // guards the rest
  std::vector<Timeline> lines;
  Traffic traffic;
  OpNumbers ops;
  std::string survey;  // packed; empty until every timeline is built

  const Timeline& line(WorkerId worker) {
    if (lines.empty()) {
      lines.resize(segments.size());
      traffic.addressed.resize(segments.size());
      traffic.heard.resize(segments.size());
    }
    Timeline& built = lines[worker];
    if (built.waits.empty()) {
      built = build_timeline(id, worker, segments[worker], traffic);
      memory += built.memory_bytes();
    }
    return built;
  }

  std::vector<std::string> number_ops() {
    std::vector<std::string_view> names{""};
    for (const Timeline& line : lines) names.insert(names.end(), line.ops.begin(), line.ops.end());
    std::ranges::sort(names);
    names.erase(std::unique(names.begin(), names.end()), names.end());
    for (const Timeline& line : lines) {
      std::vector<OpId>& numbers = ops.emplace_back();
      for (const std::string& op : line.ops) numbers.push_back(std::ranges::lower_bound(names, op) - names.begin());
    }
    return {names.begin(), names.end()};
  }

  void summarize(WorkerId worker, Survey& into) const {
    const Timeline& line = lines[worker];
    WorkerSummary& summary = into.workers.emplace_back(line.summary);
    summary.op = ops[worker][summary.op];
    summary.addressed = traffic.addressed[worker];
    summary.heard = traffic.heard[worker];
    into.names.insert(into.names.end(), {line.names.worker, line.names.process, line.names.host});

    std::vector<OpUse> uses = line.uses;
    std::erase_if(uses, [](const OpUse& use) { return use.busy == 0 && use.done_runs == 0; });
    for (OpUse& use : uses) use.op = ops[worker][use.op];
    keep_first(uses, kMaxUses / lines.size(),
               [](const OpUse& a, const OpUse& b) { return std::tie(b.busy, a.op) < std::tie(a.busy, b.op); });
    into.uses.insert(into.uses.end(), uses.begin(), uses.end());

    const std::size_t outputs = std::min(line.outputs.size(), std::max<std::size_t>(1, kMaxOutputs / lines.size()));
    into.outputs.insert(into.outputs.end(), line.outputs.end() - outputs, line.outputs.end());
  }

  void build_all() {
    for (WorkerId worker = 0; worker < segments.size(); ++worker) line(worker);
  }

  void take_survey() {
    if (!survey.empty()) return;
    build_all();
    Survey result;
    result.ops = number_ops();
    for (WorkerId worker = 0; worker < segments.size(); ++worker) summarize(worker, result);
    stitch(lines, ops, result);
    survey = pack(result);
    memory += survey.size();
    for (Timeline& line : lines) {
      memory -= line.receives.capacity() * sizeof(Transfer);
      line.receives = std::vector<Transfer>();
    }
  }

  const Timeline& sender_of(const MessageId& message) {
    if (message.from >= segments.size()) throw Error("a look-up names a worker outside the job");
    return line(message.from);
  }

  Records<Sighting> look_up(const LookUp& question) {
    if (!std::ranges::is_sorted(question.earlier)) throw Error("a look-up is not sorted");
    Records<Sighting> sightings;
    for (auto first = question.earlier.begin(); first != question.earlier.end();) {
      const auto last = std::ranges::upper_bound(first, question.earlier.end(), first->from, {}, &MessageId::from);
      std::ranges::copy(look_for(sender_of(*first), {first, last}), std::back_inserter(sightings));
      first = last;
    }
    for (const MessageId& message : question.later) {
      const Transfer* send = sender_of(message).sends.find(message.to, message.ch, message.seq);
      sightings.push_back(send != nullptr ? Sighting{Sighting::Kind::found, send->offset} : Sighting{});
    }
    return sightings;
  }
};

Slice::Slice(SliceId id, std::uint32_t workers, std::vector<Blob> segments) : impl_(std::make_unique<Impl>(id)) {
  impl_->segments.resize(workers);
  for (Blob& blob : segments) {
    const WorkerId worker = segment::peek(blob.view()).key.worker;
    if (worker >= workers) continue;
    impl_->memory += blob.size();
    impl_->segments[worker].push_back(std::move(blob));
  }
}

Slice::~Slice() = default;

std::string Slice::answer(std::string_view question) {
  if (question.size() < 2) throw Error("a question to a slice is too short");
  if (question[0] != kEngine) {
    throw Error(fmt::format("a question from engine {} came to engine {}", int{question[0]}, kEngine));
  }
  const std::string_view body = question.substr(2);
  const std::lock_guard lock(impl_->mutex);
  switch (static_cast<Topic>(question[1])) {
    case Topic::survey:
      impl_->take_survey();
      return impl_->survey;
    case Topic::look_up:
      return pack(impl_->look_up(unpack<LookUp>(body)));
    case Topic::audit:
      impl_->build_all();
      return pack(audit(unpack<Audit>(body), impl_->segments, impl_->lines));
    case Topic::walk: {
      const auto order = unpack<WalkOrder>(body);
      impl_->take_survey();
      return pack(walk(impl_->lines, impl_->ops, order));
    }
  }
  throw Error("a question to a slice has an unknown topic");
}

std::size_t Slice::memory_bytes() const { return impl_->memory; }

}  // namespace holdup::analysis
