#include "api/pushed_stream.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/units.hpp"

namespace holdup::api {
namespace {

TEST(PushedStream, HoldsNoMoreThanItMayForASlowReader) {
  constexpr std::size_t kAheadBytes = 16 * kKiB, kPieces = 64;
  const auto write = [](const traces::ByteSink& sink) {
    for (std::size_t i = 0; i < kPieces; ++i) sink(std::string(kKiB, '.'));
  };
  const Response::Stream stream = pushed_stream(write, kAheadBytes);
  for (std::size_t read = 0; read < kPieces * kKiB;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    const std::size_t bytes = stream().value().size();
    EXPECT_LE(bytes, kAheadBytes / 2 + kKiB);
    read += bytes;
  }
  EXPECT_FALSE(stream());
}

}  // namespace
}  // namespace holdup::api
