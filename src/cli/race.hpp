#pragma once

#include <future>
#include <span>

#include "api/client.hpp"

namespace holdup::cli {

// Takes a peer's place in the list, and its answer or what its call threw. Returns whether that will do.
using Umpire = std::function<bool(std::size_t peer, std::future<std::string>& answer)>;

// Gets `path` from the peers in turn, until an answer will do. A paused peer accepts a connection and then says
// nothing, and a busy one may be nearly as slow. So the next is also asked whenever none has begun to answer for a
// moment, and the earlier calls go on. Returns false if no answer would do.
bool race(std::span<const api::Client> peers, const std::string& path, api::Client::Patience patience,
          const Umpire& umpire);

}  // namespace holdup::cli
