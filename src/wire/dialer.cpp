#include "wire/dialer.hpp"

#include <algorithm>
#include <asio/steady_timer.hpp>
#include <set>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "wire/connection.hpp"

namespace holdup::wire {
namespace {

constexpr std::size_t kMaxQueuedBytes = 2 * kMaxFrameBytes;
constexpr std::size_t kUrgentReserveBytes = kMaxFrameBytes + kMiB;  // more than the last bulky frame can overshoot
constexpr std::size_t kMaxCalls = 16384;
// A call that times out drops the connection only after this much silence, so that one impatient call does not fail
// the patient ones beside it, nor cut short a handshake over a long way.
constexpr Nanos kMaxSilence = 2 * kSecond;
// A peer may have a long queue of handshakes, and would finish none if all callers kept joining it again. So each that
// is given up doubles the patience for the next, to just under the peer's own.
constexpr Nanos kMaxHandshakeSilence = 8 * kSecond;
constexpr Nanos kNextAddressAfter = 250 * kMillisecond;  // as RFC 8305 advises
constexpr Nanos kShortestPause = 125 * kMillisecond, kLongestPause = 4 * kSecond;
// A stale name may be right at any moment, and events are late within seconds.
constexpr Nanos kLongestPauseWhenMisled = 500 * kMillisecond;
// A name that is not the peer's own may stand for several peers, or for another by now. The one that was reached may be
// of no use and still answer, so such a name is looked up again this often.
constexpr Nanos kLongestUnderAlias = 10 * kSecond;

}  // namespace

class Dialer::Line final : public Connection {
 public:
  Line(Dialer& dialer, Address address, Use use)
      : Connection(dialer.loop_.io()), dialer_(dialer), loop_(dialer.loop_), address_(std::move(address)), use_(use) {}

  void call(Frame request, Nanos timeout, Network::Respond respond) {
    if (queued_bytes() > kMaxQueuedBytes + (is_urgent(request) ? kUrgentReserveBytes : 0) ||
        calls_.size() >= kMaxCalls) {
      return dialer_.fail(address_, std::move(respond), "too many requests are waiting for it");
    }
    is_wanted_ = true;
    const std::uint64_t id = ++last_id_;
    asio::steady_timer timer(loop_.io(), std::chrono::nanoseconds(timeout));
    calls_.try_emplace(id, std::move(respond), std::move(timer), !is_for_any_peer(request.type))
        .first->second.timer.async_wait([id, self = self()](std::error_code cancelled) {
          if (!cancelled) self->time_out(id);
        });
    if (!silent_since_) silent_since_ = loop_.now();
    send(id, std::move(request));
  }

  void hang_up() {
    is_wanted_ = false;
    close_if_done();
  }

  // A look-up is never abandoned, so a slow resolver costs one thread for each address, and still gets through.
  void dial() try {
    dialer_.follow_credentials();
    const std::string token = use_ == Use::notice ? kNoTokenForDistrust : dialer_.token_;
    send(kGreetingId, {kGreetingType, token, {Blob(address_), Blob(dialer_.protocol_), Blob(dialer_.introduction)}});
    const Endpoint target = endpoint(address_);
    std::error_code is_name;
    asio::ip::make_address(target.host, is_name);
    if (!is_name) return connect(resolve(target));

    const auto found = std::make_shared<std::pair<std::vector<Tcp::endpoint>, std::string>>();
    const auto look_up = [target, found] {
      try {
        found->first = resolve(target);
      } catch (const std::runtime_error& error) {
        found->second = error.what();
      }
    };
    loop_.detach(look_up, [found, self = self()] { self->connect(found->first, found->second); });
  } catch (const std::runtime_error& error) {
    close(error.what());
  }

 private:
  struct Call {
    Network::Respond respond;
    asio::steady_timer timer;
    bool for_this_peer = false;  // no other may answer it
  };

  std::shared_ptr<Line> self() { return std::static_pointer_cast<Line>(shared_from_this()); }

  void close_if_done() {
    if (is_wanted_ || !calls_.empty()) return;
    unanswered_ = false;
    close("");
  }

  void connect(const std::vector<Tcp::endpoint>& candidates, const std::string& failure = "") {
    untried_.assign(candidates.begin(), candidates.end());
    if (const auto misled = dialer_.misled_.find(address_); misled != dialer_.misled_.end() && !untried_.empty()) {
      std::ranges::rotate(untried_, untried_.begin() + static_cast<std::ptrdiff_t>(misled->second % untried_.size()));
    }
    try_next(failure);
  }

