#include <zstd.h>

#include "store/report_store.hpp"

namespace holdup::store {
namespace {

constexpr int kCompressionLevel = 3;
constexpr std::size_t kMaxReportBytes = 256 * kMiB;

std::size_t checked(std::size_t result) {
  if (ZSTD_isError(result) != 0) throw Error(std::string("a report is damaged: ") + ZSTD_getErrorName(result));
  return result;
}

}  // namespace

std::string Published::compress(std::string_view report) {
  std::string bytes(ZSTD_compressBound(report.size()), '\0');
  bytes.resize(checked(ZSTD_compress(bytes.data(), bytes.size(), report.data(), report.size(), kCompressionLevel)));
  bytes.shrink_to_fit();
  return bytes;
}

std::size_t Published::report_bytes() const {
  const auto size = ZSTD_getFrameContentSize(compressed_report.data(), compressed_report.size());
  if (size > kMaxReportBytes) throw Error("a report is damaged: its size is unknown or absurd");
  return size;
}

std::string Published::report() const {
  const std::size_t size = report_bytes();
  std::string text(size, '\0');
  text.resize(checked(ZSTD_decompress(text.data(), size, compressed_report.data(), compressed_report.size())));
  return text;
}

}  // namespace holdup::store
