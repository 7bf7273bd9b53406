// Reads how many voters a stopped etcd member will count on when it starts. They are those of its latest snapshot, a
// file named TERM-INDEX.snap, as changed by the committed entries after that.
#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace holdup::ledger {

inline constexpr std::uint64_t kFoundingTerm = 1;  // of the entries that name the founders, before any election

struct ConfChange {
  std::uint64_t term = 0;
  std::string message;  // Raft's, of that name
};
using ConfChanges = std::map<std::uint64_t, ConfChange>;  // by index

// Blocks. Returns 0 if it cannot tell.
std::size_t count_voters(const std::filesystem::path& etcd_directory, const ConfChanges& changes,
                         std::uint64_t committed);

}  // namespace holdup::ledger
