// Jobs that stream batches through stages; they differ in their stages, input and back-pressure.
#include <algorithm>

#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

// Every worker runs every stage.
std::vector<Stage> shared(WorkerId size) {
  size = std::min<WorkerId>(size, 24);
  return {{Op::source, 0.12, 0, size}, {Op::work, 0.28, 0, size}, {Op::sink, 0.12, 0, size}};
}

WorkerId width(WorkerId size, WorkerId stages) { return std::max<WorkerId>(3, size / stages); }

std::vector<Stage> roles(WorkerId size, double source, double work, double sink) {
  const WorkerId each = width(size, 3);
  return in_a_row({{Op::source, source, 0, each}, {Op::work, work, 0, each}, {Op::sink, sink, 0, each}});
}

Job funnel(WorkerId size) {
  const WorkerId each = width(size, 3);
  const auto stages = in_a_row({{Op::source, 0.2, 0, each}, {Op::work, 0.5, 0, each}, {Op::merge, 0.6, 0, 1}});
  return streaming({{stages, true, Pressure::credits}});
}

// The second branch is busier than the first, and healthy.
Job branches(WorkerId size) {
  const auto first = roles(size * 2 / 3, 0.2, 0.5, 0.3);
  const WorkerId each = width(size, 6);
  const auto second = in_a_row({{Op::parse, 0.3, 0, each}, {Op::update, 0.75, 0, each}}, 3 * first[0].width);
  return streaming({{first, true, Pressure::credits}, {second, true, Pressure::waits}});
}

// Five stages of different widths.
Job deep(WorkerId size) {
  const WorkerId unit = std::max<WorkerId>(2, size / 7);
  const auto stages = in_a_row({{Op::source, 0.3, 0, unit},
                                {Op::parse, 0.6, 0, unit + 1},
                                {Op::work, 0.45, 0, 2 * unit},
                                {Op::update, 0.5, 0, unit + 1},
                                {Op::sink, 0.2, 0, unit}});
  return streaming({{stages, true, Pressure::waits, 0, 5 * kMillisecond}});
}

constexpr Nanos kFlush = 20 * kMillisecond;

constexpr Shape kFlowShapes[] = {
    {"epochs",
     [](WorkerId size) {
       return streaming({{shared(size), false, Pressure::none, 2}});
     }},
    {"credits",
     [](WorkerId size) {
       return streaming({{shared(size), false, Pressure::credits}});
     }},
    {"credits-roles",
     [](WorkerId size) {
       return streaming({{roles(size, 0.7, 0.7, 0.7), false, Pressure::credits}});
     }},
    {"waits-roles",
     [](WorkerId size) {
       return streaming({{roles(size, 0.3, 0.8, 0.4), false, Pressure::waits}});
     }},
    {"paced-credits",
     [](WorkerId size) {
       return streaming({{shared(size), true, Pressure::credits}});
     }},
    {"paced-queues",
     [](WorkerId size) {
       return streaming({{shared(size), true}});
     }},
    {"paced-queues-roles",
     [](WorkerId size) {
       return streaming({{roles(size, 0.2, 0.55, 0.3), true}});
     }},
    {"paced-flushed",
     [](WorkerId size) {
       return streaming({{roles(size, 0.2, 0.5, 0.3), true, Pressure::waits, 0, kFlush}});
     }},
    {"funnel", funnel},
    {"branches", branches},
    {"deep", deep},
};

}  // namespace

std::span<const Shape> flow_shapes() { return kFlowShapes; }

}  // namespace holdup::accuracy
