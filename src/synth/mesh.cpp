#include "synth/mesh.hpp"

#include <fmt/core.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <memory>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "base/raw.hpp"
#include "synth/grid.hpp"

namespace holdup::synth {
namespace {

constexpr int kProtocolVersion = 2;
constexpr Nanos kPatience = 300 * kSecond;
constexpr timeval kCallTimeout{.tv_sec = 1};
constexpr Nanos kRetryGap = 100 * kMillisecond;
constexpr std::size_t kSpareDescriptors = 64;
constexpr int kClockProbes = 3;

struct Hello {
  std::uint64_t settings = 0;  // a hash of those that all processes must share
  std::uint64_t worker = 0;
};

struct Stopped {};

Error left_early(WorkerId worker) { return Error{fmt::format("worker {} left before the start", worker)}; }

// Worker 0 starts the job, and so reaches everyone.
bool are_connected(WorkerId a, WorkerId b) { return a == 0 || b == 0 || are_neighbours(a, b); }

void reserve_descriptors(const Settings& settings) {
  rlim_t needed = kSpareDescriptors;
  for (const WorkerId worker : settings.own) needed += mates(worker, settings.workers, are_connected).size() + 1;
  rlimit limit{};
  check_call(getrlimit(RLIMIT_NOFILE, &limit), "raise the limit on open files");
  if (needed > limit.rlim_max) {
    throw Error(
        fmt::format("{} of {} real workers need {} open files in one process, and the limit is {}; use --virtual, "
                    "or split the job with --only",
                    settings.own.size(), settings.workers, needed, limit.rlim_max));
  }
  limit.rlim_cur = std::max(limit.rlim_cur, needed);
  check_call(setrlimit(RLIMIT_NOFILE, &limit), "raise the limit on open files");
}

template <class T>
void set_option(const Descriptor& socket, int level, int name, const T& value) {
  check_call(setsockopt(socket.number(), level, name, &value, sizeof value), "set up a socket");
}

// Calls on it time out, and accepted sockets inherit the options.
Descriptor open_socket() {
  Descriptor socket(check_call(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket"));
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, SOL_SOCKET, SO_RCVTIMEO, kCallTimeout);
  set_option(socket, SOL_SOCKET, SO_SNDTIMEO, kCallTimeout);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  return socket;
}

in_addr resolve(const std::string& host) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    throw Error(fmt::format("cannot resolve the host '{}': {}", host, gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, freeaddrinfo);
  return reinterpret_cast<const sockaddr_in*>(found->ai_addr)->sin_addr;
}

bool is_loopback(const sockaddr_in& address) { return ntohl(address.sin_addr.s_addr) >> 24U == IN_LOOPBACKNET; }

template <class T>
bool send_value(const Descriptor& socket, const T& value) {
  return send(socket.number(), raw_bytes(value).data(), sizeof value, MSG_NOSIGNAL) == sizeof value;
}

// Each worker dials its neighbours below it, and worker 0 last. The kernel completes a connection before it is
// accepted, so one thread can do it all; and once worker 0 has heard from everyone, every connection stands.
class MeshBuilder {
 public:
  MeshBuilder(const Settings& settings, const Placement& placement, const std::atomic<bool>& stop)
      : settings_(settings),
        placement_(placement),
        stop_(stop),
        shared_(hash(fmt::format("{} {} {} {} {}", kProtocolVersion, settings.workers, settings.rate, settings.duration,
                                 settings.job))) {
    for (WorkerId worker = 0; worker < settings.workers; ++worker) {
      const std::uint16_t port = settings.is_split() ? placement.port + worker : 0;
      addresses_.push_back({.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = resolve(host_of(worker))});
    }
  }

  Mesh build(std::uint64_t record_ps) {
    std::vector<Member> members;
    members.reserve(settings_.own.size());
    for (const WorkerId worker : settings_.own) {
      members.push_back({worker, listen_as(worker), std::vector<Descriptor>(settings_.workers)});
    }
    for (Member& member : members) {
      for (WorkerId to = member.worker; to-- > 0;) {
        if (are_connected(member.worker, to)) member.sockets[to] = dial(member.worker, to);
      }
    }
    for (Member& member : members) accept_all(member);

    if (members.front().worker != 0) {
      for (const Member& member : members) tell_time(member);
    }

    Mesh mesh;
    for (Member& member : members) {
      mesh.terms = member.worker == 0 ? announce(member, record_ps) : await_terms(member);
      mesh.links.emplace_back(std::move(member.sockets));
    }
    return mesh;
  }

 private:
  struct Member {
    WorkerId worker;
    Descriptor listener;
    std::vector<Descriptor> sockets;
  };

  const std::string& host_of(WorkerId worker) const { return placement_.host_of(worker, settings_.workers); }

  void keep_waiting_for(WorkerId worker) const {
    if (stop_) throw Stopped();
    if (unix_now() < deadline_) return;
    throw Error(fmt::format("worker {} on {} did not join within {} s", worker, host_of(worker), kPatience / kSecond));
  }

  Descriptor listen_as(WorkerId worker) {
    sockaddr_in local = addresses_[worker];
    // A machine's own name may stand for a loopback address there, and only there.
    if (settings_.is_split() && !std::ranges::all_of(addresses_, is_loopback)) local.sin_addr.s_addr = INADDR_ANY;
    Descriptor listener = open_socket();
    auto* generic = reinterpret_cast<sockaddr*>(&local);
    socklen_t size = sizeof local;
    const std::string what = fmt::format("listen on port {} for worker {}", ntohs(local.sin_port), worker);
    check_call(bind(listener.number(), generic, size), what);
    check_call(listen(listener.number(), SOMAXCONN), what);
    check_call(getsockname(listener.number(), generic, &size), what);
    addresses_[worker].sin_port = local.sin_port;
    return listener;
  }

  Descriptor dial(WorkerId from, WorkerId to) const {
    for (;; sleep_for(kRetryGap)) {
      keep_waiting_for(to);
      Descriptor socket = open_socket();
      const auto* address = reinterpret_cast<const sockaddr*>(&addresses_[to]);
      if (connect(socket.number(), address, sizeof(sockaddr_in)) == 0 && send_value(socket, Hello{shared_, from})) {
        return socket;
      }
    }
  }

  void accept_all(Member& member) const {
    for (WorkerId awaited = member.worker + 1; awaited < settings_.workers; ++awaited) {
      while (are_connected(member.worker, awaited) && !member.sockets[awaited]) {
        keep_waiting_for(awaited);
        Descriptor socket(accept4(member.listener.number(), nullptr, nullptr, SOCK_CLOEXEC));
        Hello hello;
        if (!socket || !receive(socket, hello, awaited)) continue;
        if (hello.settings != shared_ || hello.worker >= settings_.workers) {
          throw Error("another process has a different --job, --workers, --rate or --duration");
        }
        if (hello.worker <= member.worker || member.sockets[hello.worker]) {
          throw Error(fmt::format("two processes run worker {}", hello.worker));
        }
        member.sockets[hello.worker] = std::move(socket);
      }
    }
    member.listener = Descriptor();
  }

  // How far a worker's clock is ahead of worker 0's, by the quickest of a few round trips.
  Nanos ask_time(const Member& member, WorkerId worker) const {
    std::pair<Nanos, Nanos> quickest{kForever, 0};
    for (int probe = 0; probe < kClockProbes; ++probe) {
      const Nanos sent = unix_now();
      Nanos told = 0;
      if (!send_value(member.sockets[worker], sent) || !receive(member.sockets[worker], told, worker)) {
        throw left_early(worker);
      }
      const Nanos trip = unix_now() - sent;
      quickest = std::min(quickest, {trip, told - sent - trip / 2});
    }
    return quickest.second;
  }

  void tell_time(const Member& member) const {
    for (int probe = 0; probe < kClockProbes; ++probe) {
      Nanos asked = 0;
      if (!receive(member.sockets[0], asked, 0) || !send_value(member.sockets[0], unix_now())) throw left_early(0);
    }
  }

  Terms announce(const Member& member, std::uint64_t record_ps) const {
    std::vector<Nanos> ahead(settings_.workers);
    for (WorkerId to = 1; to < settings_.workers; ++to) {
      if (!std::ranges::binary_search(settings_.own, to)) ahead[to] = ask_time(member, to);
    }
    const Nanos start = unix_now() + 100 * kMillisecond + 2 * kMillisecond * settings_.workers;
    for (WorkerId to = 1; to < settings_.workers; ++to) {
      if (!send_value(member.sockets[to], Terms{start, ahead[to], record_ps})) throw left_early(to);
    }
    return {start, 0, record_ps};
  }

  Terms await_terms(const Member& member) const {
    Terms terms;
    if (!receive(member.sockets[0], terms, 0)) throw left_early(0);
    return terms;
  }

  // False if the connection ends first.
  template <class T>
  bool receive(const Descriptor& socket, T& value, WorkerId awaited) const {
    for (;; keep_waiting_for(awaited)) {
      const ssize_t size = recv(socket.number(), &value, sizeof value, MSG_WAITALL);
      if (size >= 0 || (errno != EAGAIN && errno != EINTR)) return size == sizeof value;
    }
  }

  const Settings& settings_;
  const Placement& placement_;
  const std::atomic<bool>& stop_;
  const std::uint64_t shared_;
  const Nanos deadline_ = unix_now() + kPatience;
  std::vector<sockaddr_in> addresses_;
};

}  // namespace

std::optional<Mesh> connect_mesh(const Settings& settings, const Placement& placement, std::uint64_t record_ps,
                                 const std::atomic<bool>& stop) {
  if (settings.is_split() && placement.port + settings.workers > 65536) {
    throw Error(fmt::format("--port {} leaves no room for {} workers", placement.port, settings.workers));
  }
  reserve_descriptors(settings);
  try {
    return MeshBuilder(settings, placement, stop).build(record_ps);
  } catch (const Stopped&) {
    return std::nullopt;
  }
}

}  // namespace holdup::synth
