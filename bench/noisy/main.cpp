// Plays a plan of bench/machines in virtual time. It reads the plan, with its `seed` and `noise`, from standard input,
// and prints each window's report and what the workers' own logs would say of that second. An argument names
// a tape, which it writes, or plays in place of the plan if it exists.
#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <iostream>
#include <nlohmann/json.hpp>

#include "tape.hpp"
#include "worker.hpp"

namespace holdup::noisy {
namespace {

constexpr Nanos kGrace = 6 * kSecond;  // for which a report waits for a silent worker

Nanos nanos(double seconds) { return std::llround(seconds * kSecond); }

Plan read_plan(const nlohmann::json& given) {
  const std::map<std::string, Blow::Kind> kinds = {
      {"rival", Blow::Kind::rival}, {"loss", Blow::Kind::loss}, {"frozen", Blow::Kind::frozen}};
  Plan plan{
      .settings{.workers = given.at("workers"), .rate = given.at("rate"), .duration = nanos(given.at("duration_s"))},
      .load = given.at("load"),
      .noise = given.at("noise"),
      .seed = given.at("seed")};
  for (const nlohmann::json& fault : given.at("faults")) {
    if (const nlohmann::json& spec = fault.at("spec"); spec.is_string()) {
      plan.settings.faults.all.push_back(synth::parse_fault(spec.get<std::string>(), plan.settings.workers));
    } else {
      plan.blows.push_back({kinds.at(fault.at("kind")), fault.at("worker"), nanos(fault.at("onset_s")),
                            nanos(fault.at("end_s")), fault.at("strength")});
    }
  }
  return plan;
}

// A frozen process delivers nothing. Returns when the window can be sealed.
Nanos lose_the_frozen(const Plan& plan, analysis::SealedWindow& window) {
  const Nanos close = window_start(window.spec.window + 1) - kStart;
  Nanos sealed = close;
  for (const Blow& blow : plan.blows) {
    if (blow.kind != Blow::Kind::frozen || close <= blow.at || close >= blow.until) continue;
    if (close - kWindowLength <= blow.at) sealed = std::min(close + kGrace, blow.until);
    if (blow.at + kGrace >= blow.until) continue;
    window.spec.silent.push_back(blow.worker);
    for (std::vector<Blob>& segments : window.slices) {
      std::erase_if(segments, [&](const Blob& bytes) {
        const segment::Header header = segment::peek(bytes.view());
        return header.key.worker == blow.worker && slice_start(header.slice + 1) - kStart > blow.at;
      });
    }
  }
  return sealed;
}

void play(const Plan& plan, const std::function<void(const Second&)>& take) {
  Windows windows;
  std::deque<Machine> machines;
  Network network(plan, machines);
  std::deque<Worker> workers;
  for (WorkerId id = 0; id < plan.settings.workers; ++id)
    workers.emplace_back(plan, id, machines.emplace_back(plan, id, windows), network);
  Examiner examiner;
  Nanos sealed = 0;
  for (Nanos time = kLeastFlight; time <= plan.settings.duration; time += kLeastFlight) {
    for (Worker& worker : workers) worker.run_until(time);
    if (time % kWindowLength != 0) continue;
    std::vector<Nanos> stolen;
    std::vector<std::array<Nanos, 2>> outputs;
    for (WorkerId id = 0; id < workers.size(); ++id) {
      machines[id].advance(time);
      stolen.push_back(machines[id].stolen() / kMillisecond);
      for (const auto [due, latency] : workers[id].take_outputs())
        outputs.push_back({due / kMillisecond, latency / kMillisecond});
    }
    Second second{nlohmann::json{{"at_ms", time / kMillisecond}, {"steal_ms", stolen}, {"outputs", outputs}}.dump()};
    const WindowId id = window_at(kStart + time) - 1;
    analysis::SealedWindow window = std::move(windows.extract(id).mapped());
    window.spec = {.job = "fraud", .workers = plan.settings.workers, .window = id, .earliest = kFirstWindow};
    second.sealed = sealed = std::max(sealed, lose_the_frozen(plan, window));
    examiner.examine(std::move(window), second);
    take(second);
  }
}

void run(const std::filesystem::path& tape) {
  std::string report;
  const auto print = [&](const Second& second) {
    report = report_on(second, report);
    fmt::print("{}\n{{\"sealed_ms\":{},\"report\":{}}}\n", second.log, second.sealed / kMillisecond, report);
  };
  if (std::ifstream old(tape); old) {
    for (Second second; read(old, second);) print(second);
    return;
  }
  const Plan plan = read_plan(nlohmann::json::parse(std::cin));
  if (tape.empty()) return play(plan, print);
  const std::string unfinished = fmt::format("{}.{}", tape.string(), getpid());
  std::ofstream fresh(unfinished);
  play(plan, [&](const Second& second) {
    write(fresh, second);
    print(second);
  });
  if (!fresh.flush()) throw Error("cannot write " + unfinished);
  std::filesystem::rename(unfinished, tape);
}

}  // namespace
}  // namespace holdup::noisy

int main(int count, char** arguments) try {
  holdup::noisy::run(count > 1 ? arguments[1] : "");
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
