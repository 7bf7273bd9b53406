#include "client/vitals/remote_address.hpp"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <future>
#include <thread>

#include "base/descriptor.hpp"

namespace holdup::client {
namespace {

TEST(RemoteAddress, IsThatOfTheSocketWhichAThreadReadsOrPolls) {
  const Descriptor listener(socket(AF_INET, SOCK_STREAM, 0)), caller(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr{htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  auto* const any = reinterpret_cast<sockaddr*>(&address);
  ASSERT_EQ(bind(listener.number(), any, size), 0);
  ASSERT_EQ(listen(listener.number(), 1), 0);
  ASSERT_EQ(getsockname(listener.number(), any, &size), 0);
  ASSERT_EQ(connect(caller.number(), any, size), 0);
  const Descriptor service(accept(listener.number(), nullptr, nullptr));

  for (const bool polls : {false, true}) {
    std::promise<pid_t> started;
    const std::jthread blocked([&] {
      started.set_value(gettid());
      std::array<pollfd, 2> polled{{{listener.number(), POLLIN}, {caller.number(), POLLIN}}};
      if (polls) poll(polled.data(), polled.size(), -1);
      char byte = 0;
      EXPECT_EQ(read(caller.number(), &byte, 1), 1);
    });
    const pid_t thread = started.get_future().get();
    std::string found;
    for (int tries = 0; tries < 30'000 && (found = remote_address(thread)).empty(); ++tries) usleep(1000);
    EXPECT_EQ(found, "127.0.0.1:" + std::to_string(ntohs(address.sin_port)));
    EXPECT_EQ(write(service.number(), "x", 1), 1);
  }
  EXPECT_EQ(remote_address(gettid()), "");
  EXPECT_EQ(remote_address(-1), "");
}

}  // namespace
}  // namespace holdup::client
