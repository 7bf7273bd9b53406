#include "shapes.hpp"

namespace holdup::accuracy {

std::span<const Shape> tuning_shapes() {
  static const std::vector<Shape> kShapes = [] {
    std::vector<Shape> shapes = {
        {"training", pipeline_training},
        {"ring-all-reduce", ring_all_reduce},
        {"scatter-gather", scatter_gather},
        {"supersteps", supersteps},
        {"task-queue", task_queue},
        {"wavefront", wavefront, 3},
        {"windowed-join", windowed_join},
        {"factorization", factorization, 3},
        {"micro-batches", micro_batches},
        {"services", services},
        {"stale-sync", stale_sync},
        {"transcoder", transcoder},
        {"actors", actors},
        {"gossip", gossip},
        {"merge-tree", merge_tree},
    };
    for (const std::span<const Shape> family : {exchange_shapes(), flow_shapes()}) {
      shapes.insert(shapes.end(), family.begin(), family.end());
    }
    return shapes;
  }();
  return kShapes;
}

std::span<const Shape> held_out_shapes() {
  static constexpr Shape kShapes[] = {
      {"event-simulation", event_simulation}, {"experts", experts},           {"multigrid", multigrid},
      {"replicated-log", replicated_log},     {"transactions", transactions},
  };
  return kShapes;
}

}  // namespace holdup::accuracy
