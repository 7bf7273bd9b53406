// Scripted stories of one job, on the simulation's peers and processes. The simulation's oracle checks each story too.
// With HOLDUP_NARRATE set, a story is told as `simulate SEED` tells one.
#pragma once

#include <gtest/gtest.h>

#include <cmath>

#include "sim/source.hpp"
#include "wire/rpc.hpp"

namespace holdup::peer {

using Workers = std::vector<WorkerId>;

// Times are in seconds from the start of window 0. The peers are a, b and c.
class Lives : public testing::Test {
 protected:
  using Source = sim::Source;

  Lives() {
    for (const char* address : {"a", "b", "c"}) add_peer(address);
    at(0);
  }

  void TearDown() override {
    for (auto& [address, source] : sources_) source.reset();
    for (int waited = 0; waited < 100 && !oracle.caught_up(); ++waited) world.run_for(kSecond);
    oracle.check_reports();
  }

  static Nanos seconds(double count) { return std::llround(count * 1000) * kMillisecond; }
  void at(double time) { world.run_for(window_start(first) + seconds(time) - world.now()); }

  // Starts a process that runs these workers, and holds all that it has to say back for `late` seconds.
  Source& launch(const wire::Launch& launch, const Workers& workers, double late = 0, const std::string& job = "job") {
    const wire::Address address = fmt::format("process{}", sources_.size());
    client::Courier::Options options{job, launch.run, launch.workers, {"a", "b", "c"}, buffer_bytes};
    options.whereabouts.machine = machine;
    auto source = std::make_unique<Source>(stage, oracle.history(job), address, options, workers, seconds(late));
    return *(sources_[address] = std::move(source));
  }
  void kill(Source& source) { sources_.at(source.address()).reset(); }
  void dismiss(const std::set<WorkerId>& workers) { oracle.dismiss(*peers.at("a").boot(), "job", workers); }
  void cut_off(const Source& source) {
    for (const auto& [address, peer] : peers) stage.fabric.cut(source.address(), address);
  }
  void reconnect(const Source& source) {
    for (const auto& [address, peer] : peers) stage.fabric.mend(source.address(), address);
  }

  void add_peer(const wire::Address& address) {
    peers.try_emplace(address, stage, address, sim::Machine::Settings{}).first->second.start();
  }
  sim::Loop& loop_of(const wire::Address& peer) { return peers.at(peer).boot()->loop; }
  void pause_peers() {
    for (auto& [address, peer] : peers) peer.boot()->loop.pause();
  }
  void resume_peers() {
    for (auto& [address, peer] : peers) peer.boot()->loop.resume();
  }
  void kill_peers() {
    for (auto& [address, peer] : peers) peer.kill();
  }
  void start_peers() {
    for (auto& [address, peer] : peers) peer.start();
  }

  cluster::JobRecord record(const std::string& job = "job") const {
    return unpack<cluster::JobRecord>(*stage.ledger.contents().at(cluster::keys::job(job)).value);
  }

  // The request is no process's.
  template <class Request>
  typename Request::Reply ask(const wire::Address& peer, const Request& request) {
    sim::Loop loop(world);
    sim::Network network(stage.fabric, loop, "caller");
    std::optional<typename Request::Reply> reply;
    network.call(peer, wire::to_frame(Request::kType, request), kSecond,
                 [&](wire::Frame frame) { reply = wire::outcome_of<typename Request::Reply>(std::move(frame)); });
    world.run_for(kSliceLength);
    return reply.value();
  }
  // It is for that window's first slice.
  wire::PutStatus answer_to_a_segment(const wire::Address& peer, int window) {
    const wire::Put request{record().stream, {segment::encode({.header = {first_slice(first + window), {0, 1}}})}, 1};
    return ask(peer, request).statuses.at(0);
  }

  // These wait for the report.
  const sim::Report& report(int window) {
    await(window);
    return oracle.reports("job").at(first + window);
  }
  double sealed_after(int window) { return since_close(window, report(window).seal.at); }
  double published_after(int window) { return since_close(window, report(window).published_at); }
  std::uint32_t generation(int window) { return report(window).manifest.spec.generation; }

  // All that is amiss from window 0 to this one, such as "2-4: 1 silent; 5: 1 silent, 1 expired; 7: no report".
  std::string amiss_through(int last) {
    await(last);
    std::vector<std::string> parts;
    for (int from = 0, to = 0; from <= last; from = ++to) {
      const std::string text = amiss_in(from);
      while (to < last && amiss_in(to + 1) == text) ++to;
      if (text.empty()) continue;
      parts.push_back(from == to ? fmt::format("{}: {}", from, text) : fmt::format("{}-{}: {}", from, to, text));
    }
    return fmt::format("{}", fmt::join(parts, "; "));
  }

  sim::Stage stage{1, std::getenv("HOLDUP_NARRATE") != nullptr};
  sim::World& world = stage.world;
  sim::Oracle oracle{stage};
  std::map<wire::Address, sim::Machine> peers;
  const WindowId first = window_at(world.now()) + 4;
  std::size_t buffer_bytes = 64 * kMiB;  // of the processes that are launched from now on
  std::uint64_t machine = 1;             // likewise

 private:
  double since_close(int window, Nanos time) const {
    return static_cast<double>(time - window_start(first + window + 1)) / kSecond;
  }

  void await(int window) {
    const sim::Reports& reports = oracle.reports("job");
    const Nanos deadline = std::max(world.now(), window_start(first + window)) + 30 * kSecond;
    while (reports.lower_bound(first + window) == reports.end() && world.now() < deadline) world.run_for(kSliceLength);
  }

  std::string amiss_in(int window) {
    const auto found = oracle.reports("job").find(first + window);
    if (found == oracle.reports("job").end()) return "no report";
    const sim::Report& report = found->second;
    std::vector<std::string> parts;
    parts.reserve(report.missing.size() + report.expired.size() + report.missed.size());
    for (const auto& [worker, reason] : report.missing) parts.push_back(fmt::format("{} {}", worker, reason));
    for (const WorkerId worker : report.expired) parts.push_back(fmt::format("{} expired", worker));
    for (const WorkerId worker : report.missed)
      parts.push_back(fmt::format("{} missed from {}", worker, report.missed_from - first));
    return fmt::format("{}", fmt::join(parts, ", "));
  }

  std::map<wire::Address, std::unique_ptr<Source>> sources_;  // null once killed
};

// A run of two workers, each in a process of its own.
class Pair : public Lives {
 protected:
  // Worker 1 ends in the first window, and its process exits.
  void finish_other() {
    at(0.45);
    other.finish();
  }

  const wire::Launch run{"1", 2};
  Source& steady = launch(run, {0});
  Source& other = launch(run, {1});
};

}  // namespace holdup::peer
