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
constexpr WindowId kWindowsAhead = 3;

WindowId first_unpublished(const cluster::Job& job) { return std::max(job.head + 1, job.record->first); }

// Each stream's first window without a report.
using Heads = std::map<StreamId, WindowId>;

Heads heads_of(const cluster::LedgerState& ledger) {
  Heads heads;
  for (const auto& [name, job] : ledger.jobs) heads[job.record->stream] = first_unpublished(job);
  return heads;
}

// How many reports there are to come, up to and including the slice's own.
WindowId windows_to_go(const Heads& heads, StreamId stream, SliceId slice) {
  const auto head = heads.find(stream);
  return head == heads.end() ? 0 : std::max<WindowId>(0, window_of(slice) + 1 - head->second);
}

}  // namespace

// A peer that steps in for a slow assembler repeats its questions, and a slice that has been walked would have to be
// decoded again. Thread-safe.
class Answerer::RememberingSlice {
 public:
  RememberingSlice(SliceId id, std::uint32_t workers, std::vector<Blob> segments)
      : slice_(id, workers, std::move(segments)) {}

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

 private:
  analysis::Slice slice_;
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
  if (request.only_if_held && !entries_.contains(id) && !exchange_.holds_most(request.slice)) {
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
  if (bytes_ > budget_bytes_) evict();
  co_return reply;
}

void Answerer::look_ahead(const std::string& name, SliceId slice) {
  if (!context_.mirror.loaded()) return;
  const cluster::Job& job = *context_.ledger().job(name);
  const auto span = context_.ledger().span_of(window_of(slice));
  // Behind a backlog, the memory and the time are better spent on earlier windows.
  if (!span || window_of(slice) > first_unpublished(job) + kWindowsAhead) return;
  const std::size_t limit = budget_bytes_ - budget_bytes_ / 4;  // leaves room for the surveys under way
  if (bytes_ > limit && awaited_bytes() > limit) return;
  const auto holders = span->holders(job.record->stream, slice);
  const auto* asked =
      std::ranges::find_if(holders, [&](const wire::Seat& seat) { return context_.roll.near(seat.peer); });
  if (asked != holders.end() && *asked == context_.self)
    scope_.spawn(survey(exchange_.held(job.record->stream, slice), job.record->workers));
}

wire::Task<> Answerer::survey(cluster::SliceManifest manifest, std::uint32_t workers) {
  cluster::Ask request{{}, std::move(manifest), workers, analysis::first_question()};
  try {
    co_await answer(std::move(request));
  } catch (const std::exception& error) {
    spdlog::debug("cannot survey a slice ahead: {}", error.what());
  }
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
  for (const auto& waiter : waiters) waiter.set(slice);
}

// Slices of published windows go first, and then those whose turn is furthest off.
void Answerer::evict() {
  const Heads heads = heads_of(context_.ledger());
  std::vector<std::tuple<bool, WindowId, Nanos, Id>> idle;
  bytes_ = 0;
  for (const auto& [id, entry] : entries_) {
    if (!entry.slice) continue;
    bytes_ += entry.slice->memory_bytes();
    const WindowId turn = windows_to_go(heads, std::get<0>(id), std::get<1>(id));
    if (entry.slice.use_count() == 1) idle.emplace_back(turn > 0, -turn, entry.asked_at, id);
  }
  std::ranges::sort(idle);
  for (const auto& [awaited, turn, asked_at, id] : idle) {
    if (bytes_ <= budget_bytes_ && (awaited || context_.loop.now() - asked_at < kKeepFor)) break;
    bytes_ -= std::min(bytes_, entries_.at(id).slice->memory_bytes());
    entries_.erase(id);
  }
}

std::size_t Answerer::awaited_bytes() const {
  const Heads heads = heads_of(context_.ledger());
  std::size_t bytes = 0;
  for (const auto& [id, entry] : entries_) {
    if (entry.slice && windows_to_go(heads, std::get<0>(id), std::get<1>(id)) > 0) bytes += entry.slice->memory_bytes();
  }
  return bytes;
}

wire::Task<> Answerer::evict_periodically() {
  for (;;) {
    co_await wire::sleep(context_.loop, kEvictEvery);
    evict();
  }
}

}  // namespace holdup::holder
