#pragma once

#include <map>

#include "wire/event_loop.hpp"
#include "wire/tls_stream.hpp"

namespace holdup::wire {

// The calling half of the real Network: one connection to each address, made when it is first needed. A name is looked
// up for each connection. A connection is dropped if it falls silent while an answer is due, or if it has reached
// another peer than a request is for, so a name that was stale for a moment strands nobody.
class Dialer {
 public:
  Dialer(EventLoop& loop, const std::optional<Credentials>& credentials, Role role);

  // As Network::call, for a request that is within the limits.
  void call(const Address& to, Frame request, Nanos timeout, Network::Respond respond);
  void hang_up(const Address& to);  // as Network::hang_up

  std::function<void(const std::string&)> on_distrust;      // as in Runtime
  std::string introduction;                                 // likewise
  std::function<void(const std::string& host)> on_reached;  // a peer has answered the greeting from that IP address

 private:
  class Line;
  // The ledger has connections of its own, so that it never waits behind segments or answers.
  // A notice carries no calls and no token. It only tells a peer whose certificate is distrusted who cannot call it.
  enum class Use { general, ledger, notice };
  // A peer that has turned this caller away. Each try costs it a handshake, so the tries grow rarer.
  struct Rebuff {
    std::string reason;
    Nanos pause = 0, until = 0;
  };

  void follow_credentials();
  void give_notice(const Address& to);
  void fail(const Address& to, Network::Respond respond, const std::string& reason);
  void note_rebuff(const Address& from, std::string reason, Nanos longest_pause);

  EventLoop& loop_;
  std::string protocol_;
  std::optional<Credentials> credentials_;
  std::shared_ptr<const Secrets> secrets_;  // from which the next three come
  std::optional<asio::ssl::context> tls_;
  TlsStream::Ticket ticket_;  // from one peer, and good at all
  std::string token_;
  std::map<std::pair<Address, Use>, std::shared_ptr<Line>> lines_;
  std::map<Address, Rebuff> rebuffs_;
  std::map<Address, Nanos> handshake_patience_;  // for peers whose last handshake was given up
  std::map<Address, std::size_t> misled_;        // how often a name has led to another peer; its addresses take turns
  bool greeted_ = false;                         // by any peer, ever
};

}  // namespace holdup::wire
