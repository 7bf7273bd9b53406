#include "assembler/gate.hpp"

namespace holdup::assembler {
namespace {

constexpr int kPlaces = 16;
constexpr Nanos kLongestStay = kSecond;

}  // namespace

wire::Task<Gate::Pass> Gate::enter() {
  if (inside_ < kPlaces) {
    ++inside_;
  } else {
    const wire::Promise<bool> turn = line_.emplace_back();
    co_await turn;
  }
  const Pass pass;
  scope_.spawn(hold(pass));
  co_return pass;
}

wire::Task<> Gate::hold(Pass pass) {
  loop_.after(kLongestStay, [pass] { pass.set(false); });
  co_await pass;
  if (line_.empty()) {
    --inside_;
  } else {
    loop_.post([next = line_.front()] { next.set(true); });
    line_.pop_front();
  }
}

}  // namespace holdup::assembler
