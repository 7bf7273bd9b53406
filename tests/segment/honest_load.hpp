// One worker's events in a large keyed stream job, for tests and benchmarks of the codec and the client.
#pragma once

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <string>
#include <vector>

#include "segment/event.hpp"

namespace holdup::segment::test {

struct Timed {
  Nanos time = 0;
  Kind kind = Kind::run;
  std::uint32_t label = 0, peer = 0;
  std::uint64_t value = 0;
};

// 150,000 events a second, about half of them sends and receives: all to all, with Zipf keys, on three channels whose
// seqs have been rising for a day. Six operators run in random order, on varying records, for log-normal times.
class HonestLoad {
 public:
  static constexpr OpId kOperators = 6;
  static constexpr std::uint32_t kChannels = 3;
  static std::string_view op_name(OpId op) {
    constexpr std::string_view kNames[] = {"", "source", "enrich", "join", "score", "window", "sink"};
    return kNames[op];
  }

  HonestLoad(std::uint32_t workers, Nanos start, Nanos grain, std::uint64_t seed)
      : random_(seed), time_(start), grain_(grain) {
    constexpr double kMessagesInADay = 1e9;
    std::vector<double> weights(workers);
    for (std::uint32_t key = 1; key <= 100 * workers; ++key) weights[random_() % workers] += std::pow(key, -0.8);
    peers_ = std::discrete_distribution<std::uint32_t>(weights.begin(), weights.end());
    for (std::uint32_t link = 0; link < 2 * kChannels; ++link) {
      for (const double share : peers_.probabilities()) seqs_.push_back(share * kMessagesInADay * spread(0.3));
    }
  }

  // The events from the last call's end up to `end`, give or take a batch.
  std::vector<Timed> until(Nanos end) {
    std::vector<Timed> events;
    while (time_ < end) add_batch(events);
    return events;
  }

 private:
  double spread(double sigma) { return std::lognormal_distribution(-sigma * sigma / 2, sigma)(random_); }
  bool chance(double probability) { return std::bernoulli_distribution(probability)(random_); }

  void add(std::vector<Timed>& events, Timed event, double mean_ns) {
    event.time = time_ - time_ % grain_;
    events.push_back(event);
    time_ += static_cast<Nanos>(mean_ns * spread(1));
  }

  void add_message(std::vector<Timed>& events, Kind kind, std::uint32_t channel) {
    const std::uint32_t peer = peers_(random_);
    const std::size_t link = (channel * 2 + (kind == Kind::recv)) * (peers_.max() + 1) + peer;
    add(events, {0, kind, channel, peer, ++seqs_[link]}, 1500);
  }

  void add_batch(std::vector<Timed>& events) {
    const OpId op = 1 + random_() % kOperators;
    if (chance(0.5)) add(events, {0, Kind::wait, op}, 16000);
    if (chance(0.01)) add(events, {0, Kind::wait_on, op, peers_(random_)}, 40000);
    if (chance(0.7)) add_message(events, Kind::recv, op % kChannels);
    add(events, {0, Kind::run, op, 0, 1 + static_cast<std::uint64_t>(48 * spread(0.8))}, 2600.0 * op);
    while (chance(0.42)) add_message(events, Kind::send, (op + 1) % kChannels);
    if (chance(0.002)) add(events, {0, Kind::output}, 500);
  }

  std::mt19937_64 random_;
  Nanos time_, grain_;
  std::discrete_distribution<std::uint32_t> peers_;
  std::vector<std::uint64_t> seqs_;
};

}  // namespace holdup::segment::test
