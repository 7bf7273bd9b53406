// A stream in micro-batches, idle for more than half of the time. On each tick a driver runs a map stage and then a
// reduce stage, whose tasks fetch their shuffle blocks from one another. The input swells and ebbs, and a batch that
// overruns its tick delays the next.
#include <algorithm>

#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr Nanos kTick = 400 * kMillisecond;
constexpr double kMapCost = 45.0 * kMillisecond, kReduceCost = 70.0 * kMillisecond;
constexpr double kServeCost = 8.0 * kMillisecond;  // for all of an executor's blocks
constexpr double kBatchRows = 8000;
constexpr std::uint32_t kBlock = 0, kFetch = kDataChannels, kLaunch = kDataChannels + 1, kTaskDone = kDataChannels + 2;

double input_volume(std::uint32_t batch) { return 1 + 0.35 * std::sin(0.4 * batch); }

// An executor serves as many blocks as it fetches.
Task<> shuffle_blocks(Worker& worker, WorkerId size, std::uint32_t batch) {
  const WorkerId blocks = std::min<WorkerId>(size - 1, 12);
  for (WorkerId block = 0; block < blocks; ++block) {
    worker.send((worker.id() + 1 + block * (size - 1) / blocks) % size, kFetch, batch);
  }
  const Filter shuffled{channel_bit(kFetch) | channel_bit(kBlock), batch};
  for (WorkerId left = 2 * blocks; left > 0; --left) {
    const Message message = *co_await worker.take(Op::exchange, shuffled);
    if (message.channel == kBlock) continue;
    co_await worker.run(Op::exchange, 1, kServeCost / blocks, 0.4);
    worker.send(message.from, kBlock, batch);
  }
}

Task<> run_task(Worker& worker, Op op, double cost, double load, WorkerId driver, std::uint32_t batch) {
  load *= input_volume(batch) * worker.random().jitter(0.08);
  co_await worker.run(op, static_cast<std::uint32_t>(kBatchRows * load), cost * load, 0.12);
  worker.send(driver, kTaskDone, batch);
}

Task<> execute_stages(Worker& worker, WorkerId size) {
  for (std::uint32_t batch = 0;; ++batch) {
    co_await gather(worker, 1, batch, kLaunch);
    co_await run_task(worker, Op::parse, kMapCost, 1, size, batch);
    co_await gather(worker, 1, batch, kLaunch);
    co_await shuffle_blocks(worker, size, batch);
    co_await run_task(worker, Op::work, kReduceCost, worker.key_share(worker.id()), size, batch);
  }
}

Task<> drive_batches(Worker& driver, WorkerId size) {
  for (std::uint32_t batch = 0;; ++batch) {
    const Nanos last_done = driver.now(), due = batch * kTick;
    co_await idle_until(driver, Op::merge, due);
    for (int stage = 0; stage < 2; ++stage) {
      for (WorkerId executor = 0; executor < size; ++executor) {
        co_await driver.run(Op::merge, 1, 6.0 * kMillisecond / size);
        driver.send(executor, kLaunch, batch);
      }
      co_await gather(driver, size, batch, kTaskDone);
    }
    co_await driver.run(Op::merge, size, 6.0 * kMillisecond);
    driver.output(due);
    driver.complete(last_done);
  }
}

}  // namespace

Job micro_batches(WorkerId size) {
  Job job = alike(size, kTick, [size](Worker& worker) { return execute_stages(worker, size); });
  job.hub = job.add_apart([size](Worker& worker) { return drive_batches(worker, size); });
  return job;
}

}  // namespace holdup::accuracy
