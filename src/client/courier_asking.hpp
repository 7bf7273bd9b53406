// How each part of the courier makes a request.
#pragma once

#include "client/courier.hpp"
#include "wire/rpc.hpp"

namespace holdup::client {

inline constexpr Nanos kAskTimeout = 2 * kSecond, kPutTimeout = 5 * kSecond;

template <class Request, class Done>
void Courier::ask(const wire::Address& peer, Request request, Nanos timeout, Done done) {
  if (!unanswered_since_) unanswered_since_ = loop_.now();
  const auto respond = [self = std::weak_ptr(self_), this, peer, done = std::move(done)](wire::Frame frame) {
    if (self.expired()) return;
    const auto outcome = wire::outcome_of<typename Request::Reply>(std::move(frame));
    if (outcome) unanswered_since_.reset();
    if (directory_.peers().contains(peer)) directory_.peer(peer).down = !outcome;
    if (!outcome && !turned_away_ && (!backlog_.empty() || directory_.all_down())) problem_ = outcome.failure;
    done(outcome);
    pump();
  };
  network_.call(peer, wire::to_frame(Request::kType, std::move(request)), timeout, respond);
}

}  // namespace holdup::client
