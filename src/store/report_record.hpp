// How a report lies in a file, with little-endian integers:
//
//   size (8) | checksum (8) | a Published, as MessagePack
#pragma once

#include <optional>

#include "base/hash.hpp"
#include "base/pack.hpp"
#include "base/raw.hpp"
#include "base/units.hpp"

namespace holdup::store {

struct ReportRecord {
  struct Header {
    std::uint64_t size = 0, checksum = 0;
  };
  // The leading fields of a Published.
  struct Link {
    std::string job;
    WindowId window = 0, previous = 0;
    MSGPACK_DEFINE(job, window, previous)
  };

  Link link;
  std::string_view packed;
  std::uint64_t end = 0;  // in the file

  static void write(std::string_view packed, std::string& into) {
    into += raw_bytes(Header{packed.size(), hash(packed)});
    into += packed;
  }
  // Nothing if the file ends at that offset, or the record there is torn or damaged.
  static std::optional<ReportRecord> read(std::string_view file, std::uint64_t offset) {
    if (file.size() - offset < sizeof(Header)) return std::nullopt;
    const auto header = from_raw<Header>(file.substr(offset));
    const std::string_view packed = file.substr(offset + sizeof header, header.size);
    if (packed.size() != header.size || hash(packed) != header.checksum) return std::nullopt;
    return ReportRecord{unpack<Link>(packed), packed, offset + sizeof header + packed.size()};
  }
};

}  // namespace holdup::store
