#include "traces/trace.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/limits.hpp"

namespace holdup::traces {
namespace {

using segment::Kind;

constexpr Nanos kMinute = 60 * kSecond;

void check_name(std::string_view name) {
  if (name.size() > kMaxNameBytes) {
    throw Error(fmt::format("a name is {} bytes long, and the limit is {}", name.size(), kMaxNameBytes));
  }
}

}  // namespace

segment::OpId Trace::op(std::string_view name) {
  if (const auto found = op_ids_.find(name); found != op_ids_.end()) return found->second;
  check_name(name);
  if (op_names_.size() > kMaxOperators) throw Error(fmt::format("there are more than {} operators", kMaxOperators));
  op_names_.emplace_back(name);
  return op_ids_[op_names_.back()] = static_cast<segment::OpId>(op_names_.size() - 1);
}

void Trace::name(WorkerId worker, const segment::Names& names) {
  count_worker(worker);
  Worker& known = workers_[worker];
  for (const auto field : {&segment::Names::worker, &segment::Names::process, &segment::Names::host}) {
    check_name(names.*field);
    if (!(names.*field).empty()) known.names.*field = names.*field;
  }
  if (known.life != kNoLife && !lives_[known.life].ended) lives_[known.life].names = known.names;
}

void Trace::add(const Event& event) {
  const bool names_worker = event.kind == Kind::send || event.kind == Kind::recv || event.kind == Kind::wait_on;
  const WorkerId highest = std::max(event.worker, names_worker ? event.peer : 0);
  if (highest >= workers_.size()) count_worker(highest);
  Worker& worker = workers_[event.worker];
  if (worker.life != kNoLife && event.time < lives_[worker.life].events.last()) {
    throw Error(fmt::format("worker {} goes back in time by {} ns; each worker's lines must be in time order",
                            event.worker, lives_[worker.life].events.last() - event.time));
  }
  if (worker.life == kNoLife || lives_[worker.life].ended) {
    if (worker.life != kNoLife && event.kind == Kind::end) return;
    begin_life(event);
  }
  if (event.time >= worker.noted_until) {
    minutes_.try_emplace(event.time / kMinute, event);
    worker.noted_until = (event.time / kMinute + 1) * kMinute;
  }
  Life& life = lives_[worker.life];
  life.events.append(event);
  life.ended = event.kind == Kind::end;
  ++events_;
}

void Trace::close() {
  if (lives_.empty()) throw Error("it has no events");
  const auto gap = std::ranges::adjacent_find(
      minutes_, [](const auto& a, const auto& b) { return (b.first - a.first - 1) * kMinute > kMaxTraceGap; });
  if (gap != minutes_.end()) {
    const Event &before = gap->second, &after = std::next(gap)->second;
    throw Error(fmt::format(
        "nothing happens for {} minutes, between worker {} at t={} and worker {} at t={}, and the limit is {}; "
        "correct those times, or split the trace there",
        (after.time - before.time) / kMinute, before.worker, before.time, after.worker, after.time,
        kMaxTraceGap / kMinute));
  }
  // Names that follow a worker's last `end` can only be meant for the life that it ended.
  for (const Worker& worker : workers_) {
    if (worker.life != kNoLife) lives_[worker.life].names = worker.names;
  }
  std::ranges::sort(lives_, {}, &Life::key);
}

void Trace::count_worker(WorkerId worker) {
  if (worker >= kMaxWorkers) {
    throw Error(fmt::format("worker {} is past the limit; workers are numbered 0 to {}", worker, kMaxWorkers - 1));
  }
  if (worker >= workers_.size()) workers_.resize(worker + 1);
}

void Trace::begin_life(const Event& event) {
  if (lives_.size() == kMaxLives) throw Error(fmt::format("workers start more than {} times", kMaxLives));
  Worker& worker = workers_[event.worker];
  const Incarnation incarnation = worker.life == kNoLife ? 1 : lives_[worker.life].key.incarnation + 1;
  worker.life = lives_.size();
  lives_.push_back({{event.worker, incarnation}, worker.names, Spool(*scratch_, event.worker), event.time});
}

}  // namespace holdup::traces
