#pragma once

#include <memory>
#include <optional>

#include "base/memory_budget.hpp"
#include "wire/credentials.hpp"
#include "wire/loop.hpp"
#include "wire/network.hpp"

namespace holdup::wire {

// The real Loop and Network: threads, TCP and, given credentials, TLS. A lane's threads start when it is first used.
class Runtime {
 public:
  // What the listener has turned away. The caller is told, so none of it is lost silently.
  struct Refusals {
    std::uint64_t connections = 0;  // a bad credential, a malformed frame, a stall, or too many connections
    std::uint64_t requests = 0;     // past the bounds on memory
  };

  // Throws Error if the credentials' files cannot be used.
  explicit Runtime(std::optional<Credentials> credentials);
  ~Runtime();  // waits for neither DNS nor a peer

  Loop& loop();
  Network& network();

  // Throws Error if the port is taken, or if the address is beyond loopback and there are no credentials.
  // Binds to `bind_host` if one is given. Calls to `address` stay in the process.
  void listen(const Address& address, const std::string& bind_host = "", const MemoryBudget& memory = {});
  Refusals refusals() const;  // on the loop's thread
  // Runs the loop on this thread until `stop`, and then waits for the work that lanes have begun.
  void run();
  // From any thread.
  void stop();

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdup::wire
