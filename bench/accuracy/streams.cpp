#include <algorithm>

#include "shapes.hpp"

namespace holdup::accuracy {
namespace {

// A message's channel is its kind plus the stage that takes its batch or watermark.
constexpr std::uint32_t kBatch = 0, kWatermark = kDataChannels, kCredit = kCreditChannels;
constexpr std::uint32_t kEpochDone = 3 * kDataChannels;

constexpr double kBatchRecords = 64;
constexpr double kControlCost = 3.0 * kMicrosecond;

WorkerId widest(const Flow& flow) { return std::ranges::max(flow.stages, {}, &Stage::width).width; }
// Wide jobs get more batches and fewer watermarks, which keeps both the runs and the trace short.
double batches_per_nanosecond(const Flow& flow) { return std::max(1200.0, 120.0 * widest(flow)) / kSecond; }
Nanos epoch_length(const Flow& flow) { return (widest(flow) > 12 ? 200 : 100) * kMillisecond; }

// For each link into `stage`: a few, and enough more for the batches that the flush timer holds.
double credits(const Flow& flow, std::uint32_t stage) {
  const WorkerId links = flow.stages[stage - 1].width * flow.stages[stage].width;
  return 4 + std::floor(4 * static_cast<double>(flow.flush) * batches_per_nanosecond(flow) / links);
}

// One worker's part of a flow: any of its stages.
class Streamer {
 public:
  Streamer(Worker& worker, const Flow& flow) : worker_(worker), flow_(flow), held_(flow.stages.size()) {
    for (std::uint32_t stage = 0; stage < flow.stages.size(); ++stage) {
      if (runs(stage) && (own_op_ == Op::none || flow.stages[stage].op == Op::work)) own_op_ = flow.stages[stage].op;
    }
  }

  Task<> serve() {
    for (;;) {
      const Filter filter = open_channels();
      const std::optional<Message> message = co_await worker_.take(own_op_, filter, next_read());
      if (!message) {
        co_await read();
      } else if (message->channel < kWatermark) {
        return_credit(worker_, flow_.pressure, *message);
        co_await process(message->channel);
      } else {
        co_await worker_.run(Op::control, 0, kControlCost);
        control(*message);
      }
    }
  }

 private:
  bool runs(std::uint32_t stage) const { return worker_.id() - flow_.stages[stage].first < flow_.stages[stage].width; }
  bool is_last(std::uint32_t stage) const { return stage + 1 == flow_.stages.size(); }
  Nanos epoch_end(std::uint32_t epoch) const { return (epoch + 1) * epoch_length(flow_); }
  double read_gap() const { return flow_.stages[0].width / batches_per_nanosecond(flow_); }

  // A stage that holds a batch for want of credit takes no more.
  Filter open_channels() const {
    Filter filter;
    for (std::uint32_t stage = 0; stage < held_.size(); ++stage) {
      if (held_[stage]) filter.channels &= ~(channel_bit(kBatch + stage) | channel_bit(kWatermark + stage));
    }
    return filter;
  }

  Nanos next_read() const {
    if (!runs(0) || held_[0] || (flow_.epochs > 0 && epoch_ >= epochs_done_ + flow_.epochs)) return kNever;
    return flow_.paced ? std::min(next_input_, epoch_end(epoch_)) : 0;
  }

  Task<> read() {
    const bool by_input = flow_.paced || flow_.epochs > 0;
    if ((by_input ? next_input_ : worker_.now()) >= epoch_end(epoch_)) {
      co_await worker_.run(Op::control, 0, kControlCost);
      broadcast(1, kWatermark + 1, epoch_++);
    } else {
      next_input_ += static_cast<Nanos>(read_gap() * (flow_.paced ? worker_.random().exponential() : 1));
      co_await process(0);
    }
  }

  Task<> process(std::uint32_t stage) {
    const Stage& own = flow_.stages[stage];
    const double size = worker_.random().between(0.75, 1.25);
    const double cost = size * own.busy * own.width / batches_per_nanosecond(flow_);
    co_await worker_.run(own.op, static_cast<std::uint32_t>(kBatchRecords * size), cost);
    if (is_last(stage)) co_return worker_.complete(worker_.now());
    const WorkerId to = route(worker_, flow_.stages[stage + 1]);
    std::uint32_t& in_flight = in_flight_[{stage + 1, to}];
    if (flow_.pressure == Pressure::none || in_flight < credits(flow_, stage + 1)) {
      ++in_flight;
    } else if (flow_.pressure == Pressure::waits) {
      co_await worker_.await_grant(own.op, to);
    } else {
      held_[stage] = to;
      co_return;
    }
    send(to, kBatch + stage + 1, 0);
  }

