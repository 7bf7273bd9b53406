// Real runtimes on loopback, each on a thread of its own, driven by blocking calls.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <thread>

#include "base/descriptor.hpp"
#include "base/scratch_directory.hpp"
#include "wire/address.hpp"
#include "wire/issuer.hpp"
#include "wire/runtime.hpp"

namespace holdup::wire::test {

inline constexpr Nanos kPatient = 20 * kSecond;
inline constexpr std::uint8_t kSourceRequest = 3, kPeerRequest = 70;

// A blocking socket on loopback.
class RawSocket {
 public:
  RawSocket() = default;
  RawSocket(const RawSocket&) = delete;
  ~RawSocket() { close(descriptor_); }

  // On a free port, by default. The kernel completes connections, and nobody reads them, as with a paused peer.
  Address listen(std::uint16_t port = 0) const {
    const int reuse = 1;
    if (port != 0) setsockopt(descriptor_, SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
    sockaddr_in local = loopback(port);
    socklen_t size = sizeof local;
    if (bind(descriptor_, generic(local), size) != 0 || ::listen(descriptor_, SOMAXCONN) != 0) std::abort();
    getsockname(descriptor_, generic(local), &size);
    return "127.0.0.1:" + std::to_string(ntohs(local.sin_port));
  }

  Descriptor accept() const { return Descriptor(accept4(descriptor_, nullptr, nullptr, SOCK_CLOEXEC)); }

  int number() const { return descriptor_; }

  void connect_to(const Address& to) const {
    sockaddr_in remote = loopback(endpoint(to).port);
    if (connect(descriptor_, generic(remote), sizeof remote) != 0) std::abort();
  }

  // Sends the bytes, and returns all that comes back until the other side closes.
  std::string exchange(const Address& to, std::string_view bytes) const {
    connect_to(to);
    send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    std::string received;
    for (char byte = 0; recv(descriptor_, &byte, 1, 0) == 1;) received += byte;
    return received;
  }

 private:
  static sockaddr_in loopback(std::uint16_t port) { return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}}; }
  static sockaddr* generic(sockaddr_in& address) { return reinterpret_cast<sockaddr*>(&address); }

  int descriptor_ = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
};

inline Address free_address() { return RawSocket().listen(); }

inline void echo(Role /*caller*/, Frame request, const Network::Respond& respond) { respond(std::move(request)); }

// A new cluster's credentials, all in one directory.
struct IssuedCredentials {
  IssuedCredentials() {
    for (const auto& [name, contents] : issue_credentials({})) std::ofstream(directory / name) << contents;
  }
  Credentials load() const { return *Credentials::load(directory); }
  Secrets secrets() const { return *load().now(); }
  // A job's, with any token.
  Credentials with_tokens(Tokens tokens) const {
    return Credentials({.authority = secrets().authority, .source = std::move(tokens)});
  }

  holdup::test::ScratchDirectory scratch;
  std::filesystem::path directory = scratch.path();
};

class Process {
 public:
  // Listens if it is given a handler.
  explicit Process(Network::Handler handler = nullptr, std::optional<Credentials> credentials = std::nullopt,
                   Address at = free_address(), const MemoryBudget& memory = {}, Role role = Role::peer)
      : address(std::move(at)), runtime_(std::move(credentials), role) {
    if (handler) {
      runtime_.listen(address, "", memory);
      runtime_.network().serve(std::move(handler));
    }
    thread_ = std::jthread([this] { runtime_.run(); });
  }
  ~Process() { runtime_.stop(); }

  std::future<Frame> start(const Address& to, Frame request, Nanos timeout = kPatient) {
    const auto reply = std::make_shared<std::promise<Frame>>();
    auto future = reply->get_future();
    runtime_.loop().post([=, this] {
      runtime_.network().call(to, request, timeout, [reply](Frame frame) { reply->set_value(std::move(frame)); });
    });
    return future;
  }
  Frame call(const Address& to, Frame request, Nanos timeout = kPatient) {
    return start(to, std::move(request), timeout).get();
  }

  // Runs `work` on the loop's thread.
  template <class Work>
  auto on_loop(Work work) {
    const auto task = std::make_shared<std::packaged_task<decltype(work(runtime_))(Runtime&)>>(std::move(work));
    auto future = task->get_future();
    runtime_.loop().post([this, task] { (*task)(runtime_); });
    return future.get();
  }

  const Address address;

 private:
  Runtime runtime_;
  std::jthread thread_;
};

}  // namespace holdup::wire::test
