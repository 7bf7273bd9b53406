#pragma once

#include <set>

#include "wire/event_loop.hpp"
#include "wire/runtime.hpp"
#include "wire/socket.hpp"

namespace holdup::wire {

// The serving half of the real Network.
//
// A request counts against a pool of memory from its header until it is answered. One that does not fit is skipped and
// answered with a failure. Pausing the connection instead would hold up the small requests behind it, and hide from a
// source that it should turn to another holder. Sources and peers have separate pools, and large requests cannot use
// the last part of either, unless one is alone.
//
// A peer answers only to its own address. Under a second name it would count as two peers, and one disk as two copies.
class Listener {
 public:
  // `handler` must outlive the listener. Throws as Runtime::listen does.
  Listener(EventLoop& loop, Address self, const Endpoint& local, std::optional<Credentials> credentials,
           const Network::Handler& handler, const MemoryBudget& memory, Nanos revoke_after);

  Runtime::Refusals refusals() const { return refusals_; }

 private:
  class Session;

  void accept();
  void sweep();
  void follow_credentials();
  void note_bad_credential(const std::string& host, const std::string& reason);
  void note_stranger(const std::string& host, const std::string& reason);
  void note_refused_job(const std::string& host, const std::string& reason, const Frame& greeting);

  EventLoop& loop_;
  Address self_;
  std::optional<Credentials> credentials_;
  const Network::Handler& handler_;
  std::shared_ptr<const Secrets> secrets_;  // from which the next comes
  std::optional<asio::ssl::context> tls_;
  Tcp::acceptor acceptor_;
  MemoryBudget memory_;
  std::size_t max_sessions_;
  Nanos revoke_after_;
  std::set<std::shared_ptr<Session>> sessions_;
  std::size_t source_pool_bytes_ = 0, peer_pool_bytes_ = 0;
  Runtime::Refusals refusals_;
};

}  // namespace holdup::wire
