#include "assembler/assembler.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "assembler/backlog.hpp"
#include "assembler/publisher.hpp"
#include "cluster/inability.hpp"

namespace holdup::assembler {
namespace {

using Step = Turns::Step;

// Another peer may reach a holder that this one cannot, or not lose its call.
constexpr Nanos kClaimLapsesAfter = 10 * kSecond;
constexpr Nanos kCheckEvery = 100 * kMillisecond;
// Only while a report could still be prompt is it worth watching another peer's job closely.
constexpr Nanos kHurryFor = 3 * kSecond;
// By then a window's watermarks are in as a rule, so one poll is enough. A fleet cannot afford several for each job.
constexpr Nanos kGroupsPollAfter = 90 * kMillisecond;
// A job's windows are analysed side by side, as far as their segments fit in the peers' memory.
constexpr int kLeastWindowsAtOnce = 2, kWindowsAtOnce = 8;
constexpr std::uint64_t kEventsAtOncePerPeer = 192'000'000;

}  // namespace

Assembler::Assembler(cluster::Context& context, Publisher::Means means)
    : context_(context), means_(std::move(means)), gate_(context.loop, context.memory) {
  context.mirror.on_change([this] { note_change(); });
  scope_.spawn(schedule());
}

void Assembler::note_change() {
  const cluster::Mirror::Change& change = context_.mirror.last_change();
  if (change.snapshot) {
    for (const auto& [name, work] : work_) stirred_.insert(name);
  }
  for (const auto& [name, head] : change.forgotten) stirred_.insert(name);
  const WindowId open = context_.open_window();
  for (const std::string& name : change.jobs) {
    const auto work = work_.find(name);
    if (work == work_.end() || !work->second.elsewhere) stirred_.insert(name);
    const cluster::Job* job = context_.ledger().job(name);
    if (work == work_.end() || job == nullptr) continue;
    const Step step = std::exchange(work->second.head, job->head) == job->head ? Step::seal : Step::publish;
    if (work->second.is_idle()) turns_.note_progress(step, work->second.stream);
    if (!has_backlog(*job, open) || !looks_harmed(context_, job->record->stream)) continue;
    for (Turnstile* each : {&gate_.turnstile(), &sealing_}) each->hold_backlogs();
  }
}

Awaited Assembler::awaited(const std::string& job) const {
  const auto found = work_.find(job);
  return found == work_.end() ? Awaited{} : found->second.sealer.awaited();
}

Nanos Assembler::Stall::update(std::int64_t current, Nanos now) {
  if (std::exchange(work, current) != current) since = now;
  return now - since;
}

wire::Task<> Assembler::schedule() {
  for (Nanos check_at = 0;;) {
    // Wake just as a window closes.
    const auto time = context_.roll.time();
    const Nanos until_check = kCheckEvery - (time ? time->now % kCheckEvery : 0);
    check_at = std::min(check_at, context_.loop.now() + until_check);
    co_await context_.mirror.changed(until_check);
    co_await wire::sleep(context_.loop, 0);  // lets the work that this change ended finish first
    if (!context_.mirror.fresh()) continue;
    now_ = context_.roll.time().value_or(cluster::Roll::Time{}).now;
    if (context_.loop.now() >= check_at) {
      check_at = context_.loop.now() + kCheckEvery;
      if (context_.ledger().keeping->is_fleet()) {
        for (Turnstile* each : {&gate_.turnstile(), &sealing_}) {
          each->note_trip(context_.roll.usual_trip());
          if (is_just_back(context_.ledger(), window_at(now_))) each->hold_backlogs();
        }
      }
      stirred_.merge(waiting_);
      waiting_.clear();
      context_.roll.own_health().turn_length = turns_.turn_length();
    }
    // Only then can a step fall due in a job that has not changed.
    const WindowId open = std::min(window_at(now_), context_.ledger().spans_end() + 1);
    const bool has_new_turns = turns_.review();
    if (std::exchange(looked_in_, open) != open || has_new_turns) look_at_all();
    for (const std::string& name : std::exchange(stirred_, {})) look_at(name);
  }
}

void Assembler::look_at_all() {
  turns_.count_work();
  for (const auto& [name, job] : context_.ledger().jobs) {
    job.needed_from() ? start_work(name, job) : end_work(name);
  }
}

void Assembler::look_at(const std::string& name) {
  if (const cluster::Job* job = context_.ledger().job(name); job && job->needed_from()) return start_work(name, *job);
  end_work(name);
}

void Assembler::end_work(const std::string& name) {
  const auto work = work_.find(name);
  if (work != work_.end() && work->second.is_idle()) work_.erase(work);
}

bool Assembler::is_too_soon_to_poll(const cluster::JobRecord& job) const {
  if (!context_.ledger().keeping->is_fleet() || now_ >= window_start(job.next + 1) + kGroupsPollAfter) return false;
  const cluster::Ref<wire::Span> span = context_.ledger().span_of(job.next);
  return span && span->group_of(job.stream);
}

void Assembler::start_work(const std::string& name, const cluster::Job& job) {
  const auto known = work_.find(name);
  Work& work = (known != work_.end() ? known : work_.emplace(name, Work{Sealer(context_, name)}).first)->second;
  const Nanos now = context_.loop.now();

  const bool due = work.sealer.due(window_at(now_));
  const Nanos unsealed_for = work.seal_stall.update(due ? job.record->revision : 0, now);
  work.stream = job.record->stream;
  if (due && !work.sealing && !is_too_soon_to_poll(*job.record) &&
      turns_.is_mine(Step::seal, work.stream, job.record->next, sealing_.has_line() ? 0 : unsealed_for)) {
    scope_.spawn(seal(work, name));
  }

  auto next = job.manifests.upper_bound(job.head);
  const auto end = job.manifests.end();
  const Nanos unpublished_for = work.publish_stall.update(next == end ? 0 : next->first, now);
  work.claimed_at.erase(work.claimed_at.begin(), work.claimed_at.upper_bound(job.head));
  const Nanos due_for = std::max(due ? unsealed_for : 0, next != end ? unpublished_for : 0);
  work.elsewhere = (due_for < kWindowLength / 2 || due_for > kHurryFor ||
                    turns_.is_advancing(next == end ? Step::seal : Step::publish, work.stream)) &&
                   turns_.is_for_another(work.stream, job.record->next) &&
                   (next == end || turns_.is_for_another(work.stream, next->first));
  if (!work.elsewhere && ((due && !work.sealing) || next != end)) waiting_.insert(waiting_.end(), name);
  std::uint64_t events = 0;
  for (int i = 0; i < kWindowsAtOnce && next != end; ++i, ++next) {
    events += next->second->events;
    const bool may_be_many = i >= kLeastWindowsAtOnce && events > kEventsAtOncePerPeer;
    if (may_be_many && events > kEventsAtOncePerPeer * context_.roll.responsive_peers().size()) break;
    const bool claimed = context_.roll.claimed({next->second->stream, next->first});
    if (claimed) work.claimed_at[next->first] = now;
    // A peer that is waiting for the holders has not stalled: another would only join the same queues.
    const auto claim = work.claimed_at.find(next->first);
    const Nanos unclaimed_for =
        claim == work.claimed_at.end() ? std::numeric_limits<Nanos>::max() : now - claim->second;
    const Nanos stalled_for = std::max(std::min(unpublished_for, unclaimed_for), unpublished_for - kClaimLapsesAfter);
    const Nanos lead = head_start(std::max<std::size_t>(next->second->spec.workers, next->second->keys.size()));
    const Nanos waited = i == 0 ? std::max<Nanos>(stalled_for - lead, 0) : 0;
    if (work.publishing.contains(next->first) || (waited == 0 && (claimed || unclaimed_for < lead))) continue;
    if (turns_.is_mine(Step::publish, work.stream, next->first, waited))
      scope_.spawn(publish(work, name, next->second));
  }
}

wire::Task<> Assembler::seal(Work& work, std::string name) {
  work.sealing = true;
  std::string failure;
  try {
    co_await work.sealer.step(sealing_);
  } catch (const cluster::Unable&) {
    failure = "that keeps failing, or has crashed this peer";
  } catch (const std::exception& error) {
    failure = error.what();
  }
  if (!failure.empty()) {
    spdlog::error("cannot seal the next window of job {:?}: {}", name, failure);
    co_await wire::sleep(context_.loop, kSecond);
  }
  work.sealing = false;
  stirred_.insert(std::move(name));
}

wire::Task<> Assembler::publish(Work& work, std::string name, cluster::Ref<cluster::Manifest> manifest) {
  const WindowId window = manifest->spec.window;
  work.publishing.insert(window);
  ++context_.counters.windows_analysed;
  const std::shared_ptr<void> timed = turns_.time_turn(manifest->stream, window);
  bool failed = false;
  try {
    Asker asker(context_, manifest);
    Publisher publisher(context_, means_, asker, name, std::move(manifest));
    co_await publisher.run(gate_);
  } catch (const std::exception& error) {
    spdlog::error("the analysis of window {} failed: {}", window, error.what());
    failed = true;
  }
  if (failed) co_await wire::sleep(context_.loop, kSecond);
  work.publishing.erase(window);
  stirred_.insert(std::move(name));
}

}  // namespace holdup::assembler
