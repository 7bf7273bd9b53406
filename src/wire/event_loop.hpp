#pragma once

#include <array>
#include <asio/io_context.hpp>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "wire/loop.hpp"

namespace holdup::wire {

// The real Loop: one Asio context, and a pool of threads for each lane.
//
// Waking a thread costs more than most of what it then does. So a peer's timers fall together on ticks, and in a burst
// of small requests the loop rests for a moment whenever it runs out of work, as a network card holds back interrupts.
class EventLoop final : public Loop {
 public:
  EventLoop();
  ~EventLoop() override;

  Nanos now() const override;
  Nanos wall() const override;
  std::uint64_t random() override { return random_(); }
  void post(Callback callback) override;
  void after(Nanos delay, Callback callback) override;
  void offload(Lane lane, StreamId stream, Callback work, Callback done) override;
  // Runs `work` on a thread that nothing waits for, so it must own all that it uses. `done` follows on the loop's
  // thread, if the loop is still there.
  void detach(Callback work, Callback done);

  // From now on, timers fall on ticks where they may. A job's timers keep to a beat of their own, and so must not.
  void gather_timers() { gathers_timers_ = true; }
  // A request with so many bytes of segments has begun to arrive.
  void note_arrival(std::size_t bytes);

  asio::io_context& io() { return io_; }
  void run(const std::function<void()>& after_stepping_aside = {});
  void stop() {
    stopped_ = true;
    io_.stop();
  }
  // Has the loop's thread step outside the fork gate. From any thread, and with no allocation.
  void step_aside() { io_.stop(); }

 private:
  // The queue is as long as its callers let it be: each awaits its work.
  struct WorkQueue {
    struct Backlog {
      std::deque<std::pair<Callback, Callback>> queue;
      int running = 0;
      std::uint64_t served_at = 0;  // on `starts`
    };
    // The one whose work may start now, or the end.
    std::map<StreamId, Backlog>::iterator next();

    // Wakes a thread unless one is on its way, which will then wake the next. A wake costs more than a small task.
    // The last to have worked goes first: its scratch memory is warm, and the others never touch theirs.
    void summon(std::unique_lock<std::mutex> lock);

    std::mutex mutex;
    std::deque<std::condition_variable_any> wakes;  // one for each thread
    std::vector<std::condition_variable_any*> asleep;
    bool summoned = false;
    std::map<StreamId, Backlog> backlogs;
    int width = 0, running = 0, queued = 0;
    std::uint64_t starts = 0;
    Nanos sized_at = 0;
    std::vector<std::jthread> threads;
  };
  struct Mailbox;

  void at(Nanos deadline, Callback callback);
  void ring(Nanos tick);
  void rest_through_burst();
  void serve(Lane lane, const std::stop_token& stop);

  asio::io_context io_{1};
  std::atomic<bool> stopped_{false};
  std::mt19937_64 random_;
  std::shared_ptr<Mailbox> mailbox_;
  bool gathers_timers_ = false;
  std::map<Nanos, std::vector<Callback>> on_ticks_;
  Nanos arrivals_since_ = 0;
  int arrivals_ = 0;
  bool in_burst_ = false;
  std::array<WorkQueue, static_cast<std::size_t>(Lane::handshake) + 1> pools_;
};

}  // namespace holdup::wire
