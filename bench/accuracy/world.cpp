#include "world.hpp"

#include <algorithm>

namespace holdup::accuracy {
namespace {

constexpr std::uint32_t kHeartbeatChannel = 31;
constexpr double kRetransmitChance = 0.0005;
constexpr Nanos kRetransmitDelay = 2 * kMillisecond;
constexpr Nanos kRetransmitTimeout = 200 * kMillisecond;  // Linux's least
constexpr double kCoreTakenChance = 0.3;                  // at a wake-up, under Effect::queued

// The mean delay of a healthy link. Some pairs of hosts are further apart than others.
double latency(const Layout& layout, WorkerId from, WorkerId to) {
  if (layout.process[from] == layout.process[to]) return 8.0 * kMicrosecond;
  if (layout.host[from] == layout.host[to]) return 30.0 * kMicrosecond;
  return (100.0 + 25.0 * ((layout.host[from] + layout.host[to]) % 3)) * kMicrosecond;
}

// When work that could start at `time` and needs `cost` is done, given the fault's pauses.
Nanos end_with_pauses(const Fault& fault, Nanos time, Nanos cost) {
  Nanos end = time + cost;
  const Nanos passed = std::max<Nanos>(0, time - fault.from) / fault.period;
  for (Nanos begin = fault.from + passed * fault.period; begin <= end && begin < fault.until; begin += fault.period) {
    end += std::max<Nanos>(0, begin + static_cast<Nanos>(fault.size) - std::max(begin, time));
  }
  return end;
}

}  // namespace

bool Fault::concerns(WorkerId worker, Op in, Nanos time) const {
  if (!workers[worker] || receivers.any() || (op != Op::none && op != in)) return false;
  if (turn == 0) return true;
  const std::uint64_t scrambled = static_cast<std::uint64_t>(time / turn) * 0x9e3779b97f4a7c15U >> 32U;
  return scrambled * workers.count() >> 32U == (workers >> (worker + 1)).count();
}

WorkerId Job::add_apart(Program program) {
  programs.push_back(std::move(program));
  layout.process.push_back(std::ranges::max(layout.process) + 1);
  layout.host.push_back(std::ranges::max(layout.host) + 1);
  return programs.size() - 1;
}

World::World(const Job& job, std::vector<Fault> faults, std::uint64_t seed, Nanos length, bool traced)
    : job_(job), faults_(std::move(faults)), traced_(traced) {
  const WorkerId count = job.layout.workers();
  faults_.insert(faults_.end(), job.quirks.begin(), job.quirks.end());
  links_.resize(std::size_t{count} * count);
  history_.bins.assign(count, std::vector<History::Bin>(slice_at(length) + 1));
  history_.usage.assign(count, std::vector<History::Usage>(slice_at(length) + 1));
  history_.receivers.resize(count);
  history_.feeders.resize(count);
  faults_of_.resize(count);
  for (std::size_t index = 0; index < faults_.size(); ++index) {
    const Fault& fault = faults_[index];
    history_.felt_until.push_back(fault.until);
    for (WorkerId id = 0; id < count; ++id) {
      if (fault.workers[id]) faults_of_[id].push_back(index);
    }
    if (fault.effect == Effect::freeze || fault.effect == Effect::deadlock) {
      schedule(fault.from, Action::halt, {}, index);
    }
  }
  for (WorkerId id = 0; id < count; ++id) workers_.emplace_back(*this, id, seed);
  if (job.heartbeat > 0) {
    for (const WorkerId id : job.suspects) {
      schedule(1 + workers_[id].random().below(job.heartbeat), Action::heartbeat, {id, count - 1, kHeartbeatChannel});
    }
  }
}

History World::simulate(const Job& job, const std::vector<Fault>& faults, std::uint64_t seed, Nanos length,
                        bool traced) {
  World world(job, faults, seed, length, traced);
  for (Worker& worker : world.workers_) world.scope_.spawn(job.programs[worker.id()](worker));
  while (!world.agenda_.empty() && world.agenda_.top().time < length) {
    const Item item = world.agenda_.top();
    world.agenda_.pop();
    world.now_ = item.time;
    world.perform(item);
  }
  for (const Worker& worker : world.workers_) {
    if (!worker.frozen_) world.record({length, worker.id(), Kind::end});
  }
  return std::move(world.history_);
}

void World::schedule(Nanos time, Action action, const Message& message, std::uint64_t argument) {
  agenda_.push({time, scheduled_++, action, argument, message});
}

void World::perform(const Item& item) {
  const Message& message = item.message;
  Worker& worker = workers_[message.to];
  switch (item.action) {
    case Action::alarm:
      if (item.argument == worker.sleeps_) wake(worker);
      break;
    case Action::heartbeat:
      schedule(now_ + job_.heartbeat, Action::heartbeat, message);
      [[fallthrough]];
    case Action::depart:
      if (!workers_[message.from].frozen_) depart(message);
      break;
    case Action::arrive:
      worker.inbox_.push_back(message);
      if (worker.awaited_message_ && worker.awaited_message_->accepts(message)) wake(worker);
      break;
    case Action::grant:
      ++worker.grants_[message.from];
      if (worker.awaited_grant_ == message.from) wake(worker);
      break;
    case Action::halt:
      halt(faults_[item.argument]);
      break;
  }
}

void World::wake(Worker& worker) {
  if (worker.halted_ || now_ < worker.queued_until_) return;
  for (const std::size_t index : faults_of_[worker.id()]) {
    const Fault& fault = faults_[index];
    if (fault.effect == Effect::queued && fault.active(now_) && worker.waiting_ && worker.queued_until_ == 0) {
      const auto delay = static_cast<Nanos>(fault.size * worker.network_noise_.exponential());
      if (!worker.network_noise_.chance(kCoreTakenChance)) continue;
      usage(worker.id()).queued += delay;
      worker.sleep_until(worker.queued_until_ = now_ + delay + 1);
      return;
    }
    if (fault.effect != Effect::stop) continue;
    if (const Nanos resumed = end_with_pauses(fault, now_, 0); resumed > now_) {
      if (fault.why == Why::quota && worker.queued_until_ < resumed) {
        usage(worker.id()).queued += resumed - now_;
        worker.queued_until_ = resumed;
      }
      worker.sleep_until(resumed);
      return;
    }
  }
  worker.queued_until_ = 0;
  ++worker.sleeps_;
  worker.sleeper_.resume();
}

void World::halt(const Fault& fault) {
  for (Worker& worker : workers_) {
    if (!fault.workers[worker.id()]) continue;
    worker.halted_ = true;
    worker.frozen_ = fault.effect == Effect::freeze;
    for (const Worker& other : workers_) {
      if (fault.workers[other.id()] && &other != &worker) worker.record(Kind::wait_on, Op::work, other.id());
    }
  }
}

void World::depart(Message message) {
  message.seq = ++link(message).seq;
  message.send_index = history_.trace.size();
  message.sent = now_;
  history_.receivers[message.from].set(message.to);
  if (message.channel < kDataChannels) history_.feeders[message.to].set(message.from);
  record({now_, message.from, Kind::send, message.channel, message.to, message.seq});
  transmit(Action::arrive, message);
}

// Links deliver in order, and whatever a fault still holds when it ends goes on at once.
void World::transmit(Action action, const Message& message) {
  Link& state = link(message);
  Nanos released = now_;
  Random& noise = workers_[message.from].network_noise_;
  const bool remote = job_.layout.host[message.from] != job_.layout.host[message.to];
  History::Usage& sent = usage(message.from);
  sent.segments += remote ? 1 : 0;
  for (const std::size_t index : faults_of_[message.from]) {
    const Fault& fault = faults_[index];
    if (!fault.receivers[message.to] || !fault.active(now_)) continue;
    if (fault.effect == Effect::drop) {
      sent.retransmissions += remote ? 1 : 0;
      return;
    }
    if (fault.effect == Effect::lossy) {
      for (Nanos timeout = kRetransmitTimeout; timeout <= 2 * kRetransmitTimeout && noise.chance(fault.size);
           timeout *= 2) {
        released += timeout;
        ++sent.retransmissions;
      }
      continue;
    }
    if (fault.effect == Effect::throttle) released = std::max(released, state.free_at);
    state.free_at = released = std::min(released + static_cast<Nanos>(fault.size), fault.until);
  }
  Nanos flight = static_cast<Nanos>(latency(job_.layout, message.from, message.to) * noise.jitter(0.3));
  if (noise.chance(kRetransmitChance) && remote) {
    flight += kRetransmitDelay;
    ++sent.retransmissions;
  }
  state.last_arrival = std::max(state.last_arrival + 1, released + flight);
  schedule(state.last_arrival, action, message);
}

void World::record(const Event& event) {
  if (traced_) history_.trace.push_back(event);
}

void World::note_taken(const Message& message) {
  record({now_, message.to, Kind::recv, message.channel, message.from, message.seq, message.send_index});
  for (const std::size_t index : faults_of_[message.to]) {
    const Fault& fault = faults_[index];
    if (fault.effect == Effect::skew && fault.active(message.sent)) {
      history_.felt_until[index] = std::max(history_.felt_until[index], now_);
    }
  }
}

Nanos World::end_of_run(WorkerId worker, Op op, double cost) {
  cost *= workers_[worker].factor(Effect::slow, worker, op, now_);
  Nanos end = now_ + static_cast<Nanos>(cost) + 1;
  for (const std::size_t index : faults_of_[worker]) {
    const Fault& fault = faults_[index];
    if (!fault.concerns(worker, op, now_)) continue;
    if (fault.effect == Effect::hang && fault.active(now_)) {
      end = std::max(end, fault.until);
      history_.hung.set(worker);
    }
    if (fault.effect == Effect::pause || fault.effect == Effect::stop) end = end_with_pauses(fault, now_, end - now_);
    if (fault.active(now_)) history_.felt_until[index] = std::max(history_.felt_until[index], end);
  }
  return end;
}

}  // namespace holdup::accuracy
