// An external sort. Leaves sort chunks as fast as they may, and a tree of mergers takes one chunk from each child in a
// fixed order. A child may be three chunks ahead, and then waits on its parent, so one slow leaf blocks all the others
// through two or three levels.
#include <algorithm>

#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr Nanos kChunk = 40 * kMillisecond;  // to sort one
constexpr std::uint32_t kChunksAhead = 3;
constexpr WorkerId kFanIn = 4;

Task<> hand_up(Worker& worker, Op op, WorkerId parent, std::uint32_t chunk) {
  if (chunk >= kChunksAhead) co_await worker.await_grant(op, parent);
  worker.send(parent, 0, chunk);
}

Task<> sort_chunks(Worker& leaf, WorkerId parent) {
  for (std::uint32_t chunk = 0;; ++chunk) {
    const double load = leaf.key_share(leaf.id()) * leaf.random().jitter(0.1);
    co_await leaf.run(Op::work, static_cast<std::uint32_t>(10'000 * load), kChunk * load, 0.15);
    co_await hand_up(leaf, Op::work, parent, chunk);
  }
}

// The root has no parent.
Task<> merge_chunks(Worker& merger, std::vector<WorkerId> children, std::optional<WorkerId> parent) {
  const Op op = parent ? Op::update : Op::merge;
  for (std::uint32_t chunk = 0;; ++chunk) {
    const Nanos began = merger.now();
    for (const WorkerId child : children) {
      const Filter next{.tag = chunk, .blocked = ~only(child)};
      co_await merger.take(op, next);
      co_await merger.run(op, 10'000, 0.12 * kChunk, 0.15);
      merger.grant(child);
    }
    if (parent) {
      co_await hand_up(merger, op, *parent, chunk);
    } else {
      merger.output(std::nullopt);
      merger.complete(began);
    }
  }
}

}  // namespace

Job merge_tree(WorkerId size) {
  std::vector<Program> programs;
  std::vector<std::vector<WorkerId>> children(size);
  for (WorkerId first = 0, width = size; width > 1;) {
    const WorkerId above = first + width, parents = (width + kFanIn - 1) / kFanIn;
    children.resize(above + parents);
    for (WorkerId id = first; id < above; ++id) {
      const WorkerId parent = above + (id - first) % parents;
      children[parent].push_back(id);
      programs.emplace_back([parent, mine = children[id]](Worker& worker) {
        return mine.empty() ? sort_chunks(worker, parent) : merge_chunks(worker, mine, parent);
      });
    }
    first = above;
    width = parents;
  }
  Job job = placed(std::move(programs), false);
  job.hub = job.add_apart([top = children.back()](Worker& worker) { return merge_chunks(worker, top, std::nullopt); });
  job.suspects = numbers(0, size);
  job.step = kChunk;
  job.staged = true;
  return job;
}

}  // namespace holdup::accuracy
