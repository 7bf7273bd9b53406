#include "wire/listener.hpp"

#include <sys/resource.h>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "wire/connection.hpp"
#include "wire/connection_limit.hpp"
#include "wire/rpc.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::wire {
namespace {

constexpr std::size_t kSessionBytes = 3 * kMaxFrameBytes;  // of the pools, and again of unsent replies
constexpr std::size_t kSmallRequestBytes = 16 * kKiB;
constexpr std::size_t kReservedPart = 16;  // one in this many of a pool's bytes is for small requests
constexpr std::size_t kGuestsPart = 4;     // of the sources' pool
constexpr std::size_t kRequestOverheadBytes = 2 * kKiB;
constexpr std::size_t kMaxGreetingBytes = kKiB + kMaxNameBytes;
constexpr std::size_t kMaxSourceHeadBytes = 64 * kKiB;
constexpr std::size_t kMaxSourceReplyBytes = 4 * kMiB;

constexpr std::size_t kMaxStrangers = 8, kMaxRefusedJobs = 1024;
constexpr std::size_t kPeerHostsPart = 20;  // of the connections
constexpr int kMaxStalledSweeps = 10;       // counted rather than timed, so that a pause of this process drops nobody
constexpr int kSweepsOfClaim = 10, kSweepsForFirstRequest = 2;
constexpr Nanos kAcceptRetry = 100 * kMillisecond;
constexpr int kAcceptsInTurn = 64;
constexpr StreamId kOthersHandshakes = 0, kPeersHandshakes = 1;
constexpr const char* kDistrusts = "it does not trust this cluster's certificate";
constexpr const char* kOtherRelease =
    "it is of another release of holdup: upgrade all peers together, and restart a job from before 0.6 with the "
    "cluster's own library or jar";

// Raises the limit on open files, and leaves a quarter of it to the rest of the process.
std::size_t session_limit(const MemoryBudget& memory) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  return std::min<std::size_t>(files.rlim_cur / 4 * 3, most_connections(memory));
}

bool tells_of_place(const Frame& reply) {
  if (reply.type != Locate::kType) return false;
  const auto located = outcome_of<Locate::Reply>(reply);
  return located && located->has_place;
}

}  // namespace

class Listener::Session final : public Connection {
 public:
  Session(Listener& listener, std::string host)
      : Connection(listener.loop_.io()), listener_(listener), host_(std::move(host)) {}

  void start(Tcp::socket accepted) {
    socket() = std::move(accepted);
    if (listener_.tls_) {
      const StreamId queue = listener_.peer_hosts_.contains(host_) ? kPeersHandshakes : kOthersHandshakes;
      use_tls(*listener_.tls_, asio::ssl::stream_base::server)
          .shake_hands_by(std::bind_front(&EventLoop::offload, &listener_.loop_, Lane::handshake, queue));
    }
    open();
  }

  void sweep() {
    if (is_job() && !as_guest_ && --sweeps_left_ == 0) become_guest(listener_.guests_.begin());
    if (greeted() && !mid_read() && !mid_write()) stalled_sweeps_ = 0;
    if (++stalled_sweeps_ > kMaxStalledSweeps) drop();
    if (revoked_at_ && listener_.loop_.now() - *revoked_at_ >= listener_.revoke_after_) close("");
  }

  void check_token() {
    const Secrets& secrets = *listener_.secrets_;
    const bool stands = token_matches(secrets.peer, token_) || token_matches(secrets.source, token_);
    revoked_at_ = stands || !greeted() ? std::nullopt : std::optional(revoked_at_.value_or(listener_.loop_.now()));
  }

 private:
  // A request's share of a pool.
  struct Charge {
    std::size_t* pool = nullptr;
    std::size_t bytes = 0;
    bool is_guests = false;
  };

  std::shared_ptr<Session> self() { return std::static_pointer_cast<Session>(shared_from_this()); }

  bool is_job() const { return role_ == Role::source && greeted() && !closed(); }

  void give_up_standing() {
    if (std::exchange(has_claim_, false)) --listener_.claims_;
    if (as_guest_) listener_.guests_.erase(*std::exchange(as_guest_, std::nullopt));
  }

  void become_guest(std::list<Session*>::iterator before) {
    give_up_standing();
    as_guest_ = listener_.guests_.insert(before, this);
  }

  void claim() {
    if (!is_job() || (!has_claim_ && listener_.are_claims_used_up())) return;
    give_up_standing();
    has_claim_ = true;
    ++listener_.claims_;
    sweeps_left_ = kSweepsOfClaim;
  }

  void review_standing(const Frame& reply) {
    if (!is_job() || (has_claim_ && sweeps_left_ > kSweepsOfClaim / 2)) return;
    if (tells_of_place(reply)) claim();
    if (!has_claim_) become_guest(listener_.guests_.end());
  }

