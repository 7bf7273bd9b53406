// The kinds of job, and the parts that they are made of.
#pragma once

#include <span>

#include "world.hpp"

namespace holdup::accuracy {

struct Shape {
  std::string_view name;
  Job (*build)(WorkerId size);  // the job has about `size` workers
};

std::span<const Shape> tuning_shapes();
std::span<const Shape> held_out_shapes();

// A job whose workers are packed into processes and hosts: neighbours together, or else dealt out like cards.
Job placed(std::vector<Program> programs, bool dealt);

// ---- Jobs that go in steps ----

// What a worker does between one step's computing and the next's.
using Exchange = std::function<Task<>(Worker&, std::uint32_t step)>;

// Every worker computes for about `step`, exchanges, and marks an output.
Job stepped(WorkerId workers, Nanos step, const Exchange& exchange);
// One worker's part of a step, which grows with its share of the keys.
Task<> compute(Worker& worker, double cost);
// Sends one message to each of `receivers`, then takes `expected`.
Task<> swap(Worker& worker, std::vector<WorkerId> receivers, std::size_t expected, std::uint32_t tag,
            std::uint32_t channel = 0);
// Takes every message, and does next to nothing with it.
Task<> absorb(Worker& worker);
std::vector<WorkerId> numbers(WorkerId first, WorkerId count);

// ---- Jobs that stream batches through stages ----

struct Stage {
  Op op;
  double busy;  // the part of each worker's time that it takes at the nominal rate
  WorkerId first, width;
};

enum class Pressure : std::uint8_t {
  none,     // queues are unbounded
  credits,  // a message returns each credit
  waits,    // a sender without credit waits `on` the receiver; needs one stage a worker
};

// Each batch goes to a random worker of the next stage. Watermarks go to all, and the last stage marks an output for
// each. The first stage reads the input.
struct Flow {
  std::vector<Stage> stages;
  bool paced = false;  // input comes at the nominal rate; otherwise there is always more
  Pressure pressure = Pressure::none;
  std::uint32_t epochs = 0;  // how many watermarks may be in flight, if bounded
  Nanos flush = 0;           // messages leave on a timer of this period
};

// Stages with workers of their own, numbered from `first` in order; each Stage's `first` is filled in.
std::vector<Stage> in_a_row(std::vector<Stage> stages, WorkerId first = 0);
// The flows run side by side, on workers that follow one another.
Job streaming(const std::vector<Flow>& flows);

}  // namespace holdup::accuracy
