#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

namespace holdup::ledger {

// Blocking gRPC calls to a server on a Unix socket. Each call has a connection to itself, which is kept for the next
// if the call ended well. Thread-safe.
class GrpcChannel {
 public:
  // Takes one message of the reply, and says whether to go on.
  using Receive = std::function<bool(std::string_view)>;

  explicit GrpcChannel(std::string socket);
  virtual ~GrpcChannel();

  const std::string& socket() const { return socket_; }
  // Returns whether the server ended the call, and false if `receive` did or the server was silent for too long. Throws
  // Error if the server refuses, or the connection fails.
  virtual bool call(const std::string& method, std::string_view request, std::chrono::nanoseconds silence,
                    const Receive& receive);

 private:
  class Connection;
  std::unique_ptr<Connection> take_connection();

  const std::string socket_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Connection>> idle_;
};

}  // namespace holdup::ledger
