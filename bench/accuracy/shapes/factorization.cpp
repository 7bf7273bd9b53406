// Dense LU on a grid of up to a few hundred workers, on hosts of unlike sizes. The columns take turns to factor a panel
// and pass it along each row; then all swap pivot rows up and down and update what is left of the matrix, which
// shrinks. There is no barrier over the whole job, and the critical path moves to another column with each panel.
#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr std::uint32_t kPanels = 24;  // in one matrix; then the next begins
constexpr double kFirstUpdateCost = 110.0 * kMillisecond, kFirstPanelCost = 16.0 * kMillisecond;
constexpr double kFirstTiles = 6000;
constexpr std::uint32_t kPanel = 0, kPivots = 1;

// How much of the first update's work is left at `panel`.
double matrix_left(std::uint32_t panel) {
  const double side = 1 - 0.5 * (panel % kPanels) / kPanels;
  return side * side;
}

Task<> factor_matrices(Worker& worker, WorkerId rows, WorkerId columns) {
  const WorkerId id = worker.id(), column = id % columns, next_column = (column + 1) % columns;
  std::vector<WorkerId> above_and_below;
  if (id >= columns) above_and_below.push_back(id - columns);
  if (id / columns + 1 < rows) above_and_below.push_back(id + columns);
  for (std::uint32_t panel = 0;; ++panel) {
    const Nanos began = worker.now();
    const double left = matrix_left(panel);
    if (panel % columns == column) {
      co_await worker.run(Op::update, static_cast<std::uint32_t>(100 * left), kFirstPanelCost * left, 0.1);
      co_await worker.collective(Op::exchange, column, rows);
    } else {
      co_await gather(worker, 1, panel, kPanel);
    }
    if (panel % columns != next_column) worker.send(id - column + next_column, kPanel, panel);
    co_await swap(worker, above_and_below, above_and_below.size(), panel, kPivots);
    const double load = left * worker.key_share(id);
    co_await worker.run(Op::work, static_cast<std::uint32_t>(kFirstTiles * load), kFirstUpdateCost * load, 0.04);
    worker.output(std::nullopt);
    worker.complete(began, left);
  }
}

}  // namespace

Job factorization(WorkerId size) {
  const auto rows = static_cast<WorkerId>(std::sqrt(size));
  const WorkerId columns = size / rows;
  Job job =
      alike(rows * columns, 80 * kMillisecond, [=](Worker& worker) { return factor_matrices(worker, rows, columns); });
  job.layout = uneven_hosts(rows * columns);
  return job;
}

}  // namespace holdup::accuracy
