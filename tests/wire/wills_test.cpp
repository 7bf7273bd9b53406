// The connections that carry wills take no room that events need.
#include <gmock/gmock.h>

#include "wire/frame.hpp"
#include "wire/harness.hpp"

namespace holdup::wire::test {
namespace {

// Sources may have 27 of this peer's 30 connections.
class Wills : public testing::Test {
 protected:
  bool leave_will() {
    std::promise<Descriptor> left;
    testator_.on_loop([&](Runtime& runtime) {
      runtime.leave_will(peer_.address, {kWillType, "", {}}, kPatient,
                         [&](Descriptor socket) { left.set_value(std::move(socket)); });
    });
    return static_cast<bool>(wills_.emplace_back(left.get_future().get()));
  }

  // A will whose source is silent would end by itself.
  bool admit_sources(int count) {
    for (int tries = 0; tries < 200 && std::ssize(sources_) < count; ++tries) {
      for (const Descriptor& will : wills_) send(will.number(), "", 1, MSG_NOSIGNAL);
      if (is_served(*sources_.emplace_back(std::make_unique<Process>()))) continue;
      sources_.pop_back();
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    return std::ssize(sources_) == count;
  }

  bool is_served(Process& source) const {
    return source.call(peer_.address, {kSourceRequest, "events", {}}).type == kSourceRequest;
  }

  Process peer_{echo, std::nullopt, free_address(), {.connections = 30 * 24 * kKiB}};
  Process testator_;
  std::vector<Descriptor> wills_;
  std::vector<std::unique_ptr<Process>> sources_;
};

TEST_F(Wills, GiveWayToSources) {
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(leave_will());
  EXPECT_TRUE(admit_sources(27));
}

TEST_F(Wills, AreRefusedWithNoHarmToTheirSourcesOtherConnection) {
  ASSERT_TRUE(is_served(testator_));
  for (const int others : {22, 26}) {
    ASSERT_TRUE(admit_sources(others));
    for (int i = 0; i < 3; ++i) EXPECT_FALSE(leave_will()) << others;
    EXPECT_TRUE(is_served(testator_)) << others;
  }
}

}  // namespace
}  // namespace holdup::wire::test
