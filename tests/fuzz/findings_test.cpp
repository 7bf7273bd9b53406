#include <gtest/gtest.h>

#include <filesystem>

#include "fuzz/targets.hpp"
#include "traces/samples.hpp"

namespace holdup::fuzz {
namespace {

// A finding is a file in tests/data/findings/TARGET. Many would show only under the sanitizers.
TEST(Fuzz, EveryTargetSurvivesItsSeedsAndFindings) {
  for (const auto& [name, target] : kTargets) {
    std::vector<std::string> inputs = target->seeds();
    std::error_code none_yet;
    for (const auto& file : std::filesystem::directory_iterator(HOLDUP_TEST_DATA "/findings/" + name, none_yet)) {
      inputs.push_back(traces::data_file("findings/" + name + "/" + file.path().filename().string()));
    }
    EXPECT_FALSE(inputs.empty()) << name;
    for (const std::string& input : inputs) EXPECT_NO_THROW(target->run(input)) << name;
  }
}

}  // namespace
}  // namespace holdup::fuzz
