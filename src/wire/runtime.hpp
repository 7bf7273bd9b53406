#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/memory_budget.hpp"
#include "wire/credentials.hpp"
#include "wire/loop.hpp"
#include "wire/network.hpp"

namespace holdup::wire {

// The real Loop and Network: threads, TCP and, given credentials, TLS. A lane's threads start when it is first used.
class Runtime {
 public:
  // A host whose calls were refused for their credentials, or as they were meant for another address.
  struct Stranger {
    std::string host, reason;
    Nanos last_at = 0;  // on the loop's clock
  };
  // What the listener has turned away. The caller is told, so none of it is lost silently.
  struct Refusals {
    std::uint64_t connections = 0;         // a bad credential, a malformed frame, a stall, or too many connections
    std::uint64_t requests = 0;            // past the bounds on memory
    std::uint64_t credentials = 0;         // those of the connections that had a wrong or missing credential
    std::vector<Stranger> strangers;       // the last few, latest last
    std::map<std::string, Stranger> jobs;  // by the names that callers have given, which prove nothing
  };

  // It greets in the protocol of its `role`. Throws Error if the credentials' files cannot be used.
  explicit Runtime(std::optional<Credentials> credentials, Role role = Role::source);
  ~Runtime();  // waits for neither DNS nor a peer

  Loop& loop();
  Network& network();

  // Throws Error if the port is taken, or if the address is beyond loopback and there are no credentials.
  // Binds to `bind_host` if one is given. Calls to `address` stay in the process.
  // A connection outlasts its token by `revoke_after`, since new files reach different machines at different times.
  void listen(const Address& address, const std::string& bind_host = "", const MemoryBudget& memory = {},
              Nanos revoke_after = 300 * kSecond);
  Refusals refusals() const;  // on the loop's thread
  // On the loop's thread, or before `run`. `tell` is called each time that a peer and this caller disagree on
  // credentials.
  void on_distrust(std::function<void(const std::string& reason)> tell);
  // On the loop's thread, or before `run`. Later greetings carry this packed Introduction (source_protocol.hpp).
  void introduce(std::string introduction);
  // Runs the loop on this thread until `stop`, and then waits for the work that lanes have begun.
  void run(const std::function<void()>& after_stepping_aside = {});
  // From any thread.
  void stop();
  // Has the loop's thread step outside the fork gate. From any thread, and with no allocation.
  void step_aside();

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdup::wire
