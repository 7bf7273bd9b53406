#include "sim/early_reader.hpp"

#include <simdjson.h>

#include "sim/invariants.hpp"

namespace holdup::sim {
namespace {

wire::Task<> read_early_answer(peer::Node& node, std::string job, std::shared_ptr<std::set<std::string>> answers) {
  std::string answer = co_await node.early_answer(std::move(job), 0);
  if (!answer.empty()) answers->insert(std::move(answer));
}

// Only a process that has been replaced or dismissed may be off the roster.
bool is_awaited(const History& history, const History::Life& life, WindowId window) {
  const History::Process& process = *life.process;
  const auto registers = [&](const History::Word& word) {
    return word.filed && *word.filed <= window && word.filed_at < window_start(window + 1) - kClockSlack;
  };
  const auto replaces = [&](const History::Life& other) {
    return other.process != &process &&
           (other.key.worker == life.key.worker || other.process->launch != process.launch ||
            (process.launch.run.empty() && window_at(process.began) + 50 < window));
  };
  const auto dismisses = [&](const History::Vouch& vouch) { return vouch.covers(life.key.worker) && vouch.has_left(); };
  return std::ranges::any_of(process.words, registers) && std::ranges::none_of(history.lives, replaces) &&
         std::ranges::none_of(history.vouches, dismisses) && !history.dismissed.contains(life.key.worker);
}

void check_whole_answer(const std::string& job, const History& history, simdjson::dom::element answer) {
  const WindowId window = answer["window"];
  std::map<WorkerId, std::uint64_t> owed, counted;
  for (const simdjson::dom::element row : answer["workers"]) counted[std::uint64_t{row["worker"]}] = row["events"];
  for (const auto& [id, segment] : history.segments_of(window)) {
    if (is_awaited(history, *segment.life, window)) owed[id.second.worker] += segment.recorded.events;
  }
  for (const auto& [worker, events] : owed)
    require(counted[worker] >= events, job, window, "a complete early answer lacks events of worker {}", worker);
}

}  // namespace

void EarlyReader::ask() {
  const Machine& machine = cluster_.stage.random.pick(cluster_.machines);
  const Job& job = cluster_.stage.random.pick(cluster_.jobs);
  Machine::Boot* boot = machine.boot();
  if (boot != nullptr && !boot->loop.paused()) boot->orders.spawn(read_early_answer(boot->node, job.name, answers_));
}

void EarlyReader::check() const {
  static simdjson::dom::parser parser;
  for (const std::string& text : *answers_) {
    const simdjson::dom::element answer = parser.parse(text);
    const std::string job(std::string_view{answer["job"]});
    const WindowId window = answer["window"];
    const bool complete = answer["complete"];
    cluster_.stage.tell("{} window {} had a {} early answer", job, Stage::since_start(window),
                        complete ? "complete" : "partial");
    require(answer["early"].is_bool() && answer["digest"].error() != simdjson::SUCCESS, job, window,
            "an early answer passes for a report");
    require(complete || std::string_view{answer["verdict"]["kind"]} != "none", job, window,
            "partial input gave an all-clear");
    if (complete) check_whole_answer(job, cluster_.oracle.history(job), answer);
  }
}

}  // namespace holdup::sim
