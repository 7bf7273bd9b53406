#pragma once

#include <deque>
#include <map>

#include "base/units.hpp"
#include "ledger/ledger.hpp"

namespace holdup::ledger {

// Some of the keys there were at one revision.
struct Page {
  Revision revision = 0;
  std::vector<Write> writes;  // in key order
  bool more = false;
  MSGPACK_DEFINE(revision, writes, more)
};

using Contents = std::map<std::string, Write>;
// Applies the writes in order.
void overlay(Contents& contents, std::vector<Write> writes);

// The ledger's present contents and its latest changes, from which a member peer answers every follower.
class ChangeLog {
 public:
  struct Limits {
    std::size_t recent_bytes = 32 * kMiB;
    std::size_t reply_bytes = 2 * kMiB;  // a reply ends with the key or transaction that reaches this
  };

  explicit ChangeLog(Limits limits) : limits_(limits) {}

  Revision revision() const { return revision_; }
  const Contents& contents() const { return contents_; }
  // A snapshot, or what follows `revision()`.
  void apply(Update update);
  // The first transactions that follow `after`, which must not be past `revision()`. Nothing if they are forgotten.
  std::optional<Update> changes(Revision after) const;
  Page page(const std::string& first_key) const;

 private:
  Limits limits_;
  Revision revision_ = 0;
  Contents contents_;
  Revision forgotten_ = 0;  // `recent_` has all that follows it
  std::deque<Write> recent_;
  std::size_t recent_bytes_ = 0;
};

}  // namespace holdup::ledger
