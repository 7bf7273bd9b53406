#include "assembler/assembler.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "assembler/publisher.hpp"

namespace holdup::assembler {
namespace {

constexpr Nanos kStandInAfter = 700 * kMillisecond;
// Past the third in line, peers step in only when something is badly wrong, and still one at a time.
constexpr Nanos kAnyoneAfter = 10 * kSecond;
constexpr Nanos kCheckEvery = 100 * kMillisecond;
// A job's windows are analysed side by side, as far as their decoded slices fit in the peers' memory.
constexpr int kLeastWindowsAtOnce = 2, kWindowsAtOnce = 8;
constexpr std::uint64_t kEventsAtOncePerPeer = 64'000'000;

}  // namespace

Assembler::Assembler(cluster::Context& context) : context_(context), asker_(context) { scope_.spawn(schedule()); }

Awaited Assembler::awaited(const std::string& job) const {
  const auto found = work_.find(job);
  return found == work_.end() ? Awaited{} : found->second.sealer.awaited();
}

Nanos Assembler::Stall::update(std::int64_t current, Nanos now) {
  if (std::exchange(work, current) != current) since = now;
  return now - since;
}

wire::Task<> Assembler::schedule() {
  for (;;) {
    // Wake just as a window closes.
    const auto time = context_.roll.time();
    co_await context_.mirror.changed(kCheckEvery - (time ? time->now % kCheckEvery : 0));
    co_await wire::sleep(context_.loop, 0);  // lets the work that this change ended finish first
    if (!context_.mirror.fresh()) continue;
    for (const auto& [name, job] : context_.ledger().jobs) {
      if (job.needed_from()) start_work(name, job);
    }
    std::erase_if(work_, [&](const auto& entry) {
      const cluster::Job* job = context_.ledger().job(entry.first);
      return (!job || !job->needed_from()) && !entry.second.sealing && entry.second.publishing.empty();
    });
  }
}

bool Assembler::my_turn(const cluster::Job& job, WindowId window, Nanos stalled_for) const {
  const auto rank = static_cast<Nanos>(context_.roll.rank(job.record->stream + window));
  // While most peers are slow, a second one only adds to the load.
  const Nanos allowance = std::max(kStandInAfter, context_.roll.overdue_after());
  return stalled_for >= rank * allowance + (rank < 3 ? 0 : kAnyoneAfter);
}

void Assembler::start_work(const std::string& name, const cluster::Job& job) {
  Work& work = work_.try_emplace(name, Work{Sealer(context_, name)}).first->second;
  const Nanos now = context_.loop.now();

  const bool due = work.sealer.due();
  const Nanos unsealed_for = work.seal_stall.update(due ? job.record->revision : 0, now);
  if (due && !work.sealing && my_turn(job, job.record->next, unsealed_for)) scope_.spawn(seal(work));

  auto next = job.manifests.upper_bound(job.head);
  const Nanos unpublished_for = work.publish_stall.update(next == job.manifests.end() ? 0 : next->first, now);
  std::uint64_t events = 0;
  for (int i = 0; i < kWindowsAtOnce && next != job.manifests.end(); ++i, ++next) {
    events += next->second->events;
    if (i >= kLeastWindowsAtOnce && events > kEventsAtOncePerPeer * context_.roll.responsive_peers().size()) break;
    if (!work.publishing.contains(next->first) && my_turn(job, next->first, i == 0 ? unpublished_for : 0)) {
      scope_.spawn(publish(work, name, next->second));
    }
  }
}

wire::Task<> Assembler::seal(Work& work) {
  work.sealing = true;
  co_await work.sealer.step();
  work.sealing = false;
}

wire::Task<> Assembler::publish(Work& work, std::string name, cluster::Ref<cluster::Manifest> manifest) {
  const WindowId window = manifest->spec.window;
  work.publishing.insert(window);
  bool failed = false;
  try {
    Publisher publisher(context_, asker_, std::move(name), std::move(manifest));
    co_await publisher.run();
  } catch (const std::exception& error) {
    spdlog::error("the analysis of window {} failed: {}", window, error.what());
    failed = true;
  }
  if (failed) co_await wire::sleep(context_.loop, kSecond);
  work.publishing.erase(window);
}

}  // namespace holdup::assembler
