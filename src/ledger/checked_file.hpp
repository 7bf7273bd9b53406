// A small file that holds one value, with a format version and a checksum.
#pragma once

#include <spdlog/spdlog.h>

#include <optional>

#include "base/hash.hpp"
#include "base/pack.hpp"
#include "ledger/system.hpp"

namespace holdup::ledger {

struct CheckedFile {
  int format = 0;
  std::string value;
  std::uint64_t checksum = 0;
  MSGPACK_DEFINE(format, value, checksum)
};

// Nothing if the file is missing or damaged. Throws Error if its format is later than `format`.
template <class T>
std::optional<T> read_checked(const std::filesystem::path& path, int format) {
  CheckedFile file;
  try {
    if (std::filesystem::exists(path)) file = unpack<CheckedFile>(read_file(path));
  } catch (const Error& error) {
    spdlog::warn("ledger: ignoring {}: {}", path.string(), error.what());
  }
  if (file.checksum != hash(file.value, file.format)) return std::nullopt;
  if (file.format > format) {
    throw Error(fmt::format("{} has format {}, from a newer holdup", path.string(), file.format));
  }
  return unpack<T>(file.value);
}

template <class T>
void write_checked(const std::filesystem::path& path, int format, const T& value) {
  CheckedFile file{format, pack(value)};
  file.checksum = hash(file.value, format);
  replace_file(path, pack(file));
}

}  // namespace holdup::ledger
