#include "assembler/shedder.hpp"

#include <gtest/gtest.h>

namespace holdup::assembler {
namespace {

TEST(Weight, CountsWhatASilentWorkerFailedToDeliver) {
  cluster::Manifest manifest{.keys = {{{0, 1}}}, .events = 300'000};
  for (const int slice : {0, 1, 2}) manifest.members[slice].set(0);
  EXPECT_EQ(weight_of(manifest), 302'500) << "it has ended";
  manifest.spec.silent = {0};
  EXPECT_EQ(weight_of(manifest), 1'002'500);
  manifest.spec.silent = {0, 1, 2};
  EXPECT_EQ(weight_of(manifest), 1'002'500) << "the others are dead, or have not started";
  manifest.spec.shed_workers = {{.worker = 0, .dropped = 600'000}};
  EXPECT_EQ(weight_of(manifest), 902'500) << "what it shed counts once";
}

}  // namespace
}  // namespace holdup::assembler
