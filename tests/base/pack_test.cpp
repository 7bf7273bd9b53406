#include "base/pack.hpp"

#include <gtest/gtest.h>

namespace holdup {
namespace {

struct Older {
  int a = 0;
  MSGPACK_DEFINE(a)
};
struct Newer {
  int a = 0;
  std::string b = "default";
  MSGPACK_DEFINE(a, b)
};

TEST(Pack, FieldsMayBeAddedAtTheEnd) {
  EXPECT_EQ(unpack<Older>(pack(Newer{7, "x"})).a, 7);
  EXPECT_EQ(unpack<Newer>(pack(Older{7})).b, "default");
}

TEST(Pack, RefusesAnArrayLongerThanItsBytes) { EXPECT_THROW(unpack<std::vector<int>>("\xdd\xff\xff\xff\xff"), Error); }

}  // namespace
}  // namespace holdup
