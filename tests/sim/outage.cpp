#include "sim/outage.hpp"

#include <simdjson.h>

#include "sim/invariants.hpp"
#include "wire/backlog.hpp"

namespace holdup::sim {
namespace {

constexpr Nanos kPresentWithin = 5 * kSecond, kPresentCheckedFor = 6 * kSecond;
constexpr Nanos kOldestPresent = 2 * kSecond;  // since its window's close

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
  const Nanos from = stage_.world.now() + kPresentWithin;
  while (stage_.world.now() < from) tick_();
  while (stage_.world.now() < from + kPresentCheckedFor)
    check_answer(stage_.random.pick(cluster_.jobs), stage_.random.pick(cluster_.machines));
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
