#include "holder/admitted.hpp"

#include <gtest/gtest.h>

#include "store/samples.hpp"

namespace holdup::holder {
namespace {

TEST(Admitted, CountEachSegmentOnceAndRefuseIncarnationsPastTheLimit) {
  Admitted admitted;
  const auto add = [&](SliceId slice, WorkerId worker, Incarnation incarnation, std::size_t slice_bytes = kGiB) {
    store::SegmentStore::Item item = store::test::item(slice, worker);
    item.header.key.incarnation = incarnation;
    admitted.add(item.header, item.bytes.view(), {2, slice_bytes, 3});
  };
  EXPECT_THROW(add(10, 0, 7, 0), Error);
  for (int retry = 0; retry < 2; ++retry) {
    for (const SliceId slice : {10, 19}) {
      add(slice, 0, 1);
      add(slice, 0, 2);
    }
    add(10, 1, 1);
  }
  EXPECT_THROW(add(10, 1, 2), Error);
  EXPECT_EQ(admitted.segments(), 5);
  EXPECT_EQ(admitted.load(10).segments, 3);
  EXPECT_EQ(admitted.load(19).restarted_events, 6);
}

}  // namespace
}  // namespace holdup::holder
