// The job's TCP connections.
#pragma once

#include <queue>

#include "machine.hpp"

namespace holdup::noisy {

using Exchange = synth::Frame::Kind;

// No frame is quicker, so within that time workers cannot affect each other.
inline constexpr Nanos kLeastFlight = 500 * kMicrosecond;

struct Records {
  double all = 0, hot = 0;
};

// One message stands for all of a real frame's.
struct Frame {
  Nanos arrival = 0;
  WorkerId from = 0, to = 0;
  Exchange exchange = Exchange::credit;
  std::uint32_t epoch = 0, watermark = 0;
  std::uint64_t seq = 0;
  Records records;
  std::array<std::uint32_t, 2> credits{};

  bool operator<(const Frame& other) const { return std::tie(arrival, from) > std::tie(other.arrival, other.from); }
};

class Network {
 public:
  // The arguments must outlive it.
  Network(const Plan& plan, std::deque<Machine>& machines);

  void send(Nanos time, Frame frame);
  Nanos next_arrival(WorkerId at) const { return flying_[at].empty() ? synth::kForever : flying_[at].top().arrival; }
  Frame take(WorkerId at);

 private:
  const Plan& plan_;
  std::deque<Machine>& machines_;
  synth::Random random_;
  std::vector<std::priority_queue<Frame>> flying_;  // by receiver
  std::vector<Nanos> last_arrival_;                 // by link
};

}  // namespace holdup::noisy
