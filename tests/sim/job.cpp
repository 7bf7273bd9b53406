#include "sim/job.hpp"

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
    if (fate == client::Fate::refused && in_time) oracle.refused(job, header);
  };
  return options;
}

}  // namespace

Source::Source(Stage& stage, Oracle& oracle, const wire::Address& address, client::Courier::Options options,
               const std::vector<WorkerId>& workers)
    : loop(stage.world),
      stage_(stage),
      oracle_(oracle),
      job_(options.job),
      job_workers_(options.workers),
      network_(stage.fabric, loop, address),
      courier_(loop, *this, telling(oracle, std::move(options), loop.wall())),
      slice_(slice_at(loop.wall())) {
  const auto op_names = [](segment::OpId op) -> std::string_view { return op == kWork ? "work" : ""; };
  const auto sink = [this](Blob segment) { cut_.push_back(std::move(segment)); };
  const auto incarnation = static_cast<Incarnation>(loop.random());
  for (const WorkerId worker : workers) {
    const segment::Key key{worker, incarnation};
    cutters_.try_emplace(worker, key, segment::Names{.process = address}, slice_, op_names, sink);
    courier_.introduce(key, {.process = address}, slice_);
  }
  tick();
}

void Source::call(const wire::Address& to, wire::Frame request, Nanos timeout, Respond respond) {
  for (const Blob& segment : request.blobs) oracle_.sent(job_, segment);
  network_.call(to, std::move(request), timeout, std::move(respond));
}

void Source::record(WorkerId worker, segment::Cutter& cutter) {
  const Nanos woken = slice_start(slice_) + stage_.random.between(1, 40) * kMillisecond;
  const Nanos sent = woken + stage_.random.between(1, 50) * kMillisecond;
  cutter.add(woken, Kind::recv, 0, (worker + job_workers_ - 1) % job_workers_, slice_ - 1);
  cutter.add(sent, Kind::send, 0, (worker + 1) % job_workers_, slice_);
  cutter.add(sent, Kind::wait, kWork, 0, 0);
  if (finishing_) return cutter.add(sent, Kind::end, 0, 0, 0);
  cutter.advance(slice_start(slice_ + 1));
}

void Source::tick() {
  for (; slice_ < slice_at(loop.wall()) && !cutters_.empty(); ++slice_) {
    for (auto& [worker, cutter] : cutters_) record(worker, cutter);
    if (finishing_) cutters_.clear();
    for (const Blob& segment : cut_) oracle_.recorded(job_, segment::peek(segment.view()));
    ++held_back_;
    loop.after(lateness, [this, segments = std::exchange(cut_, {})] {
      --held_back_;
      courier_.submit(segments);
    });
  }
  if (cutters_.empty()) return;
  loop.after(slice_start(slice_ + 1) - loop.wall() + stage_.random.delay(kMillisecond), [this] { tick(); });
}

Job::Job(Stage& stage, Oracle& oracle, std::string name, std::size_t processes, Seeds seeds)
    : name(std::move(name)), processes(processes), stage_(stage), oracle_(oracle), seeds_(std::move(seeds)) {}

void Job::begin_run() {
  ++run_;
  workers_ = processes.size() + stage_.random.between(1, 2);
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
  processes[process] = std::make_shared<Source>(stage_, oracle_, address(process), options, workers);
}

void Job::intrude(const std::string& run) {
  const client::Courier::Options options{name, run, workers_ + 1, seeds_(), buffer_bytes};
  strays.push_back(std::make_shared<Source>(stage_, oracle_, address(0), options, std::vector{workers_}));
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

bool Job::done() const {
  return std::ranges::all_of(processes, [](const auto& source) { return !source || source->done(); });
}

}  // namespace holdup::sim
