// The scratch etcd is told to join a ledger, so it listens, and calls the other member, which is played here. That is
// over Unix sockets, where the name that it checks needs no look-up. It gets no answer, and so never makes a log.
#include "ledger/etcd_trial.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <iomanip>
#include <sstream>

#include "ledger/child_process.hpp"
#include "ledger/etcd_program.hpp"
#include "ledger/member_secrets.hpp"
#include "ledger/system.hpp"
#include "wire/trial.hpp"

namespace holdup::ledger {
namespace {

class EtcdTrial {
 public:
  EtcdTrial(const wire::Secrets& secrets, const std::string& host) : secrets_(secrets), files_(secrets) {
    const std::string other = fmt::format("{}:1", host.find(':') == std::string::npos ? host : "[" + host + "]");
    const sockaddr_un address = address_of(kOther);
    check_call(bind(listener_.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind a socket");
    check_call(listen(listener_.number(), 1), "listen");
    std::filesystem::rename(scratch_.path / kOther, scratch_.path / other);
    const std::string program = find_etcd(std::nullopt), own = fmt::format("unixs://{}", kOwn);
    std::vector<std::string> argv{program,
                                  "--name=trial",
                                  "--data-dir=data",
                                  "--listen-client-urls=unix://client:0",
                                  "--advertise-client-urls=unix://client:0",
                                  "--listen-peer-urls=" + own,
                                  "--initial-advertise-peer-urls=" + own,
                                  fmt::format("--initial-cluster=trial={},other=unixs://{}", own, other),
                                  "--initial-cluster-state=existing",
                                  "--logger=zap",
                                  "--log-level=warn"};
    std::ranges::copy(files_.flags(ask_version(program)), std::back_inserter(argv));
    etcd_.emplace(ChildProcess::Options{std::move(argv), etcd_environment(), scratch_.path, scratch_.path / kLog});
  }

  // What etcd has against the credentials, or nothing. Throws if the trial has failed for another reason.
  std::string refusal() const {
    const Descriptor call = await_call();
    std::string failure = call ? wire::serve_handshake(secrets_, call.number()) : "it made no call";
    if (failure.empty()) failure = wire::offer_certificate(secrets_, connect_to_etcd().number());
    if (failure.empty()) return "";
    for (const auto deadline = Clock::now() + kPatience; Clock::now() < deadline; std::this_thread::sleep_for(kPoll)) {
      const std::optional<ChildProcess::Exit> exit = etcd_->exit();
      if (std::string found = complaint(); !found.empty()) return found;
      if (exit) throw Error(fmt::format("it {}: {}", exit->describe(), exit->last_line));
    }
    throw Error(failure);
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::seconds kPatience{10};
  static constexpr std::chrono::milliseconds kPoll{10};
  static constexpr const char *kOwn = "trial:0", *kOther = "other", *kLog = "log";

  // In memory, as the peer's disk may be full.
  struct Scratch {
    Scratch() {
      std::string name = "/dev/shm/holdup-trial-XXXXXX";
      check_call(mkdtemp(name.data()) == nullptr ? -1 : 0, "make a directory in /dev/shm");
      path = name;
    }
    Scratch(const Scratch&) = delete;
    ~Scratch() {
      std::error_code ignored;
      std::filesystem::remove_all(path, ignored);
    }

    std::filesystem::path path;
  };

  static Descriptor with_patience(int number) {
    Descriptor socket(check_call(number, "open a socket"));
    const timeval limit{kPatience.count(), 0};
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) setsockopt(number, SOL_SOCKET, option, &limit, sizeof limit);
    return socket;
  }

  static Descriptor new_socket() { return with_patience(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)); }

  sockaddr_un address_of(const char* name) const {
    sockaddr_un address{.sun_family = AF_UNIX};
    (scratch_.path / name).string().copy(address.sun_path, sizeof address.sun_path - 1);
    return address;
  }

  Descriptor await_call() const {
    for (const auto deadline = Clock::now() + kPatience; Clock::now() < deadline && !etcd_->exit();) {
      pollfd called{listener_.number(), POLLIN};
      if (poll(&called, 1, kPoll.count()) == 1)
        return with_patience(accept4(called.fd, nullptr, nullptr, SOCK_CLOEXEC));
    }
    return Descriptor();
  }

  Descriptor connect_to_etcd() const {
    Descriptor socket = new_socket();
    const sockaddr_un address = address_of(kOwn);
    check_call(connect(socket.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "call it");
    return socket;
  }

  // Go names the package that an error is from. A remote error only repeats an alert from this side.
  std::string complaint() const {
    std::istringstream log(read_file(scratch_.path / kLog));
    for (std::string line; std::getline(log, line);) {
      const std::size_t from = std::min({line.find("x509: "), line.find("tls: "), line.find("asn1: ")});
      if (from == std::string::npos || line.find("remote error") != std::string::npos) continue;
      std::string words;
      std::istringstream('"' + line.substr(from)) >> std::quoted(words);
      return words;
    }
    return "";
  }

  const wire::Secrets& secrets_;
  const MemberSecrets files_;
  const Scratch scratch_;
  const Descriptor listener_ = new_socket();
  std::optional<ChildProcess> etcd_;
};

}  // namespace

void try_etcd(const wire::Secrets& secrets, const std::string& host) {
  std::string refusal;
  try {
    refusal = EtcdTrial(secrets, host).refusal();
  } catch (const std::exception& error) {
    spdlog::warn("the credentials could not be tried on etcd: {}", error.what());
  }
  if (!refusal.empty())
    throw Error(fmt::format("etcd refuses the files in {}: {}", secrets.directory.string(), refusal));
}

}  // namespace holdup::ledger