  bool on_header(const FrameHeader& header) override {
    if (greeted() != (header.id != kGreetingId)) throw Error("the greeting must come first, and once");
    if (!greeted()) {
      if (header.body_bytes() > kMaxGreetingBytes) throw Error("the greeting is too long");
      return true;
    }
    const bool from_source = role_ == Role::source || header.type <= kLastSourceType;
    if (!is_for_any_peer(header.type) && dialled_ != listener_.self_) {
      const std::string self = "the address of this peer is " + listener_.self_;
      listener_.note_stranger(host_, "it called " + dialled_ + ", and " + self);
      return refuse(header.id, "that leads to another peer: " + self);
    }
    if (role_ == Role::source && header.head_bytes > kMaxSourceHeadBytes) {
      return refuse(header.id, "a source's request may have a head of at most 64 KiB");
    }
    if (header.type == Put::kType) claim();
    if (as_guest_) become_guest(listener_.guests_.end());
    // A Locate is answered at once, and shows whether its caller is a guest.
    const Charge charge{from_source ? &listener_.source_pool_bytes_ : &listener_.peer_pool_bytes_,
                        kRequestOverheadBytes + header.body_bytes() + sizeof(Blob) * header.blob_count,
                        is_job() && !has_claim_ && header.type != Locate::kType};
    const std::size_t capacity = from_source ? listener_.memory_.source_requests : listener_.memory_.peer_requests;
    const std::size_t reserved = capacity / kReservedPart;
    const std::size_t needed = charge.bytes + (charge.bytes > kSmallRequestBytes ? reserved : 0);
    if ((*charge.pool + needed > capacity && *charge.pool > reserved) || charged_bytes_ + needed > kSessionBytes ||
        (charge.is_guests && listener_.guests_bytes_ > capacity / kGuestsPart)) {
      return refuse(header.id, "the peer is busy: too many requests are waiting for it");
    }
    *charge.pool += charge.bytes;
    charged_bytes_ += charge.bytes;
    if (charge.is_guests) listener_.guests_bytes_ += charge.bytes;
    arriving_ = charge;
    if (from_source && header.blob_count > 0) listener_.loop_.note_arrival(charge.bytes);
    return true;
  }

  void on_frame(std::uint64_t id, Frame frame) override {
    if (!greeted()) return greet(frame);
    // The charge lasts until the handler is done, even if the caller has gone.
    listener_.handler_(role_, std::move(frame),
                       [id, self = self(), charge = std::exchange(arriving_, {})](Frame reply) {
                         self->release(charge);
                         self->answer(id, std::move(reply));
                       });
  }

  void greet(const Frame& greeting) {
    token_ = greeting.head;
    if (const auto& known = listener_.secrets_; known && !token_matches(known->peer, token_)) {
      if (!token_matches(known->source, token_)) {
        const char* const reason = token_ == kNoTokenForDistrust ? kDistrusts : "its token is not this cluster's";
        listener_.note_bad_credential(host_, reason);
        listener_.note_refused_job(host_, reason, greeting);
        throw Error(kWrongToken);
      }
      role_ = Role::source;
    }
    const std::string protocol(greeting.blobs.size() < 2 ? "" : greeting.blobs[1].view());
    if (protocol == kJobsProtocol) role_ = Role::source;
    if (role_ == Role::source && listener_.are_claims_used_up()) throw Error("the peer has too many connections");
    if (protocol != kJobsProtocol && protocol != kProtocol) {
      listener_.note_stranger(host_, kOtherRelease);
      listener_.note_refused_job(host_, kOtherRelease, greeting);
      throw Error(kOtherRelease);
    }
    endpoint(dialled_ = greeting.blobs.front().view());
    send(kGreetingId, {kGreetingType, listener_.self_, {Blob(protocol)}});
    if (role_ == Role::peer) listener_.note_peer_host(host_);
    set_greeted();
  }

  void answer(std::uint64_t id, Frame reply) {
    review_standing(reply);
    const std::size_t share = listener_.memory_.connections / std::max<std::size_t>(1, listener_.sessions_.size());
    const std::size_t limit = role_ == Role::source ? std::min(share, kMaxSourceReplyBytes) : kSessionBytes;
    if (queued_bytes() > 2 * limit) return drop();  // it reads not even the failures
    if (queued_bytes() > limit) reply = failure("too many replies are waiting to be read");
    if (std::string why = oversize(reply); !why.empty()) reply = failure(std::move(why));
    send(id, std::move(reply));
  }

  bool refuse(std::uint64_t id, const std::string& reason) {
    ++listener_.refusals_.requests;
    answer(id, failure(reason));
    return false;
  }

  void release(const Charge& charge) {
    if (charge.pool != nullptr) *charge.pool -= charge.bytes;
    charged_bytes_ -= charge.bytes;
    if (charge.is_guests) listener_.guests_bytes_ -= charge.bytes;
  }

  void drop() {
    if (!closed()) ++listener_.refusals_.connections;
    close("");
  }

  void on_progress() override {
    if (greeted()) stalled_sweeps_ = 0;
  }

  // A short write leaves at once, so the caller usually learns why.
  void on_malformed(const std::string& reason) override {
    if (!greeted() && !listener_.tls_ && begins_like_tls()) {
      listener_.note_bad_credential(host_, "it has credentials, and this cluster runs without");
    }
    send(kGreetingId, failure("refused by the peer: " + reason));
    drop();
  }

