#include "wire/rpc.hpp"

namespace holdup::wire {

Router::Router(Network& network) {
  network.serve([this](Role caller, Frame request, Network::Respond respond) {
    scope_.spawn(dispatch(caller, std::move(request), std::move(respond)));
  });
}

Task<> Router::dispatch(Role caller, Frame request, Network::Respond respond) {
  Frame reply;
  try {
    const auto route = routes_.find(request.type);
    if (route == routes_.end()) throw Error("unknown request type " + std::to_string(request.type));
    if (caller < route->second.role) throw Error("this request needs a peer's credential");
    auto task = route->second.handler(std::move(request));
    reply = co_await task;
  } catch (const std::exception& error) {
    reply.head = error.what();
  }
  respond(std::move(reply));
}

}  // namespace holdup::wire
