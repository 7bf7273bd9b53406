// The clock, timers and threads that protocol logic runs on. Tests substitute a simulated one.
#pragma once

#include <functional>
#include <set>
#include <type_traits>
#include <vector>

#include "base/units.hpp"
#include "wire/task.hpp"

namespace holdup::wire {

// Blocking work is kept apart, so that an acknowledgement never waits behind analysis.
enum class Lane {
  commit,     // one thread: segment writes and their syncs
  disk,       // reads, and all other writes
  survey,     // a thread a core, up to four: decoding whole slices
  analysis,   // a thread a core, for a window's later steps, which are short and each wait for the last
  handshake,  // a thread for two cores, up to four: the key exchanges of callers, which come in thousands
};

// Callbacks run one at a time on the loop's thread, and never from inside the call that took them. Only `post` may
// be called from another thread. Once a loop has stopped it runs no more callbacks and no more work.
class Loop {
 public:
  using Callback = std::function<void()>;
  virtual ~Loop() = default;

  virtual Nanos now() const = 0;   // monotonic, from an arbitrary origin
  virtual Nanos wall() const = 0;  // this machine's idea of the date
  virtual std::uint64_t random() = 0;
  virtual void post(Callback callback) = 0;
  // In a peer, a delay of four ticks or more may last until the next tick.
  virtual void after(Nanos delay, Callback callback) = 0;
  // Runs `work` on the lane's threads, and then `done` on the loop's. The threads are shared evenly among the streams
  // that have work, and the peer's own work counts as stream 0. Each stream's work starts in order.
  virtual void offload(Lane lane, StreamId stream, Callback work, Callback done) = 0;

  // An entry for each piece of work that the function `offload`, below, has handed over and that is not done.
  std::multiset<StreamId> at_work;
};

inline Task<> sleep(Loop& loop, Nanos delay) {
  const Promise<bool> woken;
  loop.after(delay, [woken] { woken.set(true); });
  co_await woken;
}

// Waking a thread costs more than most periodic work does, so a peer's timers fall on the multiples of this.
inline constexpr Nanos kTickLength = 25 * kMillisecond;

// Sleeps until the next multiple of `period`, which is one of kTickLength.
inline Task<> tick(Loop& loop, Nanos period) { return sleep(loop, period - loop.now() % period); }

// Runs the tasks side by side, so many at once, and returns their results in order. None may throw.
template <class T>
Task<std::vector<T>> gather(Loop& loop, std::vector<Task<T>> tasks, std::size_t at_once = SIZE_MAX) {
  std::vector<T> results(tasks.size());
  std::size_t running = tasks.size();
  const Promise<bool> done;
  std::size_t begun = 0;
  const auto run = [&]() -> Task<> {
    while (begun < tasks.size()) {
      const std::size_t i = begun++;
      Task<T> task = std::move(tasks[i]);
      T result = co_await task;
      results[i] = std::move(result);
      if (--running == 0) loop.post([done] { done.set(true); });
    }
  };
  Scope scope;
  for (std::size_t i = 0; i < at_once && begun < tasks.size(); ++i) scope.spawn(run());
  if (running > 0) co_await done;
  co_return results;
}

// Returns what `work` returns, or throws what it throws. It may outlive a cancelled caller, so it must not refer to
// the caller's variables.
template <class Work, class T = std::invoke_result_t<Work>>
Task<T> offload(Loop& loop, Lane lane, Work work, StreamId stream = 0) {
  struct Job {
    Work work;
    detail::Result<T> result;
    std::exception_ptr error;
  };
  const auto job = std::make_shared<Job>(std::move(work));
  const Promise<bool> done;
  const auto run = [job] {
    try {
      if constexpr (std::is_void_v<T>) {
        job->work();
      } else {
        job->result.return_value(job->work());
      }
    } catch (...) {
      job->error = std::current_exception();
    }
  };
  loop.offload(lane, stream, run, [done, &loop, entry = loop.at_work.insert(stream)] {
    loop.at_work.erase(entry);
    done.set(true);
  });
  co_await done;
  if (job->error) std::rethrow_exception(job->error);
  co_return job->result.take();
}

}  // namespace holdup::wire
