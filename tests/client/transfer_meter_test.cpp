// The meter, on real connections between addresses of the loopback device.
#include "client/vitals/transfer_meter.hpp"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <thread>

namespace holdup::client {
namespace {

class Transfers : public testing::Test {
 protected:
  static sockaddr* at(sockaddr_in& address) { return reinterpret_cast<sockaddr*>(&address); }

  // Returns the near end. The far end never reads, and sends nothing.
  int connect_to(const std::string& host) {
    sockaddr_in far{.sin_family = AF_INET}, near{.sin_family = AF_INET};
    inet_pton(AF_INET, host.c_str(), &far.sin_addr);
    inet_pton(AF_INET, "127.0.0.1", &near.sin_addr);
    socklen_t size = sizeof far;
    const Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    const int own = ends.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).number();
    EXPECT_EQ(bind(listener.number(), at(far), size) | listen(listener.number(), 1), 0);
    EXPECT_EQ(getsockname(listener.number(), at(far), &size) | bind(own, at(near), size), 0);
    EXPECT_EQ(connect(own, at(far), size), 0);
    ends.emplace_back(accept(listener.number(), nullptr, nullptr));
    return own;
  }

  // Returns once it has been acknowledged.
  static void transfer(int descriptor, std::size_t bytes) {
    ASSERT_EQ(send(descriptor, std::string(bytes, 'x').data(), bytes, 0), bytes);
    for (int left = 1; ioctl(descriptor, TIOCOUTQ, &left) == 0 && left > 0;) std::this_thread::yield();
  }

  std::map<std::string, std::int64_t> bytes_by_address() {
    std::map<std::string, std::int64_t> bytes;
    for (const segment::Transfer& one : meter.read()) {
      EXPECT_TRUE(one.from == "127.0.0.1" && one.figures.segments > 0 && one.figures.round_trip_ns > 0);
      bytes[one.to] = one.figures.bytes;
    }
    return bytes;
  }
  // Other tests may have made the table of descriptors large.
  void let_it_look_everywhere() {
    for (int reading = 0; reading < 64; ++reading) meter.read();
  }

  std::vector<Descriptor> ends;
  TransferMeter meter;
};

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

TEST_F(Transfers, AreWhatWentToEachOtherAddressSinceTheLastReading) {
  const int first = connect_to("127.0.0.2"), second = connect_to("127.0.0.2"), third = connect_to("127.0.0.3");
  const int to_itself = connect_to("127.0.0.1");
  transfer(first, 999);
  let_it_look_everywhere();
  for (const auto& [descriptor, bytes] : {std::pair(first, 100), {second, 20}, {third, 3}, {to_itself, 4000}})
    transfer(descriptor, bytes);
  EXPECT_THAT(bytes_by_address(), ElementsAre(Pair("127.0.0.2", 120), Pair("127.0.0.3", 3)));
  EXPECT_THAT(bytes_by_address(), IsEmpty());
}

TEST_F(Transfers, OfADescriptorsNextConnectionAreNotSetAgainstItsLast) {
  const int descriptor = connect_to("127.0.0.2");
  let_it_look_everywhere();
  const int next = connect_to("127.0.0.3");
  transfer(next, 500);
  ASSERT_EQ(dup2(next, descriptor), descriptor);
  EXPECT_THAT(bytes_by_address(), IsEmpty());
}

TEST_F(Transfers, AmongThousandsOfConnectionsAreBoundedAndComeToFollowThoseThatSend) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  for (int idle = 0; idle < 1500; ++idle) connect_to("127.0.0.2");
  std::vector<int> busy(2 * segment::kMaxTransfers);
  for (std::size_t i = 0; i < busy.size(); ++i) transfer(busy[i] = connect_to("127.0.1." + std::to_string(i + 1)), 1);
  let_it_look_everywhere();
  for (const int descriptor : busy) transfer(descriptor, 7);
  const auto bytes = bytes_by_address();
  EXPECT_EQ(bytes.size(), segment::kMaxTransfers);
  EXPECT_THAT(bytes, testing::Each(Pair(testing::StartsWith("127.0.1."), 7)));
}

}  // namespace
}  // namespace holdup::client
