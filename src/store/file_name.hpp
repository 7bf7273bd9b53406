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

// The files of this kind, in order. Those of an earlier version, which this build reads too, are renamed first, so that
// an earlier release refuses them. Throws Error, and changes nothing, if one is of a later version.
std::vector<FileName> adopt_files(Disk& disk, const FileKind& kind);
// Leaves an empty file, by which an earlier release refuses the directory even if it has no other of that kind.
void mark_version(Disk& disk, const FileKind& kind);

}  // namespace holdup::store
