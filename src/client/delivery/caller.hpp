#pragma once

#include <memory>

#include "client/delivery/directory.hpp"
#include "wire/loop.hpp"
#include "wire/rpc.hpp"

namespace holdup::client {

// Makes a courier's requests, and notes which peers answer. It may be destroyed with calls in flight.
class Caller {
 public:
  static constexpr std::size_t kAdvisers = 3;

  struct Hooks {
    std::function<void(const std::string& failure)> on_failure;  // before the request's own callback
    std::function<void()> after_reply;                           // after it, with a reply or without
  };

  Caller(wire::Loop& loop, wire::Network& network, std::vector<wire::Address> seeds, Hooks hooks);
  Caller(const Caller&) = delete;

  // Calls `done` with the reply or with nothing, unless the caller is gone by then.
  template <class Request, class Done>
  void ask(const wire::Address& peer, Request request, Nanos timeout, Done done) {
    if (!unanswered_since_) unanswered_since_ = loop_.now();
    const auto respond = [alive = std::weak_ptr(alive_), this, peer, sent = loop_.now(),
                          done = std::move(done)](wire::Frame frame) {
      if (alive.expired()) return;
      const auto outcome = wire::outcome_of<typename Request::Reply>(std::move(frame));
      note_outcome(peer, sent, outcome.has_value(), outcome.failure);
      if constexpr (requires { outcome->cell; }) {
        if (outcome && !outcome->cell.empty()) redirect(outcome->cell);
      }
      done(outcome);
      hooks_.after_reply();
    };
    network_.call(peer, wire::to_frame(Request::kType, std::move(request)), timeout, respond);
  }

  // As Directory::redirect. It hangs up on the peers that it leaves, which may be the seeds of a whole fleet.
  void redirect(const std::vector<wire::Address>& cell);
  // A job that has no place yet needs one peer, so it hangs up on the others. That peer is then its only adviser, until
  // it fails or `stop_waiting` is called.
  void wait_at(const wire::Address& peer);
  void stop_waiting() { waiting_at_.reset(); }

  // How long to wait before the next try, where a source that has been let in would wait for `usual`. It grows for as
  // long as any other gets no further, since a fleet of those could keep the peers in their address from recovering.
  Nanos pause(Nanos usual) const;
  // It has made a request that it needs in order to get in.
  void knock();
  // It knows the time, its name, its cell, or that there is no room.
  void note_headway() { knocking_since_.reset(); }
  // Its job has a place.
  void note_entry();

  // The few peers that this source asks in turn for the time and the spans, and to file its hellos. Each source has its
  // own, and passes over those that lack the spans. None if all are down.
  std::optional<wire::Address> adviser(std::uint64_t turn);
  // False once every known peer has failed, or none has answered for a while.
  bool answering() const;
  // When the oldest request since the last reply was made.
  std::optional<Nanos> unanswered_since() const { return unanswered_since_; }
  Directory& directory() { return directory_; }
  const Directory& directory() const { return directory_; }
  wire::Loop& loop() const { return loop_; }

 private:
  void note_outcome(const wire::Address& peer, Nanos sent, bool answered, const std::string& failure);

  wire::Loop& loop_;
  wire::Network& network_;
  Directory directory_;
  Hooks hooks_;
  std::uint64_t first_adviser_;
  std::optional<wire::Address> waiting_at_;
  std::optional<Nanos> unanswered_since_, knocking_since_;
  bool has_entered_ = false;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // callbacks hold it weakly
};

}  // namespace holdup::client
