#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "api/backend.hpp"
#include "base/memory_budget.hpp"
#include "wire/credentials.hpp"

namespace holdup::api {

struct ServerOptions {
  std::string bind_host;
  std::uint16_t port = 0;  // 0 picks a free one
  std::string advertised_host;
  std::optional<wire::Credentials> credentials;  // without them it serves plain HTTP, and only on loopback
  std::filesystem::path incident_directory;      // created if need be; the server owns all that is in it
  std::uint64_t incident_bytes = 0;              // the quota of pinned bundles
  MemoryBudget memory;
};

// A peer's page, HTTP API and metrics, served on threads of its own. The backend must outlive it.
class Server {
 public:
  // Binds at once, or throws Error.
  Server(ServerOptions options, Backend& backend);
  // Waits for calls to the backend that are under way.
  ~Server();

  std::uint16_t port() const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdup::api
