#include "assembler/turnstile.hpp"

#include <algorithm>

namespace holdup::assembler {
namespace {

constexpr Nanos kLongestStay = kSecond;
constexpr int kTripsInAStay = 16;

}  // namespace

wire::Task<Turnstile::Pass> Turnstile::enter() {
  if (free_places_ > 0) {
    --free_places_;
  } else {
    const wire::Promise<bool> turn = line_.emplace_back();
    co_await turn;
  }
  const Pass pass;
  scope_.spawn(hold(pass));
  co_return pass;
}

wire::Task<> Turnstile::hold(Pass pass) {
  loop_.after(std::max(kLongestStay, kTripsInAStay * usual_trip_), [pass] { pass.set(false); });
  co_await pass;
  if (line_.empty()) {
    ++free_places_;
  } else {
    loop_.post([next = line_.front()] { next.set(true); });
    line_.pop_front();
  }
}

}  // namespace holdup::assembler
