#include "sim/source.hpp"

#include "base/hash.hpp"
#include "segment/incarnation.hpp"

namespace holdup::sim {
namespace {

using segment::Kind;

constexpr segment::OpId kWork = 1;
constexpr Nanos kInDoubtFor = 5 * kSecond;  // an elastic source may forget a life that ended longer ago

client::Courier::Options noting_fates(const World& world, History& history, client::Courier::Options options) {
  options.on_settled = [&world, &history](const segment::Header& header, client::Fate fate) {
    History::Segment& segment = history.segments.at({header.slice, header.key});
    if (fate == client::Fate::acknowledged) segment.acknowledged = true;
    if (fate == client::Fate::refused) segment.refused = world.now();
  };
  return options;
}

// The process is the history's last. Unless it is given a machine, that is its address, which its restarts share.
client::Courier::Options on_its_machine(const History& history, client::Courier::Options options) {
  if (options.whereabouts.machine == 0) options.whereabouts.machine = hash(history.processes.back().address);
  options.whereabouts.pid = static_cast<std::int32_t>(history.processes.size());
  options.has_exited = [&history](std::int32_t pid) { return history.processes.at(pid - 1).stopped != kNever; };
  return options;
}

}  // namespace

Source::Source(Stage& stage, History& history, const wire::Address& address, client::Courier::Options options,
               const std::vector<WorkerId>& workers, Nanos lateness)
    : loop(stage.world),
      lateness(lateness),
      stage_(stage),
      history_(history),
      process_(history.processes.emplace_back(address, wire::Launch{options.run, options.workers}, loop.wall())),
      network_(stage, loop, history, process_),
      courier_(loop, network_, noting_fates(stage.world, history, on_its_machine(history, std::move(options)))),
      first_incarnation_(std::max(static_cast<Incarnation>(loop.random()), segment::kLivesInAProcess)),
      slice_(slice_at(loop.wall())) {
  stage.tell("  {} starts with run '{}' of {}", address, process_.launch.run, process_.launch.workers);
  for (const WorkerId worker : workers) open(worker);
  tick();
}

void Source::open(WorkerId worker, bool idle) {
  catch_up();
  ending_.erase(worker);
  if (finishing_ || running_.contains(worker)) return;
  const segment::Key key{worker, segment::later_life(first_incarnation_, lives_[worker].size())};
  History::Life& life = *lives_[worker].emplace_back(&history_.lives.emplace_back(&process_, key, now()));
  const auto op_names = [](segment::OpId op) -> std::string_view { return op == kWork ? "work" : ""; };
  const auto sink = [this, &life](Blob cut) {
    const segment::Header header = segment::peek(cut.view());
    history_.segments.try_emplace({header.slice, header.key}, &life, header);
    cut_.push_back(std::move(cut));
  };
  running_.try_emplace(worker, life, segment::Cutter(key, {.process = address()}, slice_, op_names, sink), idle);
  stage_.tell("  {} opens {}#{:x}", address(), worker, key.incarnation);
  hold_back([this, key, began = life.opened] { courier_.open(key, began); });
}

void Source::end_now(WorkerId worker) {
  catch_up();
  if (!running_.contains(worker)) return;
  stop(worker, now());
  submit();
}

// Like the library, it loses the open slice.
void Source::abandon(WorkerId worker) {
  catch_up();
  ending_.erase(worker);
  const auto running = running_.extract(worker);
  if (!running) return;
  History::Life& life = running.mapped().life;
  life.closed = life.failed = now();
  history_.segments.try_emplace({slice_, life.key}, &life);
  hold_back([this, key = life.key, at = life.failed] { courier_.fail(key, at); });
}

void Source::take_back(WorkerId worker) {
  if (finishing_ || !lives_.contains(worker)) return;
  History::Life& life = *lives_.at(worker).back();
  if (life.closed == kNever || life.failed != kNever) return;
  if (process_.launch.is_elastic() && now() - life.closed > kInDoubtFor) return;
  life.failed = now();
  hold_back([this, key = life.key, at = life.failed] { courier_.fail(key, at); });
}

void Source::coordinate() {
  process_.coordinated_from = now();
  hold_back([this, at = now()] { courier_.vouches().coordinate(at); });
}

void Source::vouch(WorkerId first, std::uint32_t count, bool adopted) {
  catch_up();
  if (finishing_ || vouches_.contains(first)) return;
  stage_.tell("  {} vouches for {}", address(), first);
  vouches_[first] = &history_.vouches.emplace_back(
      wire::Vouch{.first = first, .count = count, .began = now(), .adopted = adopted}, &process_);
  hold_back([this, first, count, adopted, at = now()] { courier_.vouches().vouch(first, count, at, adopted); });
}

void Source::dismiss(WorkerId first, wire::Dismissal dismissal) {
  catch_up();
  const auto vouch = vouches_.extract(first);
  if (!vouch) return;
  stage_.tell("  {} dismisses {} as {}", address(), first, dismissal == wire::Dismissal::lost ? "lost" : "stopped");
  vouch.mapped()->dismissal = dismissal;
  vouch.mapped()->until = now();
  hold_back([this, first, dismissal, at = now()] { courier_.vouches().dismiss(first, dismissal, at); });
}

std::vector<WorkerId> Source::running() const {
  std::vector<WorkerId> workers;
  for (const auto& [worker, running] : running_) {
    if (!finishing_ && !ending_.contains(worker)) workers.push_back(worker);
  }
  return workers;
}

void Source::hold_back(std::function<void()> step) {
  held_until_ = std::max(held_until_, loop.now() + lateness);
  held_.push_back(std::move(step));
  loop.after(held_until_ - loop.now(), [this] {
    held_.front()();
    held_.pop_front();
  });
}

Nanos Source::record(Running& running, Nanos until) {
  const auto within_life = [&](Nanos time) { return std::max(running.life.opened, std::min(time, until)); };
  const Nanos woken = within_life(slice_start(slice_) + stage_.random.between(1, 40) * kMillisecond);
  const Nanos sent = within_life(woken + stage_.random.between(1, 50) * kMillisecond);
  if (running.idle) return sent;
  const WorkerId worker = running.life.key.worker, workers = process_.launch.workers;
  const WorkerId from = workers == 0 ? worker ^ 1U : (worker + workers - 1) % workers;
  const WorkerId to = workers == 0 ? from : (worker + 1) % workers;
  // A declared worker that never starts is listed in any case, so it stands for one that runs with no library.
  const auto is_sender = [&](const History::Life& life) { return life.key.worker == from; };
  const bool is_unborn = workers != 0 && std::ranges::none_of(history_.lives, is_sender);
  if (is_unborn) history_.heard_unborn.emplace(from, window_of(slice_));
  const auto message = history_.in_flight.extract({process_.launch.run, workers, from, slice_ - 1});
  if (message) history_.senders[{slice_, running.life.key}] = message.mapped();
  message || is_unborn ? running.cutter.add(woken, Kind::recv, 0, from, slice_ - 1)
                       : running.cutter.add(woken, Kind::run, kWork, 0, 0);
  running.cutter.add(sent, Kind::send, 0, to, slice_);
  history_.in_flight.try_emplace({process_.launch.run, workers, worker, slice_}, &running.life);
  running.cutter.add(sent, Kind::wait, kWork, 0, 0);
  return sent;
}

void Source::stop(WorkerId worker, std::optional<Nanos> time) {
  Running& running = running_.at(worker);
  const Nanos last_event = record(running, time.value_or(kNever));
  running.life.closed = time.value_or(last_event);
  running.cutter.add(running.life.closed, Kind::end, 0, 0, 0);
  stage_.tell("  {} ends {}#{:x}", address(), worker, running.life.key.incarnation);
  running_.erase(worker);
}

void Source::submit() {
  if (!cut_.empty()) hold_back([this, segments = std::exchange(cut_, {})] { courier_.submit(segments); });
}

void Source::cut_slice() {
  for (auto each = running_.begin(); each != running_.end();) {
    auto& [worker, running] = *each++;
    if (finishing_ || ending_.contains(worker)) {
      stop(worker, std::nullopt);
    } else {
      record(running, kNever);
      running.cutter.advance(slice_start(slice_ + 1));
    }
  }
  submit();
}

void Source::catch_up() {
  for (; !finishing_ && !loop.paused() && slice_ < slice_at(loop.wall()); ++slice_) cut_slice();
}

void Source::tick() {
  catch_up();
  if (finishing_ && slice_ < slice_at(loop.wall())) {
    cut_slice();
    for (const auto& [first, vouch] : std::exchange(vouches_, {})) {
      vouch->dismissal = wire::Dismissal::stopped;
      vouch->until = now();
      vouch->released = true;
    }
    return hold_back([this, at = now()] {
      courier_.vouches().stop_all(at);
      courier_.close(at);
      closed_ = true;
    });
  }
  hold_back([this, before = slice_] { courier_.cut_through(before); });
  loop.after(slice_start(slice_ + 1) - loop.wall() + stage_.random.delay(kMillisecond), [this] { tick(); });
}

}  // namespace holdup::sim
