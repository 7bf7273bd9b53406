#include "store/outline.hpp"

#include <gmock/gmock.h>
#include <zstd.h>

#include "base/outline.hpp"

namespace holdup::store {
namespace {

constexpr std::string_view kFront =
    R"({"job":"\\\",\"workers\":[{","verdict":{"kind":"none","workers":[1,2]},"workers":)";

std::string report_with_rows(int rows, std::string_view front = kFront) {
  std::string report = std::string(front) + '[';
  for (int row = 0; row < rows; ++row)
    report += std::string(row > 0 ? "," : "") + R"({"worker":)" + std::to_string(row) + R"(,"name":"}]{","on":[{}]})";
  return report + R"(],"state":{"a":1,"workers":[{}]}})";
}

TEST(Outline, IsTheFrontAndTheNumberOfRows) {
  for (const int rows : {0, 1, 300, 6000}) {
    const std::string report = report_with_rows(rows), outline = std::string(kFront) + std::to_string(rows) + '}';
    const Published published{.compressed_report = Published::compress(report)};
    EXPECT_EQ(outline_of(report), outline);
    EXPECT_EQ(read_outline(published), outline);
    EXPECT_TRUE(published.report() == report);
  }
  EXPECT_EQ(outline_of(R"({"a":1})"), R"({"a":1})");
}

TEST(Outline, MayBeLongerThanABlock) {
  const std::string front = R"({"text":")" + std::string(300'000, 'x') + R"(","workers":)";
  EXPECT_TRUE(read_outline({.compressed_report = Published::compress(report_with_rows(3, front))}) == front + "3}");
}

TEST(Outline, IsFoundInAReportThatAnEarlierReleaseStored) {
  const std::string report = report_with_rows(6000);
  std::string bytes(report.size(), '\0');
  bytes.resize(ZSTD_compress(bytes.data(), bytes.size(), report.data(), report.size(), 3));
  EXPECT_EQ(read_outline({.compressed_report = bytes}), std::string(kFront) + "6000}");
}

}  // namespace
}  // namespace holdup::store
