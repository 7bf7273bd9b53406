// Typed calls over a Network. A request is a MessagePack struct with `kType`, `kRole` and a `Reply` struct. Either
// may have a `std::vector<Blob> blobs`, left out of its MSGPACK_DEFINE, which travels as the frame's blobs.
// A request with an `is_sound()` reaches its handler only if that holds.
//
// Types 1 to 31 are the sources' (source_protocol.hpp), 32 to 63 the ledger's, and the rest are between peers.
#pragma once

#include <map>
#include <optional>

#include "base/pack.hpp"
#include "wire/network.hpp"
#include "wire/task.hpp"

namespace holdup::wire {

template <class Message>
Frame to_frame(std::uint8_t type, Message message) {
  Frame frame{type, pack(message), {}};
  if constexpr (requires { message.blobs; }) frame.blobs = std::move(message.blobs);
  return frame;
}

template <class Message>
Message from_frame(Frame frame) {
  auto message = unpack<Message>(frame.head);
  if constexpr (requires { message.blobs; }) message.blobs = std::move(frame.blobs);
  return message;
}

// A reply, or else the reason why there is none.
template <class Reply>
struct Outcome : std::optional<Reply> {
  std::string failure;
};

template <class Reply>
Outcome<Reply> outcome_of(Frame frame) {
  Outcome<Reply> outcome;
  if (frame.type == kFailureType) return {std::nullopt, std::move(frame.head)};
  try {
    outcome.emplace(from_frame<Reply>(std::move(frame)));
  } catch (const Error& error) {
    outcome.failure = error.what();
  }
  return outcome;
}

// Sends the request now. Await the result when it is needed, or never.
template <class Request, class Result = Outcome<typename Request::Reply>>
Promise<Result> call(Network& network, const Address& to, Request request, Nanos timeout) {
  Promise<Result> promise;
  network.call(to, to_frame(Request::kType, std::move(request)), timeout,
               [promise](Frame frame) { promise.set(outcome_of<typename Request::Reply>(std::move(frame))); });
  return promise;
}

// Hands each request to the coroutine registered for its type. What a handler throws becomes a failure reply.
class Router {
 public:
  explicit Router(Network& network);

  template <class Request>
  void on(std::function<Task<typename Request::Reply>(Request)> handler) {
    routes_[Request::kType] = {Request::kRole,
                               [handler](Frame frame) { return handle<Request>(handler, std::move(frame)); }};
  }

 private:
  struct Route {
    Role role;
    std::function<Task<Frame>(Frame)> handler;
  };

  template <class Request>
  static Request sound(Request request) {
    if constexpr (requires { request.is_sound(); }) {
      if (!request.is_sound()) throw Error("a request has a number that is out of range");
    }
    return request;
  }
  template <class Request, class Handler>
  static Task<Frame> handle(Handler handler, Frame frame) {
    auto task = handler(sound(from_frame<Request>(std::move(frame))));
    co_return to_frame(Request::kType, co_await task);
  }
  Task<> dispatch(Role caller, Frame request, Network::Respond respond);

  std::map<std::uint8_t, Route> routes_;
  Scope scope_;
};

}  // namespace holdup::wire
