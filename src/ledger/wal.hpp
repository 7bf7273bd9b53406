// Reads where a stopped etcd member's Raft log ends, which etcd itself tells only once it runs, and then it votes.
//
// The write-ahead log is a series of files named SEQUENCE-INDEX.wal, each a series of frames and then zeros. A frame
// is a little-endian 64-bit word (56 bits of length, 3 of padding) and a protobuf record (type, checksum, data). The
// checksum is CRC-32C over the data of all records so far; each file begins with a record that carries it over. An
// entry replaces every entry from its index on. A snapshot from the leader replaces the whole log, but only once a
// later state record has committed it. A bad frame at the end of the last file that has a sector of zeros is a torn
// write, which etcd drops; any other bad frame keeps etcd from starting.
#pragma once

#include <filesystem>
#include <utility>

#include "ledger/roster.hpp"

namespace holdup::ledger {

struct LogEnd {
  bool usable = false;  // there is a log, and etcd can start on it
  LedgerId ledger = 0;
  std::uint64_t term = 0, index = 0;  // of the last entry that can be read
  std::uint64_t committed = 0;        // an index that is known to be committed
  bool unpromoted = false;            // a hint that its member may still be a learner, which is no help to a quorum
  bool unreadable = false;            // so it may go on past `index`
  bool few_voters = false;  // as of `committed` there are at most three, or it cannot tell, so two may be a quorum
  bool restored = false;    // it is a backup, or began from one, and no quorum has said so in the ledger yet

  std::pair<std::uint64_t, std::uint64_t> position() const { return {term, index}; }
  MSGPACK_DEFINE(usable, ledger, term, index, committed, unpromoted, unreadable, few_voters, restored)
};

// Blocks.
LogEnd read_log_end(const std::filesystem::path& etcd_directory);
// Notes in the log that all its entries are committed. etcd syncs that note late, yet `--force-new-cluster` drops every
// entry after it, even those that the database has applied. Blocks, and throws Error.
void commit_whole_log(const std::filesystem::path& etcd_directory);

}  // namespace holdup::ledger
