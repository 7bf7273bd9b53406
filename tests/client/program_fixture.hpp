// Runs a program in a process of its own, against fake peers with TLS and host names.
#pragma once

#include <gmock/gmock.h>
#include <netdb.h>
#include <openssl/ssl.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include "base/live.hpp"
#include "client/local_peers.hpp"

namespace holdup::client::test {

#ifdef __SANITIZE_THREAD__
inline constexpr bool kThreadSanitizer = true;  // which has a thread of its own, and lets no child of threads start any
#else
inline constexpr bool kThreadSanitizer = false;
#endif
#ifdef __SANITIZE_ADDRESS__
inline constexpr bool kAddressSanitizer = true;  // whose allocator a fork can catch locked by a thread that is ending
#else
inline constexpr bool kAddressSanitizer = false;
#endif

inline int status_of(pid_t child) {
  int status = -1;
  waitpid(child, &status, 0);
  return status;
}

// Each program is a new process, made before the peers' threads, which it would inherit half-way through anything.
class Program : public LocalPeers {
 protected:
  Program() {
    options.size = sizeof options;
    options.quiet = 1;
    options.cluster = named.c_str();
    options.credentials = credentials.directory.c_str();
  }

  template <class Main>
  pid_t launch(Main main) {
    const pid_t child = fork();
    if (child != 0) return child;
    alarm(3 * kPatientMs / 1000);
    main();
    std::abort();
  }

  // The peers stay until `is_over`.
  int outcome(
      pid_t child, const std::function<bool()>& is_over = [] { return true; }) {
    for (const wire::Address& peer : cluster.peers) peers.emplace_back(cluster.handler(peer), credentials.load(), peer);
    eventfd_write(peers_up.number(), 1);
    const int status = status_of(child);
    eventually(is_over);
    peers.clear();
    return status;
  }

  void await_peers() const {
    eventfd_t count = 0;
    eventfd_read(peers_up.number(), &count);
  }

  [[noreturn]] static void leave(int status) { std::exit(status); }  // NOLINT(concurrency-mt-unsafe)

  static holdup_counters counters_of(holdup_job* job) {
    holdup_counters counters{};
    holdup_read_counters(job, &counters);
    return counters;
  }

  static void await_contact(holdup_job* job, holdup_worker* worker) {
    holdup_output(worker);
    eventually([job] { return counters_of(job).acknowledged > 0; });
  }

  bool has_ended(WorkerId worker) const {
    const std::vector<Timed> events = events_of(worker);
    return !events.empty() && events.back().kind == segment::Kind::end;
  }

  [[noreturn]] void exit_from_static_job(int status) {
    static v1::Job job(options);
    v1::Worker worker = job.worker(0);
    await_contact(job.get(), worker.get());  // first, so that the event that is acknowledged is this worker's
    // A static job flushes for two seconds, and how much of a flood that delivers depends on the cores.
    std::thread([busy = job.worker(1), floods = asserts_real_times()]() mutable {
      for (;; floods ? std::this_thread::yield() : pause(1)) busy.output();
    }).detach();
    eventually([] { return job.counters().acknowledged > 1; });
    leave(status);
  }

  // What a child that has no use for holdup may do.
  static void use_resolver_and_openssl() {
    addrinfo* found = nullptr;
    if (getaddrinfo("localhost", nullptr, nullptr, &found) == 0) freeaddrinfo(found);
    SSL_CTX_free(SSL_CTX_new(TLS_client_method()));
  }

  Descriptor peers_up{eventfd(0, 0)};
  wire::test::IssuedCredentials credentials;
  std::string named = "localhost:" + std::to_string(wire::endpoint(cluster.peers.front()).port);
};

}  // namespace holdup::client::test
