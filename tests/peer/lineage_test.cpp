#include "peer/lineage.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/parts/disk.hpp"

namespace holdup::peer {
namespace {

store::Published report(WindowId window, WindowId previous, const std::string& after, const std::string& digest) {
  const std::string text = fmt::format(R"({{"state":{{"digest":"x"}},"previous":"{}","digest":"{}"}})", after, digest);
  return {"j", window, previous, store::Published::compress(text)};
}

class LineageTest : public testing::Test {
 protected:
  LineageTest() { store_.append(std::vector{report(10, 0, "", "a"), report(11, 10, "a", "b")}); }

  std::optional<WindowId> contradicted(const std::vector<store::Published>& reports, WindowId expired = 0) {
    const auto held = lineage_.contradicted(reports, expired);
    return held ? std::optional(held->window) : std::nullopt;
  }

 private:
  sim::Random random_{1};
  sim::Disk disk_{random_};
  store::ReportStore store_{disk_, {}};
  Lineage lineage_{store_};
};

TEST_F(LineageTest, TakesItsOwnHistory) {
  EXPECT_EQ(contradicted({report(11, 10, "a", "b"), report(12, 11, "b", "c"), report(15, 12, "c", "d")}), std::nullopt);
  EXPECT_EQ(contradicted({report(12, 11, "b", "c")}), std::nullopt) << "those were never saved";
  EXPECT_EQ(contradicted({report(20, 19, "y", "z")}), std::nullopt) << "those between have aged out";
  EXPECT_EQ(contradicted({report(20, 0, "", "z")}, 11), std::nullopt) << "the job was forgotten";
  EXPECT_EQ(contradicted({report(20, 10, "a", "z")}, 11), std::nullopt) << "and revived while this peer was away";
}

TEST_F(LineageTest, NamesTheReportThatAnotherHistoryLacks) {
  EXPECT_EQ(contradicted({report(11, 10, "a", "other")}), 11);
  EXPECT_EQ(contradicted({report(12, 11, "other", "c")}), 11);
  EXPECT_EQ(contradicted({report(12, 10, "a", "c")}), 11);
  EXPECT_EQ(contradicted({report(12, 0, "", "c")}, 10), 11);
}

}  // namespace
}  // namespace holdup::peer
