#include <gtest/gtest.h>

#include <filesystem>

#include "fuzz/targets.hpp"
#include "traces/samples.hpp"

namespace holdup::fuzz {
namespace {

TEST(Fuzz, EveryTargetTakesItsSeeds) {
  for (const auto& [name, target] : kTargets) {
    const std::vector<std::string> seeds = target->seeds();
    EXPECT_FALSE(seeds.empty()) << name;
    for (const std::string& seed : seeds) EXPECT_NO_THROW(target->run(seed)) << name;
  }
}

// Each is tests/data/findings/TARGET-WHAT. Many show only under the sanitizers.
TEST(Fuzz, EveryFindingStaysFixed) {
  for (const auto& file : std::filesystem::directory_iterator(HOLDUP_TEST_DATA "/findings")) {
    const std::string name = file.path().filename();
    EXPECT_NO_THROW(kTargets.at(name.substr(0, name.find('-')))->run(traces::data_file("findings/" + name))) << name;
  }
}

}  // namespace
}  // namespace holdup::fuzz
