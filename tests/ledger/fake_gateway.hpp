#pragma once

#include <gtest/gtest.h>
#include <httplib.h>

#include "base/scratch_directory.hpp"
#include "ledger/harness.hpp"

namespace holdup::ledger::test {

// Stands in for etcd's HTTP gateway. `answer` is called on several threads.
class FakeGateway {
 public:
  explicit FakeGateway(const httplib::Server::Handler& answer) {
    server_.set_address_family(AF_UNIX).Post(".*", answer);
    EXPECT_TRUE(server_.bind_to_port(socket_, 80));
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    EXPECT_TRUE(eventually([this] { return server_.is_running(); }));
  }
  ~FakeGateway() { server_.stop(); }

  const std::string& socket() const { return socket_; }

 private:
  holdup::test::ScratchDirectory directory_;
  std::string socket_ = directory_.path() / "s";
  httplib::Server server_;
  std::jthread thread_;
};

}  // namespace holdup::ledger::test
