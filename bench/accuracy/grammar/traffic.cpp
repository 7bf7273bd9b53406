#include "traffic.hpp"

#include <algorithm>
#include <numbers>

namespace holdup::accuracy::grammar {
namespace {

constexpr double kMostInput = 1.5;  // times the nominal rate

}  // namespace

Input::Input(Worker& worker, double gap, bool smooth)
    : worker_(worker), random_(worker.random().below(1U << 30U), 0), gap_(gap), smooth_(smooth) {
  next_ = static_cast<Nanos>(gap * random_.unit());
}

// Input could come at the highest rate, and only some does.
std::optional<std::uint32_t> Input::take() {
  unread_ += level_at(next_) / kMostInput;
  next_ += static_cast<Nanos>((smooth_ ? 1 : random_.exponential()) * gap_ / kMostInput);
  if (unread_ < 1) return std::nullopt;
  --unread_;
  return static_cast<std::uint32_t>(kUsualRecords * random_.between(0.75, 1.25));
}

double Input::level_at(Nanos time) const { return worker_.factor(Effect::input, worker_.id(), Op::source, time); }

void Input::note_backlog() const {
  worker_.note_backlog(static_cast<double>(worker_.now() - next_) / gap_ * level_at(next_) * kUsualRecords);
}

WorkerId Router::pick(Op op, WorkerId first, WorkerId width, bool keyed) {
  // Steps of the golden ratio spread batches as evenly as many small keys would.
  turn_ = std::fmod(turn_ + (smooth_ || !keyed ? std::numbers::phi : worker_.random().unit()), 1);
  shares_.clear();
  double total = 0;
  for (WorkerId id = first; id < first + width; ++id) {
    total += keyed ? worker_.factor(Effect::skew, id, op, worker_.now()) : 1;
    shares_.push_back(total);
  }
  return first + (std::ranges::lower_bound(shares_, total * turn_) - shares_.begin());
}

}  // namespace holdup::accuracy::grammar
