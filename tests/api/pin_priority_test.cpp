#include <sys/resource.h>
#include <unistd.h>

#include "api/fixture.hpp"

namespace holdup::api {
namespace {

// At a lower priority, on busy cores, an incident's events would age out before its pin was written.
TEST(Pinner, WritesAtThePriorityOfTheRestOfThePeer) {
  const auto priority = [] { return getpriority(PRIO_PROCESS, gettid()); };
  constexpr int kUnknown = -100;
  std::atomic<int> of_pinner = kUnknown;
  TestPeer peer{kGiB};
  peer.backend.segments_of = [&](SliceId) {
    of_pinner = priority();
    return std::vector<Blob>();
  };
  peer.publish("j", "......33333.....");
  ASSERT_TRUE(eventually([&] { return of_pinner != kUnknown; }));
  EXPECT_EQ(of_pinner, priority());
}

}  // namespace
}  // namespace holdup::api
