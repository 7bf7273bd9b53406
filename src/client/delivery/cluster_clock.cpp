#include "client/delivery/cluster_clock.hpp"

#include <algorithm>

namespace holdup::client {
namespace {

constexpr Nanos kForgetAfter = 5 * kSecond;
constexpr Nanos kSlewDivisor = 20;  // while it is being corrected, the clock runs 5% fast or slow
constexpr Nanos kSlowReplyError = 20 * kMillisecond;
constexpr Nanos kMaxStep = kMillisecond;

}  // namespace

bool ClusterClock::observe(const wire::Address& peer, Nanos sent, Nanos received, Nanos time, Nanos uncertainty) {
  const bool was_known = known();
  peers_[peer].estimator.add(sent, received, time, uncertainty);
  const Nanos age = received - heard_at_;
  heard_at_ = peers_[peer].heard_at = received;
  std::erase_if(peers_, [&](const auto& entry) { return received - entry.second.heard_at > kForgetAfter; });

  std::vector<wire::OffsetEstimator::Estimate> estimates;
  estimates.reserve(peers_.size());
  for (const auto& [address, known] : peers_) estimates.push_back(*known.estimator.best());
  std::ranges::sort(estimates, {}, [](const auto& e) { return std::pair(e.offset, e.uncertainty); });
  const auto [offset, error] = std::ranges::min(estimates[(estimates.size() - 1) / 2], estimates[estimates.size() / 2],
                                                {}, &wire::OffsetEstimator::Estimate::uncertainty);
  // After a pause, every reply that is at hand may be a slow one. Those do not unseat what they bear out.
  const Nanos kept_error = aim_.uncertainty + wire::drift_in(age);
  if (was_known && error > kept_error + kSlowReplyError && std::abs(offset - aim_.offset) <= error + kept_error) {
    aim_.uncertainty = kept_error;
    return false;
  }
  aim_ = std::abs(offset) <= error ? segment::Clock{0, error + std::abs(offset)} : segment::Clock{offset, error};

  const bool jumped = read_at_ && std::abs(aim_.offset - offset_) > kMaxDrift;
  if (jumped || !read_at_) offset_ = aim_.offset;
  return jumped;
}

segment::Clock ClusterClock::read(Nanos now) {
  const Nanos step = std::clamp<Nanos>((now - read_at_.value_or(now)) / kSlewDivisor, 0, kMaxStep);
  offset_ += std::clamp(aim_.offset - offset_, -step, step);
  read_at_ = now;
  const Nanos unchecked = known() ? std::max<Nanos>(now - heard_at_ - kForgetAfter, 0) : 0;
  return {offset_, aim_.uncertainty + std::abs(aim_.offset - offset_) + wire::drift_in(unchecked)};
}

}  // namespace holdup::client