  void control(const Message& message) {
    const std::uint32_t stage = message.channel % kDataChannels;
    if (message.channel == kEpochDone) {
      if (all_came(message, flow_.stages.back())) ++epochs_done_;
    } else if (message.channel >= kCredit) {
      if (held_[stage - 1] == message.from) {
        held_[stage - 1].reset();
        send(message.from, kBatch + stage, 0);
      } else {
        --in_flight_[{stage, message.from}];
      }
    } else if (all_came(message, flow_.stages[stage - 1])) {
      if (!is_last(stage)) return broadcast(stage + 1, message.channel + 1, message.tag);
      worker_.output(flow_.paced ? std::optional(epoch_end(message.tag)) : std::nullopt);
      if (flow_.epochs > 0) broadcast(0, kEpochDone, message.tag);
    }
  }

  bool all_came(const Message& message, const Stage& senders) {
    const auto count = arrivals_.try_emplace({message.channel, message.tag}).first;
    if (++count->second < senders.width) return false;
    arrivals_.erase(count);
    return true;
  }

  void broadcast(std::uint32_t stage, std::uint32_t channel, std::uint32_t epoch) {
    for (const WorkerId to : numbers(flow_.stages[stage].first, flow_.stages[stage].width)) send(to, channel, epoch);
  }

  void send(WorkerId to, std::uint32_t channel, std::uint32_t tag) {
    worker_.send(to, channel, tag, next_flush(worker_, flow_.flush));
  }

  using Counts = std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t>;
  Worker& worker_;
  const Flow& flow_;
  Op own_op_ = Op::none;
  std::vector<std::optional<WorkerId>> held_;  // by stage: whom its finished batch is for
  Counts in_flight_;                           // by stage and receiver
  Counts arrivals_;                            // by channel and epoch
  std::uint32_t epoch_ = 0, epochs_done_ = 0;
  Nanos next_input_ = 0;
};

Task<> stream(Worker& worker, Flow flow) {
  Streamer streamer(worker, flow);
  co_await streamer.serve();
}

}  // namespace

std::vector<Stage> in_a_row(std::vector<Stage> stages, WorkerId first) {
  for (Stage& stage : stages) stage.first = std::exchange(first, first + stage.width);
  return stages;
}

WorkerId route(Worker& sender, const Stage& stage) {
  const auto weight = [&](WorkerId id) {
    return (0.95 + 0.025 * (id * 3 % 5)) * (stage.op == Op::work ? sender.key_share(id) : 1);
  };
  const WorkerId last = stage.first + stage.width - 1;
  double total = 0;
  for (WorkerId id = stage.first; id <= last; ++id) total += weight(id);
  double left = total * sender.random().unit();
  WorkerId id = stage.first;
  while (id < last && (left -= weight(id)) >= 0) ++id;
  return id;
}

void return_credit(Worker& taker, Pressure pressure, const Message& batch) {
  if (pressure == Pressure::waits) taker.grant(batch.from);
  if (pressure == Pressure::credits) taker.send(batch.from, kCreditChannels + batch.channel);
}

Nanos next_flush(const Worker& sender, Nanos period) {
  const Nanos phase = Nanos{sender.id()} * 7919 * kMicrosecond;
  return sender.now() + (period > 0 ? period - (sender.now() + phase) % period : 0);
}

void broadcast(Worker& sender, const Stage& stage, std::uint32_t channel, std::uint32_t tag) {
  for (const WorkerId to : numbers(stage.first, stage.width)) sender.send(to, channel, tag);
}

Job streaming(const std::vector<Flow>& flows) {
  std::vector<Program> programs;
  for (const Flow& flow : flows) {
    const Program program = [flow](Worker& worker) { return stream(worker, flow); };
    programs.resize(flow.stages.back().first + flow.stages.back().width, program);
  }
  const Program last = programs.back();
  const bool has_hub = flows.back().stages.back().op == Op::merge;
  if (has_hub) programs.pop_back();
  Job job = placed(std::move(programs), true);
  if (has_hub) job.hub = job.add_apart(last);
  const Stage& work = *std::ranges::find(flows[0].stages, Op::work, &Stage::op);
  job.suspects = numbers(work.first, work.width);
  job.staged = work.first > 0;
  job.in_steps = false;
  job.step = epoch_length(flows[0]);
  return job;
}

}  // namespace holdup::accuracy
