#include "wire/event_loop.hpp"

#include <unistd.h>

#include <algorithm>
#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "base/cores.hpp"
#include "base/fork_gate.hpp"
#include "base/standard_streams.hpp"

namespace holdup::wire {
namespace {

constexpr int kDiskThreads = 4;
// Each running survey holds 5 bytes for every event of its slice, and this many outrun any one peer's intake.
constexpr int kMaxSurveyThreads = 4;
constexpr int kMaxHandshakeThreads = 4;
// Only for streams with nothing running, so that a short task need not wait until another stream's long one ends.
constexpr int kSpareThreads = 3;
// A CPU quota can change while a peer runs.
constexpr Nanos kResizeEvery = 2 * kSecond;
constexpr std::array kLaneNames{"holdup-commit", "holdup-disk", "holdup-survey", "holdup-analysis", "holdup-tls"};
// A tick's timers ring this much after it, since a caller that aims at the tick has read the clock a moment earlier.
constexpr Nanos kTickMargin = 50 * kMicrosecond;
constexpr Nanos kLeastRoundedDelay = 4 * kTickLength;
// So many arrivals within the length of one rest are a burst.
constexpr Nanos kBurstRest = kMillisecond;
constexpr int kBurstArrivals = 4;
// Larger requests are worth a wake-up each, and a rest could fill their connections' windows.
constexpr std::size_t kSmallArrivalBytes = 128 * kKiB;

int threads_of(Lane lane) {
  if (lane == Lane::commit) return 1;
  if (lane == Lane::disk) return kDiskThreads;
  const auto cores = static_cast<int>(usable_cores());
  if (lane == Lane::handshake) return std::clamp(cores / 2, 1, kMaxHandshakeThreads);
  return lane == Lane::survey ? std::min(cores, kMaxSurveyThreads) : cores;
}

template <class Clock>
Nanos read_clock() {
  return std::chrono::nanoseconds(Clock::now().time_since_epoch()).count();
}

}  // namespace

// How a detached thread reaches a loop that may be gone. The callbacks stay here, so they never outlive the loop.
struct EventLoop::Mailbox {
  std::mutex mutex;
  EventLoop* loop = nullptr;
  std::map<std::uint64_t, Callback> waiting;
  std::uint64_t next_id = 0;
};

EventLoop::EventLoop() : mailbox_(std::make_shared<Mailbox>()) {
  std::random_device entropy;
  std::seed_seq seed{entropy(), entropy(), entropy(), entropy()};
  random_.seed(seed);
  mailbox_->loop = this;
  const StandardStreamsReserved reserved;
  const asio::steady_timer first(io_);  // for which Asio opens its descriptors
}

EventLoop::~EventLoop() {
  const std::scoped_lock lock(mailbox_->mutex);
  mailbox_->loop = nullptr;
  mailbox_->waiting.clear();
}

Nanos EventLoop::now() const { return read_clock<std::chrono::steady_clock>(); }
Nanos EventLoop::wall() const { return read_clock<std::chrono::system_clock>(); }

void EventLoop::post(Callback callback) { asio::post(io_, std::move(callback)); }

void EventLoop::after(Nanos delay, Callback callback) {
  const Nanos deadline = now() + delay;
  const Nanos tick = (deadline - kTickMargin + kTickLength - 1) / kTickLength * kTickLength;
  if (!gathers_timers_ || (delay < kLeastRoundedDelay && tick > deadline)) return at(deadline, std::move(callback));
  const auto [gathered, is_new] = on_ticks_.try_emplace(tick);
  gathered->second.push_back(std::move(callback));
  if (is_new) at(tick + kTickMargin, [this, tick] { ring(tick); });
}

void EventLoop::ring(Nanos tick) {
  const auto due = on_ticks_.extract(tick);
  for (Callback& callback : due.mapped()) {
    if (!stopped_) std::exchange(callback, nullptr)();
  }
}

void EventLoop::at(Nanos deadline, Callback callback) {
  using Time = std::chrono::steady_clock::time_point;
  auto timer = std::make_unique<asio::steady_timer>(io_, Time(std::chrono::nanoseconds(deadline)));
  asio::steady_timer& waiting = *timer;
  waiting.async_wait([timer = std::move(timer), callback = std::move(callback)](std::error_code) { callback(); });
}

void EventLoop::offload(Lane lane, StreamId stream, Callback work, Callback done) {
  WorkQueue& pool = pools_.at(static_cast<std::size_t>(lane));
  int width = pool.width;  // only this thread changes it
  if (pool.threads.empty() || now() - pool.sized_at >= kResizeEvery) {
    pool.sized_at = now();
    width = threads_of(lane);
    while (std::ssize(pool.threads) < width + (lane == Lane::commit || lane == Lane::handshake ? 0 : kSpareThreads)) {
      pool.threads.emplace_back([this, lane](const std::stop_token& stop) { serve(lane, stop); });
    }
  }
  std::unique_lock lock(pool.mutex);
  pool.width = width;
  pool.backlogs[stream].queue.emplace_back(std::move(work), std::move(done));
  ++pool.queued;
  pool.summon(std::move(lock));
}

void EventLoop::WorkQueue::summon(std::unique_lock<std::mutex> lock) {
  if (queued == 0 || asleep.empty() || std::exchange(summoned, true)) return;
  std::condition_variable_any* const wake = asleep.back();
  asleep.pop_back();
  lock.unlock();
  wake->notify_one();
}

std::map<StreamId, EventLoop::WorkQueue::Backlog>::iterator EventLoop::WorkQueue::next() {
  const auto first = std::ranges::min_element(backlogs, {}, [](const auto& each) {
    return std::tuple(each.second.queue.empty(), each.second.running, each.second.served_at);
  });
  if (first == backlogs.end() || first->second.queue.empty()) return backlogs.end();
  return running < width || first->second.running == 0 ? first : backlogs.end();
}

void EventLoop::serve(Lane lane, const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), kLaneNames.at(static_cast<std::size_t>(lane)));
  WorkQueue& pool = pools_.at(static_cast<std::size_t>(lane));
  std::unique_lock lock(pool.mutex);
  auto chosen = pool.backlogs.end();
  std::condition_variable_any& wake = pool.wakes.emplace_back();
  const auto choose = [&] {
    pool.summoned = false;
    chosen = pool.next();
    std::erase(pool.asleep, &wake);
    if (chosen == pool.backlogs.end()) pool.asleep.push_back(&wake);
    return chosen != pool.backlogs.end();
  };
  while (wake.wait(lock, stop, choose) && !stopped_) {
    WorkQueue::Backlog& backlog = chosen->second;
    auto [work, done] = std::move(backlog.queue.front());
    backlog.queue.pop_front();
    backlog.served_at = ++pool.starts;
    ++backlog.running;
    ++pool.running;
    --pool.queued;
    pool.summon(std::move(lock));
    std::exchange(work, nullptr)();
    post(std::move(done));
    lock = std::unique_lock(pool.mutex);
    --pool.running;
    if (--backlog.running == 0 && backlog.queue.empty()) pool.backlogs.erase(chosen);
  }
}

