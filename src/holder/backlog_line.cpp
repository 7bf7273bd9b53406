#include "holder/backlog_line.hpp"

#include <algorithm>

namespace holdup::holder {
namespace {

// A pause of the peer is no other work.
constexpr Nanos kLongestShare = 50 * kMillisecond;

}  // namespace

wire::Promise<bool> BacklogLine::await_turn() {
  wire::Promise<bool> turn = waiting_.emplace_back();
  if (!std::exchange(serving_, true)) scope_.spawn(serve());
  return turn;
}

wire::Task<> BacklogLine::serve() {
  while (!waiting_.empty()) {
    const Nanos yielded_at = loop_.now();
    co_await wire::sleep(loop_, 0);
    const Nanos until = loop_.now() + std::min(loop_.now() - yielded_at, kLongestShare);
    do {
      const wire::Promise<bool> turn = waiting_.front();
      waiting_.pop_front();
      turn.set(true);
    } while (!waiting_.empty() && loop_.now() < until);
  }
  serving_ = false;
}

}  // namespace holdup::holder
