#pragma once

#include <list>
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
// A job's connection has a *claim* for some seconds after the job has stored through it, or has been told through it
// that it has a place in this cell. Any other job's is a *guest*: it is served, but is closed as soon as a newcomer
// needs its room. That costs less than to turn guests away, as they then ask less often. Who a caller is shows only
// after its handshake, so the hosts of peers have room that no other host can take, and their own queue of handshakes.
//
// A peer answers only to its own address. Under a second name it would count as two peers, and one disk as two copies.
class Listener {
 public:
  // `handler` must outlive the listener. Throws as Runtime::listen does.
  Listener(EventLoop& loop, Address self, const Endpoint& local, std::optional<Credentials> credentials,
           const Network::Handler& handler, const MemoryBudget& memory, Nanos revoke_after);

  Runtime::Refusals refusals() const { return refusals_; }
  void note_peer_host(const std::string& host) { peer_hosts_.insert(host); }

 private:
  class Session;

  void accept();
  bool make_room(const std::string& host);
  bool are_claims_used_up() const;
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
  std::list<Session*> guests_;  // that have been answered, or have asked nothing for a while; the longest idle first
  std::size_t claims_ = 0;
  std::set<std::string> peer_hosts_;
  std::size_t source_pool_bytes_ = 0, peer_pool_bytes_ = 0;
  std::size_t guests_bytes_ = 0;  // of the sources' pool
  Runtime::Refusals refusals_;
};

}  // namespace holdup::wire