  // One that only connects and leaves, as a health check does, has shown no credentials to refuse.
  void on_handshake_failed(std::error_code error) override {
    if (error.category() != asio::error::get_ssl_category()) return;
    const bool distrusts = ERR_GET_REASON(error.value()) >= SSL_AD_REASON_OFFSET;  // it sent an alert
    listener_.note_bad_credential(host_, distrusts ? kDistrusts : "it has no credentials");
    ++listener_.refusals_.connections;
  }

  void on_closed(const std::string& /*reason*/) override {
    release(std::exchange(arriving_, {}));
    give_up_standing();
    listener_.sessions_.erase(self());
  }

  Listener& listener_;
  std::string host_, token_;
  std::optional<Nanos> revoked_at_;
  Address dialled_;
  Role role_ = Role::peer;  // has no effect until greeted
  Charge arriving_;
  std::size_t charged_bytes_ = 0;
  int stalled_sweeps_ = 0;
  // A job's connection is neither until its first answer, or a flood would close each before it could show its claim.
  bool has_claim_ = false;
  std::optional<std::list<Session*>::iterator> as_guest_;
  int sweeps_left_ = kSweepsForFirstRequest;  // until it is a guest
};

Listener::Listener(EventLoop& loop, Address self, const Endpoint& local, std::optional<Credentials> credentials,
                   const Network::Handler& handler, const MemoryBudget& memory, Nanos revoke_after)
    : loop_(loop),
      self_(std::move(self)),
      credentials_(std::move(credentials)),
      handler_(handler),
      acceptor_(loop.io()),
      memory_(memory),
      max_sessions_(session_limit(memory)),
      revoke_after_(revoke_after) {
  const Tcp::endpoint bound = resolve(local).front();
  follow_credentials();
  if (!credentials_ && !bound.address().is_loopback()) {
    throw Error("beyond loopback a peer needs credentials; make them with `holdup credentials`");
  }
  acceptor_ = open_acceptor(loop.io(), bound);
  loop_.post([this] { accept(); });
  sweep();
}

void Listener::follow_credentials() {
  const std::shared_ptr<const Secrets> now = credentials_ ? credentials_->now() : nullptr;
  if (now == secrets_) return;
  tls_ = serving_tls(*now);
  secrets_ = now;
  for (const auto& session : sessions_) session->check_token();
}

void Listener::accept() {
  try {
    follow_credentials();
    for (int left = kAcceptsInTurn; auto socket = accept_socket(acceptor_);) {
      std::error_code gone;
      const std::string host = socket->remote_endpoint(gone).address().to_string();
      if (make_room(host)) {
        const auto session = std::make_shared<Session>(*this, host);
        sessions_.insert(session);
        session->start(std::move(*socket));
      } else {
        ++refusals_.connections;
      }
      if (--left == 0) return loop_.post([this] { accept(); });
    }
  } catch (const std::runtime_error&) {  // out of descriptors, usually
    return loop_.after(kAcceptRetry, [this] { accept(); });
  }
  acceptor_.async_wait(Tcp::acceptor::wait_read, [this](std::error_code /*error*/) { accept(); });
}

bool Listener::make_room(const std::string& host) {
  const std::size_t reserved = peer_hosts_.contains(host) ? 0 : max_sessions_ / kPeerHostsPart;
  if (sessions_.size() + reserved < max_sessions_) return true;
  if (guests_.empty()) return false;
  guests_.front()->close("");
  return true;
}

bool Listener::are_claims_used_up() const { return claims_ >= part_for_jobs(max_sessions_); }

void Listener::note_bad_credential(const std::string& host, const std::string& reason) {
  ++refusals_.credentials;
  note_stranger(host, reason);
}

void Listener::note_stranger(const std::string& host, const std::string& reason) {
  auto& strangers = refusals_.strangers;
  std::erase_if(strangers,
                [&](const Runtime::Stranger& other) { return other.host == host && other.reason == reason; });
  if (strangers.size() == kMaxStrangers) strangers.erase(strangers.begin());
  strangers.push_back({host, reason, loop_.now()});
}

// A library from before 0.6 names no job, and is kept under the empty name.
void Listener::note_refused_job(const std::string& host, const std::string& reason, const Frame& greeting) {
  Introduction caller;
  if (greeting.blobs.size() > 2 && greeting.blobs[2].size() > 0)
    caller = unpack<Introduction>(greeting.blobs[2].view());
  auto& jobs = refusals_.jobs;
  jobs[caller.job] = {host, reason, loop_.now()};
  if (jobs.size() > kMaxRefusedJobs)
    jobs.erase(std::ranges::min_element(jobs, {}, [](const auto& job) { return job.second.last_at; }));
  if (caller.source != 0) handler_(Role::peer, to_frame(Introduction::kType, caller), [](const Frame& /*reply*/) {});
}

void Listener::sweep() {
  follow_credentials();
  for (const auto& session : std::vector(sessions_.begin(), sessions_.end())) session->sweep();
  loop_.after(kSecond, [this] { sweep(); });
}

}  // namespace holdup::wire