  // Tries the host's addresses in turn, and takes the first that connects. One that drops packets never fails, so the
  // next does not wait long for it.
  void try_next(const std::string& last_failure) {
    if (closed() || socket().is_open()) return;
    if (untried_.empty()) return connecting_.empty() ? close(last_failure) : void();
    const Tcp::endpoint target = untried_.front();
    untried_.pop_front();
    std::shared_ptr<Tcp::socket> attempt;
    try {
      attempt = std::make_shared<Tcp::socket>(open_socket(loop_.io(), target.protocol()));
    } catch (const std::runtime_error& error) {
      return try_next(error.what());
    }
    connecting_.insert(attempt);
    silent_since_ = loop_.now();
    attempt->async_connect(target, [this, attempt, self = self()](std::error_code error) {
      if (connecting_.erase(attempt) == 0) return;
      if (error) return try_next(error.message());
      stop_connecting();
      socket() = std::move(*attempt);
      unanswered_ = true;
      if (dialer_.tls_) {
        TlsStream& tls = use_tls(*dialer_.tls_, asio::ssl::stream_base::client);
        use_ == Use::notice ? tls.take_any_certificate() : tls.resume(dialer_.ticket_);
      }
      open();
    });
    if (untried_.empty()) return;
    loop_.after(kNextAddressAfter, [attempt = std::weak_ptr(attempt), self = self()] {
      if (self->connecting_.contains(attempt.lock())) self->try_next("");
    });
  }

  void stop_connecting() {
    std::error_code ignored;
    for (const auto& attempt : std::exchange(connecting_, {})) attempt->close(ignored);
  }

  void time_out(std::uint64_t id) {
    const auto call = calls_.extract(id);
    if (!call) return;
    withdraw(id);
    dialer_.fail(address_, std::move(call.mapped().respond), "no answer in time");
    close_if_done();
    if (!silent_since_ || (!socket().is_open() && connecting_.empty())) return;
    const bool shaking_hands = socket().is_open() && !greeted();
    const Nanos patience = shaking_hands ? std::max(kMaxSilence, dialer_.handshake_patience_[address_]) : kMaxSilence;
    if (loop_.now() - *silent_since_ < patience) return;
    if (shaking_hands) dialer_.handshake_patience_[address_] = std::min(2 * patience, kMaxHandshakeSilence);
    close("it has stopped answering");
  }

  bool on_header(const FrameHeader& header) override {
    unanswered_ = false;
    return header.id == kGreetingId || calls_.contains(header.id);
  }

  void on_frame(std::uint64_t id, Frame frame) override {
    if (use_ == Use::notice) return close("");
    if (id == kGreetingId) return on_greeted(frame);
    const auto call = calls_.extract(id);
    if (calls_.empty()) silent_since_.reset();
    if (!call) return;
    if (alias_since_ && call.mapped().for_this_peer) {
      refused_ = true;
      leave_alias(frame.head);
    } else if (alias_since_ && calls_.empty() && loop_.now() - *alias_since_ > kLongestUnderAlias) {
      leave_alias("");
    }
    close_if_done();
    call.mapped().respond(std::move(frame));
  }

  void on_greeted(const Frame& answer) {
    dialer_.handshake_patience_.erase(address_);
    if (answer.type == kFailureType) {
      refused_ = true;
      distrust_ = answer.head.ends_with(kWrongToken);
      return close(answer.head);
    }
    if (answer.blobs.empty() || answer.blobs.front().view() != dialer_.protocol_) {
      refused_ = true;
      return close("it runs an earlier release of holdup: upgrade all peers together");
    }
    dialer_.greeted_ = true;
    if (std::error_code gone; dialer_.on_reached)
      dialer_.on_reached(socket().remote_endpoint(gone).address().to_string());
    if (tls() && !tls()->resumed()) dialer_.ticket_ = tls()->ticket();
    if (answer.head != address_) alias_since_ = loop_.now();
    set_greeted();
  }

  void leave_alias(const std::string& reason) {
    ++dialer_.misled_[address_];
    close(reason);
  }

  void on_progress() override { silent_since_ = calls_.empty() ? std::nullopt : std::optional(loop_.now()); }

  void on_handshake_failed(std::error_code error) override {
    distrust_ = error.category() == asio::error::get_ssl_category();
    if (distrust_ && ERR_GET_REASON(error.value()) == SSL_R_CERTIFICATE_VERIFY_FAILED) dialer_.give_notice(address_);
  }

