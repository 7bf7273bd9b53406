#include <gtest/gtest.h>

#include "analysis/script.hpp"

namespace holdup::analysis {
namespace {

// Worker 1 drops events, 2 falls silent and 3 ends, all in the second of three windows. Worker 4 never comes.
TEST(UnanalysedWindow, CountsAndListsAsTheAnalysisDoes) {
  Script script(5);
  for (WorkerId worker = 0; worker < 4; ++worker) {
    for (Nanos time = 0; time < (worker == 3 ? ms(1500) : ms(3000)); time += ms(10)) script.run(worker, time, "op");
  }
  script.add(1, ms(1205), Kind::lost, 0, 7);
  script[2].silent_from = ms(1700);
  script[4].silent_from = 0;
  script.add(3, ms(1500), Kind::end);
  std::vector<SealedWindow> windows = script.cut(3);
  const std::vector<Json> analysed = reports(windows);

  for (const auto& [why, word] : {std::pair(Unanalysed::too_large, "too_large"), {Unanalysed::fault, "fault"}}) {
    windows[1].spec.unanalysed = why;
    const std::vector<Json> counted = reports(windows);
    EXPECT_EQ(counted[1]["verdict"]["kind"], "unknown");
    EXPECT_EQ(counted[1]["unanalysed"], word);
    EXPECT_EQ(counted[1]["missing"].size(), 3);
    EXPECT_FALSE(counted[2].contains("unanalysed"));
    for (const int window : {1, 2}) {
      for (const char* field : {"events", "missing", "complete"}) {
        EXPECT_EQ(counted[window][field], analysed[window][field]);
      }
      for (WorkerId worker = 0; worker < 5; ++worker) {
        EXPECT_EQ(counted[window]["workers"][worker]["events"], analysed[window]["workers"][worker]["events"]);
      }
    }
  }
}

}  // namespace
}  // namespace holdup::analysis
