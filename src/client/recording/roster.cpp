#include "client/recording/roster.hpp"

#include "base/error.hpp"
#include "base/limits.hpp"

namespace holdup::client {
namespace {

// With more workers than this, waking for every beat costs little for each event, and is not worth more memory.
constexpr int kRoomyRings = 4;
// Past this, vital signs that await the shipper are added to the last, and so lose their own time.
constexpr std::size_t kMostTold = 4096;

}  // namespace

Roster::Roster(std::uint32_t workers, std::size_t ring_events, Nanos paced_from)
    : launch_{.workers = workers},
      ring_events_(ring_events == 0 ? kUsualRingEvents : ring_events),
      start_(paced_from == 0 ? clock_.now() : paced_from),
      paced_(paced_from != 0),
      roomy_left_(ring_events == 0 && paced_from == 0 ? kRoomyRings : 0) {}

segment::OpId Roster::add_operator(std::string name) {
  const std::scoped_lock lock(mutex_);
  if (const auto known = operator_ids_.find(name); known != operator_ids_.end()) return known->second;
  if (operators_.size() > kMaxOperators) return 0;
  const segment::OpId op = operators_.size();
  operator_ids_.emplace(operators_.emplace_back(std::move(name)), op);
  operator_count_ = op + 1;
  return op;
}

std::string_view Roster::operator_name(segment::OpId op) const {
  const std::scoped_lock lock(mutex_);
  return operators_[op];
}

Worker* Roster::open_worker(WorkerId id, segment::Names names) {
  if (!launch_.may_have(id)) {
    throw Error(
        "worker " + std::to_string(id) + " is outside the job, which has " +
        (launch_.is_elastic() ? "numbers below " + std::to_string(kWorkerNumbers) : std::to_string(launch_.workers)));
  }
  const bool roomy = roomy_left_-- > 0;
  const std::shared_ptr<Worker> worker(new Worker(clock_, roomy ? kRoomyRingEvents : ring_events_, start_),
                                       [this](const Worker* gone) {
                                         delete gone;
                                         ++roomy_left_;
                                       });
  worker->roomy = roomy;
  worker->paced = paced_;
  worker->id = id;
  worker->names = std::move(names);
  worker->opened_at = clock_.now();
  const std::scoped_lock lock(mutex_);
  const auto last = latest_.find(id);
  if (last == latest_.end() && latest_.size() == kMaxWorkers) {
    throw Error("a job has at most " + std::to_string(kMaxWorkers) + " workers at once");
  }
  if (last != latest_.end() && last->second->life == Worker::Life::open) {
    throw Error("worker " + std::to_string(id) + " is already open in this process");
  }
  recorders_[worker.get()] = worker;
  arrivals_.workers.push_back(worker.get());
  latest_[id] = worker.get();
  return worker.get();
}

Relay* Roster::open_relay() {
  const auto relay = std::make_shared<Relay>(clock_, ring_events_);
  const std::scoped_lock lock(mutex_);
  relay->losses = relay_losses_ ? &*relay_losses_ : &relay_losses_.emplace(launch_.workers);
  recorders_[relay.get()] = relay;
  arrivals_.relays.push_back(relay.get());
  return relay.get();
}

Roster::Arrivals Roster::take_arrivals() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(arrivals_, {});
}

void Roster::retire(const Worker* worker) {
  {
    const std::scoped_lock lock(mutex_);
    const auto latest = latest_.find(worker->id);
    if (latest != latest_.end() && latest->second == worker) latest_.erase(latest);
  }
  retire(static_cast<const Recorder*>(worker), worker->cut_short);
}

void Roster::retire(const Recorder* recorder, bool keep) {
  std::shared_ptr<Recorder> freed_after_unlocking;
  const std::scoped_lock lock(mutex_);
  retired_.recorded += recorder->recorded.read();
  retired_.dropped += recorder->dropped.read();
  freed_after_unlocking = std::move(recorders_.extract(recorder).mapped());
  if (keep || keeping_) kept_.push_back(freed_after_unlocking);
}

bool Roster::tell(WorkerId id, Told told) {
  const std::scoped_lock lock(mutex_);
  Worker* const worker = latest_.contains(id) ? latest_.at(id) : nullptr;
  if (!worker || worker->life != Worker::Life::open) return false;
  std::vector<Told>& all = worker->told;
  if (!all.empty() && (all.back().time == told.time || all.size() == kMostTold)) {
    all.back().vitals.add(told.vitals);
  } else {
    all.push_back(std::move(told));
  }
  worker->was_told = true;
  return true;
}

std::vector<Told> Roster::take_told(Worker& worker) {
  if (!worker.was_told) return {};
  const std::scoped_lock lock(mutex_);
  worker.was_told = false;
  return std::exchange(worker.told, {});
}

// Each fate is read before `recorded`, so no event is seen to have met one without being seen to have been recorded.
holdup_counters Roster::counters() const {
  const auto met = [this](Fate fate) { return fates_[static_cast<std::size_t>(fate)].read(); };
  const std::scoped_lock lock(mutex_);
  holdup_counters sum = retired_;
  sum.acknowledged = met(Fate::acknowledged);
  sum.refused = met(Fate::refused);
  sum.dropped += met(Fate::dropped);
  for (const auto& [address, recorder] : recorders_) {
    sum.dropped += recorder->dropped.read();
    sum.recorded += recorder->recorded.read();
  }
  sum.buffered = sum.recorded - sum.acknowledged - sum.refused - sum.dropped;
  return sum;
}

void Roster::set_problem(const std::string& problem) {
  const std::scoped_lock lock(mutex_);
  problem_ = problem;
  has_problem_ = !problem.empty();
}

std::string Roster::problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

}  // namespace holdup::client
