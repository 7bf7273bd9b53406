// Changes to a job's events that must leave its culprit and its first suspect as they are. These need no known answer.
#include <gmock/gmock.h>

#include "analysis/tasks.hpp"

namespace holdup::analysis::jobs {
namespace {

constexpr int kInvariantWindows = 24, kSettledFrom = 17;
constexpr Nanos kInvariantOnset = ms(10'000);

struct NamedJob {
  const char* name;
  std::function<Script()> write;
};

Nanos slowed_if(bool is_it, Nanos now, Nanos usual, int factor) {
  return is_it && now >= kInvariantOnset ? factor * usual : usual;
}

Script stream_costing(const Cost& cost, Nanos every = ms(20)) {
  return Stream{.cost = cost, .every = every}.write(kInvariantWindows);
}

// Under back-pressure, each batch lies in its taker's queue for as long as the 20 before it take.
Script queued_stream(const Cost& cost) {
  constexpr WorkerId kTakers = 4;
  constexpr std::size_t kQueue = 20;
  Script script(2 * kTakers);
  for (WorkerId id = 0; id < kTakers; ++id) {
    const WorkerId source = kTakers + id;
    std::vector<Nanos> taken;
    for (Nanos now = ms(2); now < kInvariantWindows * kSecond; now += cost(id, now) + id) taken.push_back(now);
    for (std::size_t batch = 0; batch < taken.size(); ++batch) {
      const Nanos sent = batch < kQueue ? kHop * static_cast<Nanos>(batch) / 2 + 1 : taken[batch - kQueue] + kHop;
      script.run(source, sent - 1, "read", 100);
      script.message(source, sent, id, taken[batch]);
      script.add(source, sent, Kind::wait_on, id);
      script.add(id, taken[batch], Kind::output);
      script.run(id, taken[batch], "score", 100);
    }
  }
  return script;
}

const NamedJob kNamedJobs[]{
    {"QueuedStream", [] { return queued_stream([](WorkerId id, Nanos) { return ms(30 + id); }); }},
    {"QueuedStreamWithAStraggler",
     [] { return queued_stream([](WorkerId id, Nanos now) { return slowed_if(id == 2, now, ms(30), 3); }); }},
    {"HealthyStream", [] { return stream_costing([](WorkerId, Nanos) { return ms(10); }); }},
    {"OverloadedStream", [] { return stream_costing([](WorkerId id, Nanos) { return ms(84 + id); }); }},
    {"StreamWithAStraggler",
     [] { return stream_costing([](WorkerId id, Nanos now) { return slowed_if(id == 2, now, ms(20), 6); }); }},
    {"OverloadedStreamWithAStraggler",
     [] { return stream_costing([](WorkerId id, Nanos now) { return slowed_if(id == 2, now, ms(84), 3); }); }},
    {"StreamWithASlowStage",
     [] { return stream_costing([](WorkerId, Nanos now) { return slowed_if(true, now, ms(20), 5); }); }},
    {"StreamWithAHotKey",
     [] {
       const auto key = [](WorkerId batch, Nanos now) { return now >= kInvariantOnset && batch % 3 > 0 ? 2 : batch; };
       return Stream{.cost = [](WorkerId, Nanos) { return ms(30); }, .key = key}.write(kInvariantWindows);
     }},
    {"HealthyRanks", [] { return computing([](WorkerId, Nanos) { return ms(40); }).write(kInvariantWindows); }},
    {"RanksWithAStraggler",
     [] {
       return computing([](WorkerId id, Nanos now) { return slowed_if(id == 5, now, ms(40), 2); })
           .write(kInvariantWindows);
     }},
    {"RanksWithASlowStage",
     [] {
       return computing([](WorkerId, Nanos now) { return slowed_if(true, now, ms(40), 2); }).write(kInvariantWindows);
     }},
    {"TasksWithAStraggler", [] {
       const auto task = [](int, WorkerId id, Nanos now) {
         return Task{.cost = static_cast<int>(slowed_if(id == 3, now, 100, 4))};
       };
       return Tasks{.task = task}.write(kInvariantWindows);
     }}};

// Each counted run becomes up to `parts`, which share its records.
Script with_split_runs(Script script, std::uint64_t parts) {
  for (std::size_t actor = 0; actor < script.actors().size(); ++actor) {
    std::vector<Line>& lines = script[actor].lines;
    std::ranges::stable_sort(lines, {}, &Line::time);
    for (std::size_t i = 0, count = lines.size(); i + 1 < count; ++i) {
      const Line run = lines[i];
      const Nanos length = lines[i + 1].time - run.time;
      if (run.kind != Kind::run || run.value < parts || length < kMillisecond) continue;
      lines[i].value -= (parts - 1) * (run.value / parts);
      for (std::uint64_t part = 1; part < parts; ++part)
        lines.push_back(
            {run.time + static_cast<Nanos>(length * part / parts), Kind::run, run.label, 0, run.value / parts});
    }
  }
  return script;
}

// The same events with `number(worker)` in the place of each worker. Any other workers wait for good.
Script with_numbers(const Script& old, WorkerId workers, const std::function<WorkerId(WorkerId)>& number) {
  Script script(workers);
  for (const Actor& actor : old.actors()) {
    Actor& moved = script[number(actor.worker)] = actor;
    moved.worker = number(actor.worker);
    for (Line& line : moved.lines) {
      if (line.kind == Kind::send || line.kind == Kind::recv || line.kind == Kind::wait_on)
        line.peer = number(line.peer);
      if (line.kind == Kind::run || line.kind == Kind::wait) line.label = script.op(old.op_name(line.label));
    }
  }
  for (WorkerId id = 0; id < workers; ++id) {
    if (script[id].lines.empty()) script.wait(id, 0);
  }
  return script;
}

// What the settled windows name, with `number(worker)` for a worker. A stage that has always set the pace is no
// culprit. The first suspect counts from the fault's first whole window.
std::set<std::string> culprits_of(const Script& script,
                                  const std::function<WorkerId(WorkerId)>& number = std::identity()) {
  std::set<std::string> found;
  const std::vector<Json> all = reports(script, kInvariantWindows);
  for (const Json& report : std::span(all).subspan(kSettledFrom)) {
    const Json& verdict = report["verdict"];
    const bool by_design = verdict["kind"] == "slow_operator" && verdict["standing"];
    found.insert(by_design ? "none "
                           : verdict["kind"].get<std::string>() + " " + verdict.value("op", "") +
                                 (verdict.contains("worker") ? std::to_string(number(verdict["worker"])) : ""));
  }
  for (const Json& report : std::span(all).subspan(kInvariantOnset / kSecond + 1)) {
    const Json first = report["suspects"].empty() ? Json::object() : report["suspects"][0];
    found.insert("suspect " + first.value("op", "") +
                 (first.contains("worker") ? std::to_string(number(first["worker"])) : ""));
  }
  return found;
}

class Invariance : public testing::TestWithParam<NamedJob> {
 protected:
  const Script script_ = GetParam().write();
  const WorkerId workers_ = static_cast<WorkerId>(script_.actors().size());
};

TEST_P(Invariance, SplittingRunsLeavesTheCulprit) {
  for (const std::uint64_t parts : {2, 25})
    EXPECT_EQ(culprits_of(with_split_runs(script_, parts)), culprits_of(script_)) << parts;
}

TEST_P(Invariance, RenumberingWorkersLeavesTheCulprit) {
  const std::function<WorkerId(WorkerId)> numberings[]{[&](WorkerId id) { return workers_ - 1 - id; },
                                                       [&](WorkerId id) { return (id + 2) % workers_; }};
  for (const auto& number : numberings)
    EXPECT_EQ(culprits_of(with_numbers(script_, workers_, number)), culprits_of(script_, number));
}

TEST_P(Invariance, AddingIdleWorkersLeavesTheCulprit) {
  for (const WorkerId workers : {workers_ + 1, 3 * workers_})
    EXPECT_EQ(culprits_of(with_numbers(script_, workers, std::identity())), culprits_of(script_)) << workers;
}

INSTANTIATE_TEST_SUITE_P(All, Invariance, testing::ValuesIn(kNamedJobs),
                         [](const auto& job) { return job.param.name; });

}  // namespace
}  // namespace holdup::analysis::jobs
