#include "assembler/shedder.hpp"

#include <gmock/gmock.h>

#include "analysis/open_bugs.hpp"

namespace holdup::assembler {
namespace {

TEST(Weight, CountsWhatASilentWorkerFailedToDeliver) {
  cluster::Manifest manifest{.keys = {{{0, 1}}}, .events = 300'000};
  for (const int slice : {0, 1, 2}) manifest.members[slice].set(0);
  EXPECT_EQ(weight_of(manifest), 302'500) << "it has ended";
  manifest.spec.silent = {0};
  EXPECT_OPEN_BUG(624, weight_of(manifest), testing::Ge(cluster::kLeastShedWeight));
}

}  // namespace
}  // namespace holdup::assembler
