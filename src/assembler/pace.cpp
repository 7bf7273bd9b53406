#include "assembler/pace.hpp"

#include <algorithm>

namespace holdup::assembler {
namespace {

// The cluster is pressed if deliveries take this long, or the job keeps more than one peer busy for this part of the
// time.
constexpr Nanos kSlowDelivery = 400 * kMillisecond;
constexpr double kBusy = 0.3, kNearlyFull = 0.7;
// With the second that a decision takes and the three windows that a fault needs, this leaves the answer within 10 s.
constexpr Nanos kMostLostGround = 3 * kSecond;
// When the peers' loops are full, other jobs wait too.
constexpr Nanos kMostLostGroundIfFull = 2 * kSecond;
// Sources that all send a backlog at once fill the links' queues, and some then get nothing through for seconds. So a
// job may lose as much ground as that backlog was long, up to this.
constexpr Nanos kMostLostGroundInBacklog = 10 * kSecond;
// Deliveries that have been getting slower for this long are past that burst, and show an overload.
constexpr Nanos kLongestSinking = 16 * kSecond;
constexpr Nanos kTrendTime = 2 * kSecond;
// Deliveries seem quicker while later slices overtake those that have to be sent again.
constexpr Nanos kLongestDip = 6 * kSecond;
// How long a job's reports take with no queue is first shown by its first.
constexpr Nanos kLongestStart = 3 * kSecond;
// Peers take up to this long to tell of one burst of deliveries. Pressure lasts if there have lately been three.
constexpr Nanos kBurstLength = 800 * kMillisecond, kLongestLull = 2 * kSecond;
constexpr std::size_t kLastingBursts = 3;

// This is enough for three times the cluster's capacity. With fewer slices, paths are too short to judge by.
constexpr int kUsualKept = 3;
constexpr WindowId kStepShowsAfter = 3;
// Until a job has had slices back, it is taken to fit with about half.
constexpr int kLikelyTooFew = 5;
// For this long after it has all its slices back, a job still sheds as soon as its reports queue.
constexpr WindowId kWaryWindows = 10;
constexpr Nanos kQueueing = 500 * kMillisecond, kDraining = 200 * kMillisecond;
constexpr Nanos kDriftPerReport = 10 * kMillisecond, kLongDelay = 4 * kSecond;

void note_trend(std::deque<std::pair<Nanos, Nanos>>& values, Nanos at, Nanos value, Nanos kept_for) {
  values.emplace_back(at, value);
  while (at - values.front().first > kept_for) values.pop_front();
}

}  // namespace

void Pace::note(const Reading& reading) {
  const Nanos lateness = std::max<Nanos>(reading.lateness, 0);
  // A watermark follows its segments' acknowledgements, and queues behind what its source has sent meanwhile.
  const bool begun = reading.shed.raised != 0;
  const Nanos delivery =
      reading.strain.delay + (begun ? std::min(reading.strain.delay, kSecond) : reading.strain.delay);
  const Nanos own = std::min(lateness, reading.sealed_for + delivery);
  const bool raised = std::exchange(raised_, reading.shed.raised) < reading.shed.raised;
  if (!starting_until_) starting_until_ = reading.at + kLongestStart;
  const bool starting = reading.at < *starting_until_;
  if (reading.reported_after) {
    starting_until_ = reading.at;
    last_report_delay_ = *reading.reported_after + delivery;
    note_report(kSlicesPerWindow - reading.shed.slices);
  }
  delay_ = std::max(own, last_report_delay_);
  note_trend(delays_, reading.at, delay_, kTrendTime);
  note_slow_delivery(reading);
  note_trend(deliveries_, reading.at, reading.strain.delay, kLongestDip);
  pressed_ = reading.strain.delay >= kSlowDelivery || reading.strain.busy >= kBusy;
  nearly_full_ = reading.strain.delay >= kSlowDelivery || reading.strain.busy >= kNearlyFull;
  full_ = reading.strain.delay >= kSlowDelivery && reading.strain.busy >= kNearlyFull;
  lasting_ = reading.strain.busy >= kBusy || slow_deliveries_at_.size() == kLastingBursts;
  grown_ &= !reading.upset && (reading.strain.delay == 0 || reading.strain.delay >= kSlowDelivery);
  recovering_ = reading.upset || (recovering_ && (lateness > kOverdueWait || reading.sealed_for > kSecond));
  overdue_ = lasting_ && !recovering_ && reading.sealed_for >= kOverdueWait;

  const bool blameless = !pressed_ || reading.upset || reading.relieved || raised || starting;
  const Nanos slowest = reading.strain.delay < kSlowDelivery
                            ? reading.strain.delay
                            : std::ranges::max(deliveries_, {}, &std::pair<Nanos, Nanos>::second).second;
  const std::optional<Nanos> least_before = least_delivery_;
  note_backlog(slowest, blameless);
  if (least_delivery_ != least_before || !least_delivery_) gained_at_ = reading.at;
  sinks_ = reading.at - gained_at_ >= kLongestSinking && reading.strain.delay == slowest;
  // After an outage, the sources' backlog may take all that the cluster has, before any report gains on the present.
  const bool has_backlog = backlog_ > kMostLostGround && least_delivery_;
  const Nanos growth = has_backlog ? std::max<Nanos>(slowest - *least_delivery_, 0) : 0;
  const Nanos earned = has_backlog ? std::min(own, reading.sealed_for + growth) : own;
  excused_ = blameless ? lateness : std::clamp(excused_, lateness - earned, lateness);
  // The excuse is for the lateness just after a report. If several windows are under way at once as a rule, that then
  // rises by a window before the next is due.
  const Nanos rise = std::clamp<Nanos>(least_delays_.back().value_or(0) - kWindowLength, 0, kWindowLength);
  lost_ = std::max(lateness - excused_ - rise, growth);
}

// With no queue, a report's delay grows at most in proportion to its slices. But it need not fall with fewer, as a very
// large job's goes to its workers and its round trips.
void Pace::note_report(int kept) {
  for (int slices = 1; slices <= kSlicesPerWindow; ++slices) {
    const Nanos bound = last_report_delay_ * std::max(slices, kept) / kept;
    std::optional<Nanos>& least = least_delays_[slices - 1];
    least = std::min(least.value_or(bound) + kDriftPerReport * slices, bound);
  }
}

void Pace::note_slow_delivery(const Reading& reading) {
  std::deque<Nanos>& times = slow_deliveries_at_;
  const bool is_slow = reading.strain.delay >= kSlowDelivery;
  if (!is_slow || (!times.empty() && reading.at - times.back() > kLongestLull)) times.clear();
  // The typical delay also changes as old deliveries are forgotten, or as quick ones shift their weights.
  const bool has_changed = deliveries_.empty() || deliveries_.back().second != reading.strain.delay;
  const bool is_new = has_changed && reading.strain.age < kBurstLength;
  if (is_slow && is_new && (times.empty() || reading.at - times.back() >= kBurstLength)) times.push_back(reading.at);
  if (times.size() > kLastingBursts) times.pop_front();
}

void Pace::note_backlog(Nanos delivery, bool blameless) {
  if (blameless) least_delivery_.reset();
  if (delivery == 0) return;  // nothing has lately come
  if (delivery < kSlowDelivery) {
    backlog_ = 0;
    least_delivery_.reset();
    return;
  }
  if (!least_delivery_) backlog_ = std::max(backlog_, delivery);
  least_delivery_ = std::min(least_delivery_.value_or(delivery), delivery);
}

bool Pace::is_behind() const { return pressed_ && delay_ > kSlowDelivery; }

bool Pace::queues(int kept) const {
  return pressed_ && delay_ > std::min(least_delays_[kept - 1].value_or(kLongDelay) + kQueueing, kLongDelay);
}

wire::Shed Pace::next(wire::Shed shed, WindowId window, bool may_pay) const {
  const int kept = kSlicesPerWindow - shed.slices;
  const bool begun = shed.raised != 0;
  const bool queued = begun && queues(kept);
  // A job that has only just had one slice too many back is close to fitting.
  const int fewer = kept > kUsualKept             ? std::max(shed.slices > 0 ? kept * 2 / 3 : 0, kUsualKept)
                    : delay_ > 3 * kLongDelay / 2 ? 1
                    : delay_ > kLongDelay         ? std::max(kept - 1, 1)
                                                  : kept;
  const Nanos most_lost = std::clamp(grown_ || sinks_ ? 0 : backlog_, full_ ? kMostLostGroundIfFull : kMostLostGround,
                                     kMostLostGroundInBacklog);
  // A short queue costs no answer its time, so it is left to drain unless it grows. What is left of the one that caused
  // the last step rises and falls by itself.
  const bool grows = delay_ > 2 * kQueueing && fall() < -kDraining && window - shed.raised >= kWaryWindows;
  // A job that has just stepped back from a slice too many nearly fits, so its queue drains slowly.
  const bool nearly_fits = shed.slices > 0 && window - shed.raised < kWaryWindows && shed.too_few < kLikelyTooFew;
  const bool queue_harms = delay_ > (nearly_fits ? kLongDelay * 3 / 4 : kLongDelay / 2) ? fall() < kDraining : grows;
  const bool worsens = (lost_ >= most_lost && (begun || lasting_)) || (queued && queue_harms);
  // Steps below the usual are mostly for the backlog, and say little of what fits.
  const int too_few = !begun ? kLikelyTooFew : kept > kUsualKept ? shed.slices : shed.too_few;
  if (((may_pay && worsens) || (overdue_ && shed.slices == 0)) && fewer < kept &&
      window - shed.raised >= kStepShowsAfter)
    return {kSlicesPerWindow - fewer, too_few, window, window};
  if (!begun || shed.slices == 0) return begun && window - shed.eased < kWaryWindows ? shed : wire::Shed{};

  // A queue shows only seconds after the step that caused it, so steps close to the limit wait for that.
  const bool close = nearly_full_ || shed.slices == shed.too_few || shed.slices == shed.too_few + 1;
  const bool eases = !queued && window - shed.eased >= (close ? kStepShowsAfter : 1);
  if (eases) --shed.slices;
  if (eases || queued) shed.eased = window;
  return shed;
}

}  // namespace holdup::assembler
