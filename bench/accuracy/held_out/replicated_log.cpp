// A partitioned log with three copies. A producer sends each batch to the broker that leads its partition, which
// appends it and answers once the next two brokers have copied it. Nobody blocks: every broker leads and follows in one
// loop, so a slow one also delays the partitions of its healthy neighbours.
#include <algorithm>

#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr double kBatchRate = 150.0 / kSecond;  // for each broker
constexpr double kAppendCost = 1.5 * kMillisecond, kCopyCost = 0.4 * kMillisecond, kProduceCost = 0.1 * kMillisecond;
constexpr std::uint32_t kProduce = 0, kReplicate = 1, kCopied = kDataChannels, kCommitted = kDataChannels + 1;
constexpr std::uint32_t kFollowers = 2, kEntries = 100;

Task<> produce_batches(Worker& producer, Stage brokers, double gap) {
  const Filter any;
  std::vector<Nanos> made;  // by batch
  for (Nanos next = 0;;) {
    const std::optional<Message> committed = co_await producer.take(Op::source, any, next);
    co_await producer.run(Op::source, kEntries, kProduceCost);
    if (committed) {
      producer.output(made[committed->tag]);
      producer.complete(producer.now());
    } else {
      producer.send(route(producer, brokers), kProduce, made.size());
      made.push_back(std::exchange(next, next + static_cast<Nanos>(gap * producer.random().between(0.5, 1.5))));
    }
  }
}

Task<> keep_log(Worker& broker, WorkerId brokers) {
  const Filter any;
  std::vector<std::pair<Message, std::uint32_t>> log;  // each batch that it leads, and its copies so far
  for (;;) {
    const Message message = *co_await broker.take(Op::work, any);
    if (message.channel == kProduce) {
      co_await broker.run(Op::work, kEntries, kAppendCost, 0.4);
      for (WorkerId i = 1; i <= kFollowers; ++i) broker.send((broker.id() + i) % brokers, kReplicate, log.size());
      log.emplace_back(message, 0);
    } else if (message.channel == kReplicate) {
      co_await broker.run(Op::update, kEntries, kCopyCost, 0.4);
      broker.send(message.from, kCopied, message.tag);
    } else if (++log[message.tag].second == kFollowers) {
      broker.send(log[message.tag].first.from, kCommitted, log[message.tag].first.tag);
    }
  }
}

}  // namespace

// The brokers are few, or one of them would hardly move the mean latency.
Job replicated_log(WorkerId size) {
  const Stage brokers{Op::work, 0, 0, std::clamp<WorkerId>(size * 2 / 3, 4, 12)};
  const WorkerId producers = std::clamp<WorkerId>(size / 6, 1, 4);
  const double gap = producers / (kBatchRate * brokers.width);
  Job job = alike(brokers.width, static_cast<Nanos>(1 / kBatchRate),
                  [=](Worker& worker) { return keep_log(worker, brokers.width); });
  for (WorkerId i = 0; i < producers; ++i)
    job.add_apart([=](Worker& worker) { return produce_batches(worker, brokers, gap); });
  job.in_steps = false;
  return job;
}

}  // namespace holdup::accuracy
