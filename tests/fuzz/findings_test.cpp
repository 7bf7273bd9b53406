#include <gtest/gtest.h>

#include <filesystem>

#include "fuzz/targets.hpp"
#include "segment/sections.hpp"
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

// The events stay sound, so a lie that is within bounds reaches the walk and the judge.
TEST(Fuzz, TheEngineSurvivesASummaryThatLies) {
  const std::string honest = std::ranges::max(kSegment.seeds(), {}, &std::string::size);
  const std::string_view body = std::string_view(honest).substr(32, honest.size() - 40);
  const std::string_view summary = segment::Sections(body, segment::kVersion)[segment::Section::summary];
  ASSERT_GT(summary.size(), 50);
  for (const char& byte : summary) {
    std::string lie = honest;
    const std::size_t place = &byte - honest.data();
    lie[place] = static_cast<char>(byte ^ 1 << place % 3);
    EXPECT_NO_THROW(kSegment.run(lie)) << place;
  }
}

}  // namespace
}  // namespace holdup::fuzz
