#include "holder/answerer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <mutex>

namespace holdup::holder {
namespace {

// Long enough for the next window's look-ups.
constexpr Nanos kKeepFor = 1500 * kMillisecond;
constexpr Nanos kEvictEvery = 250 * kMillisecond;
// A running survey takes about this many times the bytes of its segments, with them.
constexpr std::size_t kSurveyFactor = 4;

// Each running stream's first slice that the next report is sure to ask about: the last one of the window before.
using Heads = std::map<StreamId, SliceId>;

Heads heads_of(const cluster::LedgerState& ledger) {
  Heads heads;
  for (const auto& [name, job] : ledger.jobs) {
    if (job.needed_from()) heads[job.record->stream] = first_slice(job.first_unpublished()) - 1;
  }
  return heads;
}

// Negative if no report is waiting for it.
SliceId slices_to_go(const Heads& heads, StreamId stream, SliceId slice) {
  const auto head = heads.find(stream);
  return head == heads.end() ? std::numeric_limits<SliceId>::min() : slice - head->second;
}

}  // namespace

// A peer that steps in for a slow assembler repeats its questions, and a slice that has been walked would have to be
// decoded again. Thread-safe.
class Answerer::RememberingSlice {
 public:
  RememberingSlice(SliceId id, std::uint32_t workers, std::vector<Blob> segments)
      : slice_(id, workers, std::move(segments)), survey_bytes_(kSurveyFactor * slice_.memory_bytes()) {}

  std::string answer(const std::string& question) {
    const std::scoped_lock lock(mutex_);
    if (const auto known = answers_.find(question); known != answers_.end()) return known->second;
    const std::string& answer = answers_.emplace(question, slice_.answer(question)).first->second;
    answer_bytes_ += question.size() + answer.size();
    return answer;
  }
  // The first question is the one that decodes it.
  wire::Lane lane() const { return answer_bytes_ == 0 ? wire::Lane::survey : wire::Lane::analysis; }
  std::size_t memory_bytes() const { return slice_.memory_bytes() + answer_bytes_; }
  std::size_t expected_bytes() const { return answer_bytes_ == 0 ? survey_bytes_ : memory_bytes(); }

 private:
  analysis::Slice slice_;
  const std::size_t survey_bytes_;
  std::mutex mutex_;
  std::map<std::string, std::string> answers_;
  std::atomic<std::size_t> answer_bytes_ = 0;
};

Answerer::Answerer(cluster::Context& context, Exchange& exchange, std::size_t budget_bytes)
    : context_(context), exchange_(exchange), budget_bytes_(budget_bytes) {
  context.router.on<cluster::Ask>([this](cluster::Ask request) { return answer(std::move(request)); });
  scope_.spawn(evict_periodically());
}

wire::Task<cluster::Ask::Reply> Answerer::answer(cluster::Ask request) {
  const Id id{request.slice.stream, request.slice.slice, request.slice.digest};
  if (request.only_if_held && !knows(request.slice) && !exchange_.holds_most(request.slice)) {
    throw Error("this peer lacks much of the slice");
  }
  const auto [entry, first] = entries_.try_emplace(id);
  entry->second.asked_at = context_.loop.now();
  Loaded slice = entry->second.slice;
  if (!slice) {
    const wire::Promise<Loaded> loaded = entry->second.waiters.emplace_back();
    if (first) scope_.spawn(load(id, std::move(request.slice), request.workers));
    slice = co_await loaded;
    if (!slice) throw Error("the slice's segments cannot be reached");
  }
  const auto work = [slice, question = std::move(request.question)] { return slice->answer(question); };
  const std::size_t bytes_before = slice->memory_bytes();
  cluster::Ask::Reply reply;
  reply.answer = co_await wire::offload(context_.loop, slice->lane(), work, std::get<0>(id));
  bytes_ += slice->memory_bytes() - std::min(bytes_before, slice->memory_bytes());
  if (bytes_ > usual_bytes_) evict();
  co_return reply;
}

bool Answerer::knows(const cluster::SliceManifest& slice) const {
  return entries_.contains({slice.stream, slice.slice, slice.digest});
}

bool Answerer::has_room() const {
  if (bytes_ * kSurveyFactor <= usual_bytes_) return true;
  const Heads heads = heads_of(context_.ledger());
  std::size_t awaited = 0;
  for (const auto& [id, entry] : entries_) {
    if (entry.slice && slices_to_go(heads, std::get<0>(id), std::get<1>(id)) >= 0)
      awaited += entry.slice->expected_bytes();
  }
  return awaited <= usual_bytes_;
}

wire::Task<> Answerer::load(Id id, cluster::SliceManifest manifest, std::uint32_t workers) {
  Loaded slice;
  try {
    std::vector<Blob> segments = co_await exchange_.load(manifest);
    slice = std::make_shared<RememberingSlice>(manifest.slice, workers, std::move(segments));
    bytes_ += slice->memory_bytes();
  } catch (const Error& error) {
    spdlog::debug("cannot load slice {}: {}", manifest.slice, error.what());
  }
  Entry& entry = entries_.at(id);
  entry.slice = slice;
  const auto waiters = std::exchange(entry.waiters, {});
  if (!slice) entries_.erase(id);
  if (bytes_ > usual_bytes_) evict();
  for (const auto& waiter : waiters) waiter.set(slice);
}

// The oldest published slices go first, and then those whose turn is furthest off.
void Answerer::evict() {
  const Heads heads = heads_of(context_.ledger());
  std::vector<std::tuple<bool, SliceId, Id>> idle;
  bytes_ = 0;
  for (const auto& [id, entry] : entries_) {
    if (!entry.slice) continue;
    bytes_ += entry.slice->memory_bytes();
    const SliceId turn = slices_to_go(heads, std::get<0>(id), std::get<1>(id));
    if (entry.slice.use_count() == 1) idle.emplace_back(turn >= 0, turn >= 0 ? -turn : turn, id);
  }
  std::ranges::sort(idle);
  for (const auto& [awaited, turn, id] : idle) {
    const Entry& entry = entries_.at(id);
    const bool stale = !awaited && context_.loop.now() - entry.asked_at >= kKeepFor;
    if (!stale && bytes_ <= (awaited ? budget_bytes_ : usual_bytes_)) continue;
    bytes_ -= std::min(bytes_, entry.slice->memory_bytes());
    entries_.erase(id);
  }
}

wire::Task<> Answerer::evict_periodically() {
  for (;;) {
    co_await wire::sleep(context_.loop, kEvictEvery);
    evict();
  }
}

}  // namespace holdup::holder
