#include "network.hpp"

namespace holdup::noisy {
namespace {

// The network is a tunnel that runs on the machines' own cores, so what their hosts take delays it.
constexpr double kUsualExtra = 400 * kMicrosecond, kExtraPerTheft = 2 * kMillisecond;
constexpr Nanos kTimeOut = 204 * kMillisecond;

}  // namespace

Network::Network(const Plan& plan, std::deque<Machine>& machines)
    : plan_(plan),
      machines_(machines),
      random_(synth::mix(plan.seed, 2)),
      flying_(plan.settings.workers),
      last_arrival_(flying_.size() * flying_.size()) {}

void Network::send(Nanos time, Frame frame) {
  const double theft = machines_[frame.from].theft(time) + machines_[frame.to].theft(time);
  const auto flight =
      kLeastFlight + static_cast<Nanos>(-std::log(unit(random_)) * (kUsualExtra + kExtraPerTheft * theft));
  segment::TcpFigures figures{.bytes = 64 + std::llround(frame.records.all * sizeof(synth::Record)),
                              .sending_ns = 2 * flight,
                              .segments = 1,
                              .round_trip_ns = 2 * flight};
  Nanos sent = time;
  for (const Blow* loss = nullptr;
       (loss = plan_.blow(Blow::Kind::loss, frame.to, sent)) != nullptr && 100 * unit(random_) < loss->strength;)
    sent += kTimeOut << figures.retransmissions++;
  figures.sending_ns += sent - time;
  figures.segments += figures.retransmissions;
  machines_[frame.from].count_frame(frame.to, figures);
  Nanos& last = last_arrival_[frame.from * flying_.size() + frame.to];
  frame.arrival = last = std::max(last + 1, sent + flight + plan_.settings.faults.delay(frame.from, frame.to, time));
  flying_[frame.to].push(frame);
}

Frame Network::take(WorkerId at) {
  const Frame frame = flying_[at].top();
  flying_[at].pop();
  return frame;
}

}  // namespace holdup::noisy