  void on_closed(const std::string& reason) override {
    stop_connecting();
    if (use_ == Use::notice) return void(dialer_.lines_.erase({address_, use_}));
    // A peer hangs up without a word in either case.
    const std::string hint = std::string(" (either it has too many connections, or it ") +
                             (dialer_.tls_ ? "does not run with these credentials)" : "needs credentials)");
    const bool turned_away = unanswered_ && loop_.now() - silent_since_.value_or(0) < kMaxSilence;
    const std::string why = reason + (turned_away ? hint : "");
    for (auto& [id, call] : std::exchange(calls_, {})) dialer_.fail(address_, std::move(call.respond), why);
    // Once a peer has let this caller in, one that hangs up is more likely to be dying.
    if (dialer_.on_distrust && (distrust_ || (turned_away && !dialer_.greeted_))) dialer_.on_distrust(why);
    if (!turned_away && !refused_) {
      dialer_.rebuffs_.erase(address_);
    } else {
      dialer_.note_rebuff(address_, why, alias_since_ ? kLongestPauseWhenMisled : kLongestPause);
    }
    dialer_.lines_.erase({address_, use_});
  }

  Dialer& dialer_;
  EventLoop& loop_;
  Address address_;
  Use use_;
  std::deque<Tcp::endpoint> untried_;
  std::set<std::shared_ptr<Tcp::socket>> connecting_;
  std::map<std::uint64_t, Call> calls_;
  std::uint64_t last_id_ = kGreetingId;
  std::optional<Nanos> silent_since_;  // while an answer is due
  std::optional<Nanos> alias_since_;   // when it was greeted, if by a peer that has another address
  bool unanswered_ = false;            // connected, but no frame has come yet
  bool refused_ = false;               // the peer has said why it hangs up
  bool is_wanted_ = true;              // beyond its present calls
  bool distrust_ = false;              // either side has rejected the other's credentials
};

Dialer::Dialer(EventLoop& loop, const std::optional<Credentials>& credentials, Role role)
    : loop_(loop), protocol_(role == Role::peer ? kProtocol : kJobsProtocol), credentials_(credentials) {
  follow_credentials();
}

// Only a new connection needs them, so a job that stays connected never reads its files again.
void Dialer::follow_credentials() {
  const std::shared_ptr<const Secrets> now = credentials_ ? credentials_->now() : nullptr;
  if (now == secrets_) return;
  tls_ = calling_tls(*now);
  ticket_ = nullptr;
  token_ = token_for(*now, &Secrets::source);
  secrets_ = now;
}

void Dialer::call(const Address& to, Frame request, Nanos timeout, Network::Respond respond) {
  if (const auto rebuff = rebuffs_.find(to); rebuff != rebuffs_.end() && loop_.now() < rebuff->second.until) {
    return fail(to, std::move(respond), rebuff->second.reason);
  }
  const bool for_ledger = request.type > kLastSourceType && request.type <= kLastLedgerType;
  const Use use = for_ledger ? Use::ledger : Use::general;
  const auto [entry, is_new] = lines_.try_emplace({to, use});
  if (is_new) entry->second = std::make_shared<Line>(*this, to, use);
  const std::shared_ptr<Line> line = entry->second;
  line->call(std::move(request), timeout, std::move(respond));
  if (is_new) line->dial();
}

// Or else the job's silence would pass for a crash.
void Dialer::give_notice(const Address& to) {
  if (introduction.empty() || lines_.contains({to, Use::notice})) return;
  const auto line = lines_[{to, Use::notice}] = std::make_shared<Line>(*this, to, Use::notice);
  loop_.after(kMaxHandshakeSilence, [line] { line->close(""); });
  line->dial();
}

void Dialer::hang_up(const Address& to) {
  if (const auto line = lines_.find({to, Use::general}); line != lines_.end()) line->second->hang_up();
}

void Dialer::fail(const Address& to, Network::Respond respond, const std::string& reason) {
  loop_.post([respond = std::move(respond), frame = failure(to + ": " + reason)] { respond(frame); });
}

// The first time costs no pause, since a peer that is just dying also hangs up.
void Dialer::note_rebuff(const Address& from, std::string reason, Nanos longest_pause) {
  Rebuff& rebuff = rebuffs_[from];
  const auto early = static_cast<Nanos>(loop_.random() % static_cast<std::uint64_t>(rebuff.pause / 2 + 1));
  rebuff = {std::move(reason), std::clamp(2 * rebuff.pause, kShortestPause, longest_pause),
            loop_.now() + rebuff.pause - early};
}

}  // namespace holdup::wire
