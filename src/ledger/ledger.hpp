// The ledger: a small, linearizable key-value store that all peers share. Tests substitute a simulated one.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/pack.hpp"
#include "wire/task.hpp"

namespace holdup::ledger {

// Rises with each transaction that changes something. Transactions that have no key in common may share one.
using Revision = std::int64_t;

// A ledger that goes on from backups, or without logs that were given up, may have lost its last writes. It then writes
// this key before any other, once, with a value that no other restore has. Its users delete it.
inline constexpr const char* kRestoredKey = "restored";

struct Write {
  std::string key;
  std::optional<std::string> value;  // nothing deletes the key
  Revision revision = 0;             // in an Update: when it was written
  MSGPACK_DEFINE(key, value, revision)
};

struct Transaction {
  struct Condition {
    std::string key;
    Revision revision = 0;  // when the key was last written; 0 if it must not exist
    MSGPACK_DEFINE(key, revision)
  };
  std::vector<Condition> conditions;
  std::vector<Write> writes;  // at most 100, each key once, and 1 MiB in all
  MSGPACK_DEFINE(conditions, writes)
};

// Takes a copy of the ledger from one revision to a later one, whole transactions at a time.
struct Update {
  bool snapshot = false;  // `writes` are all the keys there are
  Revision revision = 0;
  std::vector<Write> writes;  // in order
  MSGPACK_DEFINE(snapshot, revision, writes)
};

// Belongs to one Loop's thread. Every call ends within about a second, and calls may overlap.
class Ledger {
 public:
  virtual ~Ledger() = default;

  // The revision at which the transaction was applied. Nothing if a condition failed, or if the outcome is unknown:
  // it may then still be applied later.
  virtual wire::Task<std::optional<Revision>> commit(Transaction transaction) = 0;
  // All that happened after `revision`, as soon as there is any; an empty update if a short wait brings none; and
  // nothing if the ledger cannot be reached. For revision 0, or one too old, a linearizable snapshot. A revision lower
  // than the one asked about means that the ledger has lost writes, never that a member is lagging.
  virtual wire::Task<std::optional<Update>> follow(Revision revision) = 0;
  // The number of the ledger that this peer's directory belongs to; 0 while it belongs to none.
  virtual std::uint64_t home() const { return 0; }
};

}  // namespace holdup::ledger
