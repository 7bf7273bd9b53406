#include "cluster/protocol.hpp"
#include "peer/node_fixture.hpp"
#include "store/samples.hpp"

namespace holdup::peer {
namespace {

class CopyTest : public NodeFixture {
 protected:
  // Has a copy a segment that only `holder` has. It tries b first.
  bool copies_from(const wire::Address& holder, Nanos within) {
    const store::SegmentStore::Item item = store::test::item(7, 0);
    peers.at(holder).segments.append({&item, 1}, store::SegmentStore::Origin::copy);
    const auto reply = ask("a", cluster::Copy{{}, item.stream, item.header.slice, {{item.header.key}}}, within);
    return reply && reply->fetched && reply->synced;
  }
};

TEST_F(CopyTest, DoesNotWaitOutASourceThatWasJustCutOff) {
  fabric.cut("a", "b");
  EXPECT_TRUE(copies_from("c", kSecond));
}

TEST_F(CopyTest, ComesBackToASlowSourceIfNoOtherHasTheSegment) {
  fabric.cut("a", "b");
  world.after(kSecond, [this] { fabric.mend("a", "b"); });
  EXPECT_TRUE(copies_from("b", 2 * kSecond));
}

}  // namespace
}  // namespace holdup::peer
