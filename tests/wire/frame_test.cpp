#include "wire/frame.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "wire/address.hpp"

namespace holdup::wire {
namespace {

const Frame kSample{70, "head", {Blob("one"), Blob(""), Blob("three")}};

Frame decode(const std::string& bytes) {
  const FrameHeader header = decode_header(bytes);
  if (header.body_bytes() != bytes.size() - sizeof header) throw Error("the reader would wait for more, or stop short");
  return decode_body(header, Blob(bytes.substr(sizeof header)));
}

TEST(Frame, VersionOneHasTheseBytes) {
  using namespace std::string_literals;
  const std::string bytes =
      "\xB7HUP\1\0\x46\0"
      "\7\0\0\0\0\0\0\0"
      "\3\0\0\0\4\0\0\0\x08\0\0\0"
      "\xD8\x47\x20\xB7"
      "\3\0\0\0\0\0\0\0\5\0\0\0"
      "head"s;
  EXPECT_EQ(encode_prefix(7, kSample), bytes);
  const Frame frame = decode(bytes + "onethree");
  EXPECT_EQ(frame.head, "head");
  EXPECT_TRUE(std::ranges::equal(frame.blobs, kSample.blobs, {}, &Blob::view, &Blob::view));
}

TEST(Frame, AnyFlippedBitBeforeTheBlobsIsNoticed) {
  const std::string prefix = encode_prefix(7, kSample);
  for (std::size_t bit = 0; bit < 8 * prefix.size(); ++bit) {
    std::string damaged = prefix + "onethree";
    damaged[bit / 8] ^= static_cast<char>(1U << bit % 8);
    EXPECT_THROW(decode(damaged), Error) << bit;
  }
}

TEST(Frame, SizesThatDoNotAddUpAreRefusedEvenWithASoundChecksum) {
  const std::string bytes = encode_prefix(7, kSample) + "onethree";
  for (const std::string& body : {bytes.substr(sizeof(FrameHeader)) + "x", bytes.substr(sizeof(FrameHeader), 17)}) {
    EXPECT_THROW(decode_body(decode_header(bytes), Blob(body)), Error);
  }
}

TEST(Address, NamesAHostAndFourPorts) {
  EXPECT_EQ(endpoint("db-1.example:7420", Port::ledger_peers).port, 7422);
  EXPECT_EQ(endpoint("[::1]:7420").host, "::1");
  for (const char* bad :
       {"", "host", "host:", ":7420", "host:0", "host:65533", "host:12x", "::1:7420", "http://host:1", "a b:1"}) {
    EXPECT_THROW(endpoint(bad), Error) << bad;
  }
  EXPECT_THAT(cluster_addresses(" a:1, b:2,"), testing::ElementsAre("a:1", "b:2"));
}

TEST(Address, KnowsLoopback) {
  for (const char* host : {"127.0.0.1", "127.9.9.9", "::1", "localhost"}) EXPECT_TRUE(is_loopback(host)) << host;
  for (const char* host : {"0.0.0.0", "::", "127.example.com", "localhost.example.com"})
    EXPECT_FALSE(is_loopback(host)) << host;
}

}  // namespace
}  // namespace holdup::wire
