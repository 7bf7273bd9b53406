#include "traces/trace.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "traces/analyzer.hpp"
#include "traces/sample_fields.hpp"

namespace holdup::traces {
namespace {

using segment::Kind;

constexpr Nanos kMinute = 60 * kSecond;
// Each process of a live job has a limit of its own.
constexpr std::size_t kMaxExportedOperators = std::size_t{16} * kMaxOperators;

void check_name(std::string_view name) {
  if (name.size() > kMaxNameBytes) {
    throw Error(fmt::format("a name is {} bytes long, and the limit is {}", name.size(), kMaxNameBytes));
  }
  if (name.find('\0') != name.npos) throw Error("a name holds the character U+0000");
}

}  // namespace

void Trace::make_elastic() {
  // Files that were joined together may each begin so.
  if (!is_elastic_ && (is_export_ || !workers_.empty()))
    throw Error("a job can only be called elastic in the first line");
  is_elastic_ = true;
}

segment::OpId Trace::op(std::string_view name) {
  if (const auto found = op_ids_.find(name); found != op_ids_.end()) return found->second;
  check_name(name);
  const std::size_t most = is_export_ ? kMaxExportedOperators : kMaxOperators;
  if (op_names_.size() > most) throw Error(fmt::format("there are more than {} operators", most));
  op_names_.emplace_back(name);
  return op_ids_[op_names_.back()] = static_cast<segment::OpId>(op_names_.size() - 1);
}

std::uint32_t Trace::frame(std::string_view text, FrameText holds) {
  if (holds == kOneFrame) check_name(text);
  const auto [found, is_new] = frame_labels_.try_emplace(std::string(text), frames_.size());
  if (is_new) frames_.push_back(&found->first);
  return found->second;
}

segment::Vitals Trace::vitals_in(const Event& frame) const {
  const std::string& text = *frames_[frame.label];
  if (frame.value == kPackedSamples) return {.samples = unpack_samples(text)};
  if (frame.value == kPackedTransfers) return {.transfers = unpack_transfers(text)};
  if (frame.value == kPackedMark) return {.planned = unpack_mark(text)};
  return {.frame = text};
}

void Trace::name(WorkerId worker, const segment::Names& names) {
  Worker& known = count_worker(worker);
  for (const auto field : {&segment::Names::worker, &segment::Names::process, &segment::Names::host}) {
    check_name(names.*field);
    if ((names.*field).empty()) continue;
    known.is_renamed |= known.life != kNoLife && !(known.names.*field).empty() && known.names.*field != names.*field;
    known.names.*field = names.*field;
  }
  if (known.life != kNoLife && !lives_[known.life].ended && !known.is_renamed) lives_[known.life].names = known.names;
}

void Trace::add(const Event& event) {
  // Nothing here branches on the kind, which no processor could predict.
  constexpr auto bit = [](Kind kind) { return 1U << static_cast<unsigned>(kind); };
  const std::uint32_t names_worker = (bit(event.kind) & (bit(Kind::send) | bit(Kind::recv) | bit(Kind::wait_on))) != 0;
  // An export says how many workers there are, and a live job may name one that it does not have.
  const std::uint32_t needs_worker = names_worker | std::uint32_t{event.kind == Kind::awaits};
  const WorkerId highest = is_export_ ? event.worker : std::max(event.worker, event.peer & -needs_worker);
  if (!is_elastic_ && highest >= workers_.size()) count_worker(highest);
  Worker& worker = is_elastic_ ? count_worker(event.worker) : workers_[event.worker];
  if (worker.life != kNoLife && event.time < lives_[worker.life].events.last()) {
    throw Error(fmt::format("worker {} goes back in time by {} ns; each worker's lines must be in time order",
                            event.worker, lives_[worker.life].events.last() - event.time));
  }
  if (worker.is_renamed && !lives_[worker.life].ended && !is_export_ && !is_vital(event.kind)) {
    lives_[worker.life].events.append({event.time, event.worker, Kind::end});
    lives_[worker.life].ended = true;
  }
  if (worker.life == kNoLife || lives_[worker.life].ended) {
    if (worker.life != kNoLife && (event.kind == Kind::end || is_vital(event.kind))) return;
    if (is_export_) throw Error(fmt::format("the export has no line that begins worker {}", event.worker));
    add_life({event.worker, worker.life == kNoLife ? 1 : lives_[worker.life].key.incarnation + 1}, event.time);
  }
  if (event.time >= worker.noted_until) {
    minutes_.try_emplace(event.time / kMinute, event);
    worker.noted_until = (event.time / kMinute + 1) * kMinute;
  }
  worker.peers[names_worker + (event.kind == Kind::recv)].set(event.peer % kPeerBits);
  Life& life = lives_[worker.life];
  life.events.append(event);
  life.ended = event.kind == Kind::end || event.kind == kCease;
  events_ += is_vital(event.kind) || is_detail(event.kind) ? 0 : 1;
}

void Trace::close() {
  if (awaits_last_note_) throw Error("the export is cut short; export or copy it again");
  if (is_export_ ? windows_.empty() : lives_.empty()) throw Error("it has no events");
  is_export_ ? refuse_lives_beyond_windows() : refuse_gaps();
  if (is_export_) refuse_unended_lives();
  // Names that follow a worker's last `end` can only be meant for the life that it ended.
  for (const Worker& worker : workers_) {
    if (worker.life != kNoLife && !worker.is_renamed) lives_[worker.life].names = worker.names;
  }
  Nanos first = kLatestTime, last = 0;
  for (const Life& life : lives_) {
    first = std::min(first, life.first);
    last = std::max(last, life.events.last());
  }
  length_ = std::max<Nanos>(0, last - first);
  std::ranges::stable_sort(lives_, {},
                           [](const Life& life) { return std::tuple(life.generation, life.key.worker, life.first); });
}

void Trace::begin_export(std::string previous_report, bool has_last_note) {
  if (is_export_ || !lives_.empty()) throw Error("an export begins here, so it must be a file of its own");
  is_export_ = true;
  awaits_last_note_ = has_last_note;
  previous_report_ = std::move(previous_report);
}

void Trace::add_window(const analysis::WindowSpec& spec) {
  check_window(spec, windows_.empty() ? nullptr : &windows_.back());
  if (!windows_.empty() && windows_.back().generation != spec.generation) {
    latest_lives_.clear();
    workers_.assign(workers_.size(), {});
  }
  if (std::exchange(is_elastic_, spec.is_elastic()) != spec.is_elastic()) {
    latest_lives_.clear();
    workers_.clear();
    places_.clear();
  }
  if (!is_elastic_) count_worker(spec.workers - 1);
  windows_.push_back(spec);
}

void Trace::begin_life(segment::Key key, const segment::Names& names, Nanos time, const segment::State& opening) {
  if (windows_.empty()) throw Error("the export's first lines are missing");
  count_worker(key.worker) = {};
  name(key.worker, names);
  latest_lives_[key] = lives_.size();
  Life& life = add_life(key, time);
  life.generation = windows_.back().generation;
  life.opening = opening;
  add(clock_change(time, key.worker, {}));
}

void Trace::select(segment::Key key) {
  const auto found = latest_lives_.find(key);
  if (found == latest_lives_.end())
    throw Error(fmt::format("the export has no line that begins worker {}", key.worker));
  count_worker(key.worker) = {found->second, lives_[found->second].names};
}

void Trace::refuse_gaps() const {
  const auto gap = std::ranges::adjacent_find(minutes_, [this](const auto& a, const auto& b) {
    const Nanos moment = (a.first + 1) * kMinute;
    const auto lives_then = [&](const Life& life) { return life.first < moment && life.events.last() > moment; };
    return b.first * kMinute - moment > kMaxTraceGap && (!is_elastic_ || std::ranges::any_of(lives_, lives_then));
  });
  if (gap != minutes_.end()) {
    const Event &before = gap->second, &after = std::next(gap)->second;
    throw Error(fmt::format(
        "nothing happens for {} minutes, between worker {} at t={} and worker {} at t={}, and the limit is {}; "
        "correct those times, or split the trace there",
        (after.time - before.time) / kMinute, before.worker, before.time, after.worker, after.time,
        kMaxTraceGap / kMinute));
  }
}

// An export has gaps where its job or cluster was down, but no life goes on through one.
void Trace::refuse_lives_beyond_windows() const {
  for (const Life& life : lives_) {
    if (life.events.last() - life.first <= std::ssize(windows_) * kWindowLength + kMaxTraceGap) continue;
    throw Error(
        fmt::format("worker {} lives from t={} to t={}, far longer than the export's windows; correct those times",
                    life.key.worker, life.first, life.events.last()));
  }
}

// An export's last lines say of each worker that still runs that its segments cease.
void Trace::refuse_unended_lives() const {
  const auto unended = std::ranges::find(lives_, false, &Life::ended);
  if (unended == lives_.end()) return;
  throw Error(
      fmt::format("the export is cut short: worker {} has no last line; export or copy it again", unended->key.worker));
}

std::uint32_t Trace::find_place(WorkerId worker) const {
  const auto found = places_.find(worker);
  return found == places_.end() ? workers() : found->second;
}

Trace::Worker& Trace::count_worker(WorkerId worker) {
  if (const WorkerId end = is_elastic_ ? kWorkerNumbers : kMaxWorkers; worker >= end) {
    throw Error(
        fmt::format("worker {} is past the limit; workers are numbered 0 to {}{}", worker, end - 1,
                    worker < kWorkerNumbers ? R"(, unless the first line is {"ev":"job","elastic":true})" : ""));
  }
  const std::uint32_t place = is_elastic_ ? places_.try_emplace(worker, workers_.size()).first->second : worker;
  if (place == kMaxLives) throw Error(fmt::format("there are more than {} workers", kMaxLives));
  if (place >= workers_.size()) workers_.resize(place + 1);
  return workers_[place];
}

Life& Trace::add_life(segment::Key key, Nanos first) {
  if (lives_.size() == kMaxLives) throw Error(fmt::format("workers start more than {} times", kMaxLives));
  Worker& worker = count_worker(key.worker);
  worker.life = lives_.size();
  worker.is_renamed = false;
  return lives_.emplace_back(Life{key, worker.names, Spool(*scratch_, key.worker), first});
}

}  // namespace holdup::traces
