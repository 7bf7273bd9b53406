#include "assembler/turnstile.hpp"

#include <algorithm>

namespace holdup::assembler {
namespace {

constexpr Nanos kLongestStay = kSecond;
constexpr int kTripsInAStay = 16;
constexpr int kPlacesWhileYielding = 1;
constexpr Nanos kYieldFor = 500 * kMillisecond;

}  // namespace

bool Turnstile::has_line() const { return !std::ranges::all_of(lines_, &std::deque<Waiter>::empty); }

void Turnstile::hold_backlogs() { yields_until_ = loop_.now() + kYieldFor; }

bool Turnstile::has_place_for(Work work) const {
  return free_places_ > 0 &&
         (work != Work::backlog || backlog_places_ < kPlacesWhileYielding || loop_.now() >= yields_until_);
}

void Turnstile::take_place(Work work) {
  --free_places_;
  if (work == Work::backlog) ++backlog_places_;
}

wire::Task<Turnstile::Pass> Turnstile::enter(Work work) {
  if (line(work).empty() && has_place_for(work)) {
    take_place(work);
  } else {
    const wire::Promise<bool> turn = line(work).emplace_back(arrivals_++).turn;
    co_await turn;
  }
  const Pass pass;
  scope_.spawn(hold(pass, work));
  co_return pass;
}

std::optional<Turnstile::Work> Turnstile::next_in_line() {
  const auto may_enter = [this](Work work) { return !line(work).empty() && has_place_for(work); };
  if (may_enter(Work::harmed_backlog)) return Work::harmed_backlog;
  if (!may_enter(Work::backlog)) return may_enter(Work::prompt) ? std::optional(Work::prompt) : std::nullopt;
  const bool prompt_came_first =
      may_enter(Work::prompt) && line(Work::prompt).front().arrival < line(Work::backlog).front().arrival;
  return prompt_came_first ? Work::prompt : Work::backlog;
}

wire::Task<> Turnstile::hold(Pass pass, Work work) {
  loop_.after(std::max(kLongestStay, kTripsInAStay * usual_trip_), [pass] { pass.set(false); });
  co_await pass;
  ++free_places_;
  if (work == Work::backlog) --backlog_places_;
  while (const std::optional<Work> next = next_in_line()) {
    take_place(*next);
    loop_.post([turn = line(*next).front().turn] { turn.set(true); });
    line(*next).pop_front();
  }
}

}  // namespace holdup::assembler
