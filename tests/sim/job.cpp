#include "sim/job.hpp"

#include "segment/incarnation.hpp"
#include "wire/rpc.hpp"

namespace holdup::sim {
namespace {

using segment::Kind;

constexpr segment::OpId kWork = 1;

// A launch that begins closer than this to a window's close may be heard of only after the window has been sealed.
constexpr Nanos kTimeToJoin = 30 * kMillisecond;

client::Courier::Options telling(Oracle& oracle, client::Courier::Options options, Nanos began) {
  options.on_settled = [&oracle, began, job = options.job](const segment::Header& header, client::Fate fate) {
    if (fate == client::Fate::acknowledged) oracle.acknowledged(job, header);
    const bool in_time = window_of(header.slice) >= window_at(began + kTimeToJoin);
    if (fate == client::Fate::refused) oracle.refused(job, header, in_time);
  };
  return options;
}

}  // namespace

Source::Source(Stage& stage, Oracle& oracle, const wire::Address& address, client::Courier::Options options,
               const std::vector<WorkerId>& workers, Nanos lateness)
    : loop(stage.world),
      lateness(lateness),
      stage_(stage),
      oracle_(oracle),
      job_(options.job),
      job_workers_(options.workers),
      network_(stage.fabric, loop, address),
      courier_(loop, *this, telling(oracle, std::move(options), loop.wall())),
      address_(address),
      first_incarnation_(std::max(static_cast<Incarnation>(loop.random()), segment::kLivesInAProcess)),
      slice_(slice_at(loop.wall())) {
  for (const WorkerId worker : workers) open(worker);
  tick();
}

void Source::open(WorkerId worker) {
  ending_.erase(worker);
  if (finishing_ || cutters_.contains(worker)) return;
  const auto op_names = [](segment::OpId op) -> std::string_view { return op == kWork ? "work" : ""; };
  const auto sink = [this](Blob segment) { cut_.push_back(std::move(segment)); };
  const segment::Key key{worker, segment::later_life(first_incarnation_, lives_[worker]++)};
  cutters_.try_emplace(worker, key, segment::Names{.process = address_}, slice_, op_names, sink);
  uncut_.insert(worker);
  oracle_.opened(job_, key, slice_);
  hold_back([this, key, first = slice_, since = cut_to_[worker]] {
    oracle_.introduced(job_, first, slice_at(loop.wall()));
    courier_.introduce(key, {.process = address_}, first, since);
  });
}

void Source::abandon(WorkerId worker) {
  ending_.erase(worker);
  const auto life = cutters_.extract(worker);
  // Like the library, it keeps the open slice if that is all that shows the life.
  if (!life || !uncut_.contains(worker)) return;
  life.mapped().add(slice_start(slice_), Kind::lost, 0, 0, 0);
  record(worker, life.mapped());
}

std::vector<WorkerId> Source::running() const {
  std::vector<WorkerId> workers;
  for (const auto& [worker, cutter] : cutters_) {
    if (!finishing_ && !ending_.contains(worker)) workers.push_back(worker);
  }
  return workers;
}

void Source::hold_back(std::function<void()> step) {
  ++held_back_;
  held_until_ = std::max(held_until_, loop.now() + lateness);
  loop.after(held_until_ - loop.now(), [this, step = std::move(step)] {
    --held_back_;
    step();
  });
}

void Source::call(const wire::Address& to, wire::Frame request, Nanos timeout, Respond respond) {
  for (const Blob& segment : request.blobs) oracle_.sent(job_, segment);
  if (stage_.narrated && request.type == wire::Put::kType) {
    for (const wire::Late& late : unpack<wire::Put>(request.head).late) {
      const SliceId last = late.slice - slice_at(World::kStart);
      stage_.tell("  {} tells {} that {}#{:x} lost slices {} to {}", address_, to, late.worker, late.incarnation,
                  last - late.earlier, last);
    }
  }
  if (request.type == wire::Join::kType) {
    const auto join = unpack<wire::Join>(request.head);
    if (join.closed != 0) {
      const Nanos asked_at = asked_to_rejoin_.try_emplace(join.closed, stage_.world.now()).first->second;
      respond = [&oracle = oracle_, job = job_, asked_at, respond = std::move(respond)](const wire::Frame& frame) {
        const auto reply = wire::outcome_of<wire::Join::Reply>(frame);
        if (reply && reply->status == wire::JoinStatus::joined) oracle.rejoined(job, reply->stream, asked_at);
        respond(frame);
      };
    }
    if (!submitted_ || (join.closed != 0 && !join.lives_known))
      oracle_.introduced(job_, first_slice(join.first_window), first_slice(join.last_window));
  }
  network_.call(to, std::move(request), timeout, std::move(respond));
}

void Source::record(WorkerId worker, segment::Cutter& cutter) {
  uncut_.erase(worker);
  cut_to_[worker] = slice_ + 1;
  const Nanos woken = slice_start(slice_) + stage_.random.between(1, 40) * kMillisecond;
  const Nanos sent = woken + stage_.random.between(1, 50) * kMillisecond;
  cutter.add(woken, Kind::recv, 0, (worker + job_workers_ - 1) % job_workers_, slice_ - 1);
  cutter.add(sent, Kind::send, 0, (worker + 1) % job_workers_, slice_);
  cutter.add(sent, Kind::wait, kWork, 0, 0);
  if (cutters_.contains(worker) && (finishing_ || ending_.contains(worker)))
    return cutter.add(sent, Kind::end, 0, 0, 0);
  cutter.advance(slice_start(slice_ + 1));
}

void Source::tick() {
  for (; slice_ < slice_at(loop.wall()); ++slice_) {
    for (auto& [worker, cutter] : cutters_) record(worker, cutter);
    std::erase_if(cutters_, [&](const auto& cutter) { return finishing_ || ending_.contains(cutter.first); });
    for (const Blob& segment : cut_) oracle_.recorded(job_, segment::peek(segment.view()));
    if (!cut_.empty())
      hold_back([this, segments = std::exchange(cut_, {})] {
        submitted_ = true;
        courier_.submit(segments);
      });
  }
  if (finishing_ && cutters_.empty()) return linger();
  if (live) hold_back([this, before = slice_] { courier_.cut_through(before); });
  loop.after(slice_start(slice_ + 1) - loop.wall() + stage_.random.delay(kMillisecond), [this] { tick(); });
}

// A library that is closing still repeats the ends that it owes.
void Source::linger() {
  loop.after(kSecond, [this] {
    if (done()) return;
    if (live && held_back_ == 0 && courier_.buffered_bytes() == 0) courier_.cut_through(slice_at(loop.wall()));
    linger();
  });
}

Job::Job(Stage& stage, Oracle& oracle, std::string name, std::size_t processes, Seeds seeds)
    : name(std::move(name)), processes(processes), stage_(stage), oracle_(oracle), seeds_(std::move(seeds)) {}

void Job::begin_run(Nanos spread) {
  run_ = ++runs_;
  workers_ = processes.size() + stage_.random.between(1, 2);
  if (spread == 0) return launch();
  for (std::size_t process = 0; process < processes.size(); ++process) {
    stage_.world.after(stage_.random.between(0, spread), [this, process] {
      if (!restarting) start(process);
    });
  }
}

void Job::repeat_run() {
  run_ = stage_.random.one_in(2) ? run_ : static_cast<int>(stage_.random.between(1, runs_));
  launch();
}

void Job::launch() {
  stage_.tell("{} begins run {} with {} workers", name, run_, workers_);
  for (std::size_t process = 0; process < processes.size(); ++process) {
    abandon(process);
    start(process);
  }
}

void Job::start(std::size_t process) {
  if (processes.at(process)) return;
  last_start = stage_.world.now();
  std::vector<WorkerId> workers;
  for (WorkerId worker = process; worker < workers_; worker += processes.size()) workers.push_back(worker);
  const client::Courier::Options options{name, run_name(), workers_, seeds_(), buffer_bytes};
  processes[process] = std::make_shared<Source>(stage_, oracle_, address(process), options, workers, lateness[process]);
  processes[process]->live = live;
  processes[process]->twin = !strays.empty();
}

void Job::intrude(const std::string& run, Nanos late_by) {
  const client::Courier::Options options{name, run, workers_ + 1, seeds_(), buffer_bytes};
  strays.push_back(std::make_shared<Source>(stage_, oracle_, address(0), options, std::vector{workers_}, late_by));
}

void Job::abandon(std::size_t process) {
  if (processes.at(process)) strays.push_back(std::move(processes[process]));
}

void Job::finish() {
  strays.clear();
  for (const auto& source : processes) {
    if (source) source->finish();
  }
}

bool Job::is_counted_in(const cluster::Manifest& manifest) const {
  const auto counted = [&](WorkerId worker) {
    return std::ranges::count(manifest.keys, worker, &segment::Key::worker) > 0;
  };
  return std::ranges::all_of(
      processes, [&](const auto& source) { return !source || std::ranges::all_of(source->running(), counted); });
}

bool Job::done() const {
  return std::ranges::all_of(processes, [](const auto& source) { return !source || source->done(); });
}

}  // namespace holdup::sim
