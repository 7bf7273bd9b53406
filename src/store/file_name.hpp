// The stores' files are named KIND-vVERSION-GROUP-NUMBER. The version is in the name, where damage to the contents
// cannot pass for a newer format.
#pragma once

#include <compare>

#include "store/disk.hpp"

namespace holdup::store {

struct FileKind {
  std::string_view name;
  unsigned version = 0;
};

struct FileName {
  std::string group;  // letters and digits
  std::uint64_t number = 0;

  std::string text(const FileKind& kind) const;
  auto operator<=>(const FileName&) const = default;
};

// The files of this kind, in order. Throws Error if one is of another version.
std::vector<FileName> list_files(const Disk& disk, const FileKind& kind);

}  // namespace holdup::store
