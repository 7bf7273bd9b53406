#include "assembler/shedder.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

namespace holdup::assembler {
namespace {

constexpr Nanos kWatchEvery = 100 * kMillisecond, kWeighEvery = 500 * kMillisecond;
constexpr Nanos kBusyMemory = kSecond;
// Its segments and its rows cost about as much as so many events.
constexpr std::uint64_t kWorkerWeight = 2'500;
constexpr Nanos kOwnPause = kSecond, kUpsetFor = 2 * kSecond;
// Peers that are overloaded may seem to come and go all the time.
constexpr Nanos kBetweenUpsets = 10 * kSecond;

// A source that lags by the whole grace gets only the first slices of each window in, however much it records. Its
// other segments are taken to be of the usual size. A worker with none at all may not be running.
std::uint64_t likely_undelivered_events(const cluster::Manifest& manifest) {
  if (manifest.spec.silent.empty()) return 0;
  std::map<WorkerId, std::uint64_t> delivered;  // by each silent worker
  std::uint64_t segments = 0, lacking = 0;
  for (std::size_t place = 0; place < manifest.keys.size(); ++place) {
    const auto own = std::ranges::count_if(manifest.members, [place](const auto& slice) { return slice.has(place); });
    const WorkerId worker = manifest.keys[place].worker;
    segments += own;
    if (own > 0 && std::ranges::binary_search(manifest.spec.silent, worker)) delivered[worker] += own;
  }
  for (const analysis::ShedWorker& shed : manifest.spec.shed_workers) {
    if (shed.dropped > 0) delivered.erase(shed.worker);  // its source has said how many
  }
  for (const auto& [worker, own] : delivered)
    lacking += kSlicesPerWindow - std::min<std::uint64_t>(own, kSlicesPerWindow);
  return segments == 0 ? 0 : manifest.events * lacking / segments;
}

}  // namespace

std::uint64_t weight_of(const cluster::Manifest& manifest) {
  std::uint64_t weight = manifest.events + likely_undelivered_events(manifest) + kWorkerWeight * manifest.keys.size();
  for (const analysis::ShedWorker& worker : manifest.spec.shed_workers) weight += worker.dropped;
  return weight;
}

Shedder::Shedder(cluster::Context& context) : context_(context) { scope_.spawn(keep_watching()); }

wire::Task<> Shedder::keep_watching() {
  for (Nanos watched_at = context_.loop.now(), weighed_at = watched_at;;) {
    co_await wire::sleep(context_.loop, watches_.empty() ? kWeighEvery : kWatchEvery);
    const Nanos now = context_.loop.now(), elapsed = now - std::exchange(watched_at, now);
    const bool weighs = now - weighed_at >= kWeighEvery;
    if (weighs) {
      weighed_at = now;
      weigh_jobs();
    }
    note_upsets(elapsed);
    const auto time = context_.roll.time();
    context_.overloading.clear();
    context_.overdue_through.clear();
    for (auto& [stream, watch] : watches_) {
      measure_strain(stream, elapsed, weighs);
      const cluster::Job* job = context_.ledger().job(watch.job);
      if (time && job != nullptr) read_pace(*job, watch, time->now);
      if (watch.pace.is_behind() || cluster::shed_of(context_.ledger(), stream).raised != 0)
        context_.overloading.insert(stream);
    }
  }
}

void Shedder::weigh_jobs() {
  std::map<StreamId, Watch> before = std::exchange(watches_, {});
  const std::unordered_set<StreamId> light = std::exchange(light_, {});
  for (const auto& [name, job] : context_.ledger().jobs) {
    const StreamId stream = job.record->stream;
    const cluster::Manifest* latest = job.manifests.empty() ? nullptr : job.manifests.rbegin()->second.get();
    // In a deep overload next to nothing comes in time, which is no sign that the job has shrunk.
    const bool starved = latest != nullptr && !latest->spec.silent.empty() && context_.overloading.contains(stream);
    const std::uint64_t lately = before.contains(stream) ? before.at(stream).weight : 0;
    const std::uint64_t weight =
        std::max(latest == nullptr ? 0 : weight_of(*latest), starved ? lately : lately / 16 * 15);
    if (!job.needed_from()) continue;
    if (weight < context_.least_shed_weight) {
      if (latest != nullptr) light_.insert(stream);
      continue;
    }
    const bool has_grown = light.contains(stream) && upset_at_ < context_.loop.now() - kBetweenUpsets;
    watches_.insert(before.extract(stream));
    if (has_grown) watches_[stream].pace.begin_as_grown();
    watches_[stream].job = name;
    watches_[stream].weight = weight;
  }
  for (const auto& [stream, watch] : before) {
    context_.delivery_times.forget(stream);
    context_.roll.own_health().strains.erase(stream);
  }
}

void Shedder::measure_strain(StreamId stream, Nanos elapsed, bool with_deliveries) {
  cluster::Health& health = context_.roll.own_health();
  cluster::Strain& strain = health.strains[stream];
  const double busy = context_.loop.at_work.contains(stream) ? 1 : health.stalled;
  strain.busy += (busy - strain.busy) * static_cast<double>(std::min(elapsed, kBusyMemory / 2)) / kBusyMemory;
  if (!with_deliveries) return;
  strain.delay = context_.delivery_times.typical(stream, context_.loop.now());
  strain.age = context_.delivery_times.age_of(stream, strain.delay / 2, context_.loop.now());
}

void Shedder::note_upsets(Nanos elapsed) {
  const Nanos now = context_.loop.now();
  std::set<std::uint64_t> boots;
  for (const auto& [peer, record] : context_.ledger().peers) {
    if (const auto& health = context_.roll.health(peer)) boots.insert(health->boot);
  }
  if (std::exchange(live_boots_, boots) != boots && !(watches_.empty() && light_.empty()) &&
      peers_changed_at_ < now - kBetweenUpsets)
    upset_at_ = peers_changed_at_ = now;
  if (elapsed > kOwnPause || !context_.mirror.fresh()) upset_at_ = now;
  for (const auto& [stream, watch] : watches_) {
    const WindowId raised = cluster::shed_of(context_.ledger(), stream).raised;
    if (raised > std::exchange(last_raised_, std::max(last_raised_, raised))) relieved_at_ = now;
  }
}

void Shedder::read_pace(const cluster::Job& job, Watch& watch, Nanos cluster_time) {
  const Nanos now = context_.loop.now();
  for (auto sealed = job.manifests.upper_bound(std::max(watch.sealed, job.head)); sealed != job.manifests.end();
       ++sealed)
    watch.sealed_at[sealed->first] = now;
  Pace::Reading reading{.at = now,
                        .strain = cluster::strain_of(context_.ledger(), context_.roll, job.record->stream),
                        .shed = cluster::shed_of(context_.ledger(), job.record->stream),
                        .upset = upset_at_ > now - kUpsetFor,
                        .relieved = relieved_at_ > now - kUpsetFor};
  std::map<WindowId, Nanos>& waiting = watch.sealed_at;
  if (waiting.contains(job.head)) reading.reported_after = now - waiting.at(job.head);
  if (watch.sealed != 0 && job.head > watch.sealed) reading.reported_after = 0;
  watch.sealed = job.record->sealed;
  waiting.erase(waiting.begin(), waiting.upper_bound(job.head));
  reading.lateness = cluster_time - window_start((waiting.empty() ? job.record->next : waiting.begin()->first) + 1);
  reading.sealed_for = waiting.empty() ? 0 : now - waiting.begin()->second;
  watch.pace.note(reading);
  for (const auto& [window, sealed_at] : waiting) {
    if (now - sealed_at >= kOverdueWait) context_.overdue_through[job.record->stream] = window;
  }

  const int slices = reading.shed.slices, before = std::exchange(watch.logged, slices);
  if (slices > before)
    spdlog::warn("job {:?} is too much, and sheds {} of every {} slices", watch.job, slices, kSlicesPerWindow);
  if (slices == 0 && before > 0) spdlog::info("job {:?} no longer sheds", watch.job);
}

std::uint64_t Shedder::least_paying_weight() const {
  std::vector<std::uint64_t> weights;
  for (const auto& [stream, watch] : watches_) {
    if (context_.overloading.contains(stream) &&
        cluster::shed_of(context_.ledger(), stream).slices < wire::Shed::kMostSlices)
      weights.push_back(watch.weight);
  }
  // Those that make up the heavier half of the load, and any that is nearly as heavy as one of them.
  std::ranges::sort(weights, std::greater());
  std::uint64_t lighter = std::reduce(weights.begin(), weights.end()), heavier = 0;
  for (const std::uint64_t weight : weights) {
    heavier += weight;
    lighter -= weight;
    if (heavier >= lighter) return weight / 4 * 3;
  }
  return 0;
}

std::map<StreamId, wire::Shed> Shedder::plan(WindowId window) const {
  const std::uint64_t paying = least_paying_weight();
  std::map<StreamId, wire::Shed> planned;
  for (const auto& [stream, watch] : watches_) {
    const wire::Shed shed =
        watch.pace.next(cluster::shed_of(context_.ledger(), stream), window, watch.weight >= paying);
    if (shed.raised != 0) planned[stream] = shed;
  }
  return planned;
}

}  // namespace holdup::assembler