void EventLoop::detach(Callback work, Callback done) {
  const std::scoped_lock lock(mailbox_->mutex);
  const std::uint64_t id = mailbox_->next_id++;
  std::thread([mailbox = mailbox_, id, work = std::move(work)] {
    fork_gate::run_look_up(work);
    const std::scoped_lock finished(mailbox->mutex);
    if (mailbox->loop != nullptr) mailbox->loop->post(std::move(mailbox->waiting.extract(id).mapped()));
  }).detach();
  mailbox_->waiting[id] = std::move(done);
}

void EventLoop::note_arrival(std::size_t bytes) {
  if (const Nanos time = now(); time - arrivals_since_ > kBurstRest || bytes > kSmallArrivalBytes) {
    arrivals_since_ = time;
    arrivals_ = 0;
  }
  in_burst_ |= ++arrivals_ >= kBurstArrivals;
}

void EventLoop::rest_through_burst() {
  for (io_.poll(); std::exchange(in_burst_, false); io_.poll()) {
    std::this_thread::sleep_for(std::chrono::nanoseconds(kBurstRest));
    arrivals_since_ = now();
    arrivals_ = 0;
  }
}

void EventLoop::run(const std::function<void()>& after_stepping_aside) {
  const auto keep_running = asio::make_work_guard(io_);
  while (!stopped_) {
    while (io_.run_one() > 0) {
      if (in_burst_) rest_through_burst();
    }
    io_.restart();
    { const fork_gate::Outside outside; }
    if (after_stepping_aside) after_stepping_aside();
  }
  for (WorkQueue& pool : pools_) pool.threads.clear();
}

}  // namespace holdup::wire
