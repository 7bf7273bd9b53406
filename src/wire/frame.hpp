// The bytes of a Frame on a connection.
//
//   header (32 bytes) | the size of each blob (4 bytes each) | head | blobs
//
// Integers are little-endian. The checksum covers all but the blobs: those are segments, which carry their own and are
// verified once, by whoever uses them. The magic and the version keep their places in every version, so that any two
// can tell each other why they will not talk. The magic is no HTTP method and no TLS record, so a browser, or a client
// with the wrong idea about TLS, is dropped before anything is interpreted.
//
// The side that connected sends requests, and the other answers each with a frame of the same id, in any order. The
// first request, id 0, is the greeting: its head is the caller's token, and its blobs are the address that it dialled
// and its protocol, and a source's Introduction. The answer's head is the peer's own address, and its blob the same
// protocol. Nothing else is sent until the greeting is answered.
#pragma once

#include <array>
#include <bit>

#include "wire/network.hpp"

namespace holdup::wire {

inline constexpr std::uint16_t kWireVersion = 1;
// The messages that peers send to each other. Two peers talk only if they have the same.
inline constexpr std::string_view kProtocol = "6";
// The messages of source_protocol.hpp. Every later peer must accept this, so that no upgrade restarts a job.
inline constexpr std::string_view kJobsProtocol = "jobs-1";
inline constexpr std::array<char, 4> kFrameMagic{'\xB7', 'H', 'U', 'P'};
inline constexpr std::uint64_t kGreetingId = 0;
inline constexpr std::uint8_t kGreetingType = 255;
inline constexpr std::size_t kMaxFrameBlobs = 1U << 18U;

struct FrameHeader {
  std::array<char, 4> magic = kFrameMagic;
  std::uint16_t version = kWireVersion;
  std::uint8_t type = 0;
  std::uint8_t reserved = 0;
  std::uint64_t id = 0;
  std::uint32_t blob_count = 0;
  std::uint32_t head_bytes = 0;
  std::uint32_t blob_bytes = 0;
  std::uint32_t checksum = 0;

  // All that follows the header.
  std::size_t body_bytes() const { return sizeof(std::uint32_t) * blob_count + head_bytes + blob_bytes; }
};
static_assert(sizeof(FrameHeader) == 32 && std::endian::native == std::endian::little);

inline Frame failure(std::string reason) { return {kFailureType, std::move(reason), {}}; }

// Why the frame is past the limits. Empty if it is not.
std::string oversize(const Frame& frame);
// All that goes before the blobs of a frame that is within the limits.
std::string encode_prefix(std::uint64_t id, const Frame& frame);

// From the first sizeof(FrameHeader) of `bytes`. Throws Error on another protocol or version, or a size past the
// limits.
FrameHeader decode_header(std::string_view bytes);
// The frame's blobs are parts of `body`. Throws Error if it is damaged.
Frame decode_body(const FrameHeader& header, const Blob& body);

}  // namespace holdup::wire
