#include "sim/outage.hpp"

#include <simdjson.h>

#include "sim/invariants.hpp"
#include "wire/backlog.hpp"

namespace holdup::sim {
namespace {

constexpr Nanos kPresentWithin = 5 * kSecond, kPresentCheckedFor = 6 * kSecond;
constexpr Nanos kOldestPresent = 2 * kSecond;  // since its window's close
constexpr Nanos kCaughtUpWithinOutages = 10;

wire::Task<> read_present(peer::Node& node, std::string job, std::shared_ptr<std::optional<std::string>> answer) {
  *answer = co_await node.early_answer(std::move(job), 0);
}

}  // namespace

Outage::Outage(Cluster& cluster, std::function<void()> tick) : cluster_(cluster), tick_(std::move(tick)) {
  stage_.tell("all peers are {}", kills_ ? "killed" : "paused");
  for (Machine* machine : cluster_.members()) kills_ ? machine->kill() : machine->boot()->loop.pause();
}

void Outage::sit_out(const std::function<void()>& meanwhile) {
  const Nanos length = stage_.random.between(25, stage_.random.one_in(20) ? 280 : 60) * kSecond;
  for (const Nanos end = stage_.world.now() + length; stage_.world.now() < end; tick_()) meanwhile();
  stage_.tell("all peers are back");
  stage_.ledger.commit_time = stage_.random.between(50, 200) * kMillisecond;
  for (Machine* machine : cluster_.members()) kills_ ? machine->start() : machine->boot()->loop.resume();
}

void Outage::check_present() {
  pass(kPresentWithin);
  for (const Nanos end = stage_.world.now() + kPresentCheckedFor; stage_.world.now() < end;)
    check_answer(stage_.random.pick(cluster_.jobs), stage_.random.pick(cluster_.machines));
}

void Outage::pass(Nanos time) {
  for (const Nanos end = stage_.world.now() + time; stage_.world.now() < end;) tick_();
}

// Any one peer may be sent all of a process's segments and watermarks.
void Outage::thin_links() {
  for (const Job& job : cluster_.jobs) {
    for (const auto& source : job.processes) {
      const std::int64_t percent = stage_.random.between(10, 70);
      const std::int64_t blobs = kSlicesPerWindow * std::ssize(source->running()) + 1;
      stage_.tell("{}'s links are up to {}% full", source->address(), percent);
      stage_.fabric.blob_time[source->address()] = kSecond * percent / 100 / blobs;
    }
  }
}

void Outage::restart_during_backlog() {
  for (std::int64_t left = stage_.random.between(0, 3); left > 0; --left) {
    pass(stage_.random.between(0, 8 * kSecond));
    std::vector<Machine*> machines = cluster_.members();
    if (stage_.random.one_in(2)) machines.resize(stage_.random.between(2, std::ssize(machines)));
    const bool power_fails = stage_.random.one_in(2);
    for (Machine* machine : machines) power_fails ? machine->cut_power() : machine->kill();
    pass(stage_.random.between(0, 4 * kSecond));
    for (Machine* machine : machines) machine->start();
  }
  check_nothing_lost();
  stage_.fabric.blob_time.clear();
}

void Outage::check_nothing_lost() {
  const Nanos deadline = stage_.world.now() + kCaughtUpWithinOutages * (stage_.world.now() - began_);
  for (const Job& job : cluster_.jobs) {
    const Oracle::Reports& reports = cluster_.oracle.reports(job.name);
    while (reports.rbegin()->first < window_at(stage_.world.now()) - wire::kBacklogWindows) {
      require(stage_.world.now() < deadline, job.name, reports.rbegin()->first, "no progress: the backlog lasts");
      tick_();
    }
    for (WindowId window = window_at(began_) - 1; window <= reports.rbegin()->first; ++window) {
      require(reports.contains(window) && reports.at(window).complete, job.name, window,
              "promise 3: an outage cost events that the buffers held");
    }
  }
}

void Outage::check_answer(const Job& job, const Machine& machine) {
  const Nanos asked_at = stage_.world.now();
  const auto answer = std::make_shared<std::optional<std::string>>();
  machine.boot()->orders.spawn(read_present(machine.boot()->node, job.name, answer));
  do {
    tick_();
  } while (!*answer);
  const Oracle::Reports& reports = cluster_.oracle.reports(job.name);
  const WindowId open = window_at(asked_at);
  if (!reports.empty() && reports.rbegin()->first + 1 >= open - wire::kBacklogWindows) return;
  require(!(*answer)->empty(), job.name, open, "the present waits behind the backlog, at {}", machine.address);
  simdjson::dom::parser parser;
  const simdjson::dom::element root = parser.parse(**answer);
  const WindowId window = root["window"];
  require(asked_at - window_start(window + 1) <= kOldestPresent && bool{root["complete"]}, job.name, window,
          "the answer ahead of the backlog is old or partial, at {}", machine.address);
}

}  // namespace holdup::sim
