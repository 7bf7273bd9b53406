#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "base/limits.hpp"
#include "cluster/manifest.hpp"

namespace holdup::assembler {
namespace {

// Each holder admits its own share of new lives, so on many peers all of these can be acknowledged.
TEST(Manifest, OfTheMostWorkersRestartingInEverySliceFitsTheLedger) {
  constexpr std::size_t kLedgerRequestBytes = 1536 * kKiB;
  std::mt19937 random(1);
  std::array<cluster::Checksums, kSlicesPerWindow> slices;
  for (cluster::Checksums& slice : slices) {
    for (WorkerId worker = 0; worker < kMaxWorkers; ++worker) slice[{worker, static_cast<Incarnation>(random())}] = 0;
  }
  cluster::Manifest manifest;
  manifest.set_segments(slices);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(pack(manifest).size(), kLedgerRequestBytes), "kLedgerRequestBytes");
}

}  // namespace
}  // namespace holdup::assembler
