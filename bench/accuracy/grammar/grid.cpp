// A stream on hundreds of machines, with one worker on each and time to spare. Every worker reads, works, scores and
// puts out each epoch, and between those it exchanges with its neighbours in one direction of a grid. So every result
// waits for the slowest machine, while the other workers go on with later epochs.
#include <fmt/format.h>

#include "plan.hpp"
#include "traffic.hpp"

namespace holdup::accuracy::grammar {
namespace {

constexpr WorkerId kGridSide = 8;
constexpr std::uint32_t kGridBatches = 8;  // of an epoch's work
// Each follows the exchange of its number, which is its channel too.
constexpr std::array kGridOps{Op::work, Op::score, Op::sink};

struct Grid {
  WorkerId layers = 0;
  Nanos epoch = 0;
  double busy = 0;
  std::uint32_t fetches = 1;  // in which a source reads an epoch

  WorkerId width(std::uint32_t exchange) const { return exchange + 1 < kGridOps.size() ? kGridSide : layers; }
  double cost(double part) const { return part * busy * static_cast<double>(epoch); }
};

class GridWorker {
 public:
  GridWorker(Worker& worker, const Grid& grid) : worker_(worker), grid_(grid) {}

  // Later stages go first, so a worker that falls behind leaves its input unread.
  Task<> run() {
    for (;;) {
      const Nanos due = (fetched_ + 1) * grid_.epoch / grid_.fetches;
      const std::optional<std::uint32_t> stage = ready();
      const Filter any;
      const std::optional<Message> message = co_await worker_.take(Op::sink, any, stage ? 0 : due);
      worker_.note_backlog(static_cast<double>(worker_.now() - due) / static_cast<double>(grid_.epoch) * kEpochRecords);
      if (message) {
        ++heard_[message->channel][message->tag];
      } else if (stage) {
        co_await finish(*stage);
      } else {
        co_await worker_.run(Op::source, kEpochRecords / grid_.fetches, grid_.cost(0.08 / grid_.fetches));
        if (++fetched_ % grid_.fetches == 0) send(0);
      }
    }
  }

 private:
  static constexpr auto kEpochRecords = static_cast<std::uint32_t>(kGridBatches * kUsualRecords);

  std::optional<std::uint32_t> ready() {
    for (std::uint32_t stage = kGridOps.size(); stage-- > 0;) {
      if (heard_[stage][sent_[stage + 1]] == grid_.width(stage)) return stage;
    }
    return std::nullopt;
  }

  Task<> finish(std::uint32_t stage) {
    const Op op = kGridOps[stage];
    heard_[stage].erase(sent_[stage + 1]);
    if (op == Op::sink) {
      co_await worker_.run(op, 0, grid_.cost(0.01));
      worker_.output(++sent_.back() * grid_.epoch, kEpochRecords);
      worker_.complete(worker_.now());
      co_return;
    }
    const double keys = worker_.factor(Effect::skew, worker_.id(), op, (sent_[stage + 1] + 1) * grid_.epoch);
    const auto batches = static_cast<int>(op == Op::work ? kGridBatches * keys + worker_.random().unit() : 2);
    for (int batch = 0; batch < batches; ++batch) {
      co_await worker_.run(op, op == Op::work ? kEpochRecords / kGridBatches : kEpochRecords / 2,
                           grid_.cost(op == Op::work ? 0.75 / kGridBatches : 0.08), 0.1);
    }
    send(stage + 1);
  }

  void send(std::uint32_t exchange) {
    const WorkerId stride = std::array<WorkerId, 3>{1, kGridSide, kGridSide * kGridSide}[exchange];
    const WorkerId width = grid_.width(exchange), first = worker_.id() - worker_.id() / stride % width * stride;
    for (WorkerId to = first; to < first + width * stride; to += stride) {
      if (to != worker_.id()) worker_.send(to, exchange, sent_[exchange]);
    }
    ++heard_[exchange][sent_[exchange]++];
  }

  Worker& worker_;
  const Grid grid_;
  std::uint32_t fetched_ = 0;
  std::array<std::uint32_t, kGridOps.size() + 1> sent_{};  // epochs, into each exchange and then as outputs
  std::array<std::map<std::uint32_t, WorkerId>, kGridOps.size()> heard_;  // senders, by epoch
};

Task<> work_in_grid(Worker& worker, Grid grid) {
  GridWorker one(worker, grid);
  co_await one.run();
}

}  // namespace

void draw_grid(Plan& plan, Random& random) {
  const Grid grid{4 + random.below(2), milliseconds(random.between(150, 260)), random.between(0.22, 0.32),
                  random.chance(0.5) ? 1U : 8U};
  const WorkerId workers = grid.layers * kGridSide * kGridSide;
  plan.roles = {{Op::work, 0, workers, true}};
  plan.family = "grid";
  plan.paced = plan.outputs = plan.records = plan.named = plan.vitals = true;
  plan.job.step = grid.epoch;
  plan.job.in_steps = false;
  plan.job.programs.assign(workers, [grid](Worker& worker) { return work_in_grid(worker, grid); });
  plan.words.push_back(fmt::format("a stream in epochs of {} ms, each read in {} parts, {:.0f}% busy",
                                   grid.epoch / kMillisecond, grid.fetches, 100 * grid.busy));
}

}  // namespace holdup::accuracy::grammar
