#pragma once

#include <memory>
#include <optional>

#include "wire/credentials.hpp"
#include "wire/loop.hpp"
#include "wire/network.hpp"

namespace holdup::wire {

// The real Loop and Network: threads, TCP and, given credentials, TLS. A lane's threads start when it is first used.
class Runtime {
 public:
  explicit Runtime(std::optional<Credentials> credentials);
  ~Runtime();

  Loop& loop();
  Network& network();

  // Throws Error if the port is taken, or if the address is beyond loopback and there are no credentials.
  void listen(const Address& address);
  // Runs the loop on this thread until `stop`, and then waits for the work that lanes have begun.
  void run();
  // From any thread.
  void stop();

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdup::wire
