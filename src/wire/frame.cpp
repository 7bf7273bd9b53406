#include "wire/frame.hpp"

#include <cstring>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "base/limits.hpp"
#include "base/raw.hpp"

namespace holdup::wire {
namespace {

using BlobSize = std::uint32_t;

std::uint32_t checksum(FrameHeader header, std::string_view sizes_and_head) {
  header.checksum = 0;
  return static_cast<std::uint32_t>(hash(sizes_and_head, hash(raw_bytes(header))));
}

std::string oversize(std::size_t blobs, std::size_t body_bytes) {
  const auto past = [](std::size_t count, const char* unit, std::size_t limit) {
    return "a frame of " + std::to_string(count) + unit + " is past the limit of " + std::to_string(limit);
  };
  if (body_bytes > kMaxFrameBytes) return past(body_bytes, " bytes", kMaxFrameBytes);
  if (blobs > kMaxFrameBlobs) return past(blobs, " blobs", kMaxFrameBlobs);
  return {};
}

}  // namespace

std::string oversize(const Frame& frame) {
  std::size_t bytes = frame.head.size();
  for (const Blob& blob : frame.blobs) bytes += sizeof(BlobSize) + blob.size();
  return oversize(frame.blobs.size(), bytes);
}

std::string encode_prefix(std::uint64_t id, const Frame& frame) {
  FrameHeader header{.type = frame.type,
                     .id = id,
                     .blob_count = static_cast<std::uint32_t>(frame.blobs.size()),
                     .head_bytes = static_cast<std::uint32_t>(frame.head.size())};
  std::string prefix;
  prefix.reserve(sizeof header + header.body_bytes());
  prefix.resize(sizeof header);
  for (const Blob& blob : frame.blobs) {
    const auto size = static_cast<BlobSize>(blob.size());
    prefix += raw_bytes(size);
    header.blob_bytes += size;
  }
  prefix += frame.head;
  header.checksum = checksum(header, std::string_view(prefix).substr(sizeof header));
  std::memcpy(prefix.data(), &header, sizeof header);
  return prefix;
}

FrameHeader decode_header(std::string_view bytes) {
  const auto header = from_raw<FrameHeader>(bytes);
  if (header.magic != kFrameMagic) throw Error("it does not speak holdup's wire protocol");
  if (header.version != kWireVersion) {
    throw Error("it speaks wire version " + std::to_string(header.version) + ", and this build speaks version " +
                std::to_string(kWireVersion));
  }
  if (const std::string why = oversize(header.blob_count, header.body_bytes()); !why.empty()) throw Error(why);
  return header;
}

Frame decode_body(const FrameHeader& header, const Blob& body) {
  const std::size_t sizes_bytes = sizeof(BlobSize) * header.blob_count;
  std::size_t offset = sizes_bytes + header.head_bytes;
  if (checksum(header, body.view().substr(0, offset)) != header.checksum) throw Error("a frame's checksum is wrong");

  Frame frame{header.type, std::string(body.view().substr(sizes_bytes, header.head_bytes)), {}};
  frame.blobs.reserve(header.blob_count);
  for (std::size_t at = 0; at < sizes_bytes && offset <= body.size(); at += sizeof(BlobSize)) {
    const auto size = from_raw<BlobSize>(body.view().substr(at));
    frame.blobs.push_back(body.part(offset, size));
    offset += size;
  }
  if (offset != body.size()) throw Error("a frame's blobs do not add up to its size");
  return frame;
}

}  // namespace holdup::wire
