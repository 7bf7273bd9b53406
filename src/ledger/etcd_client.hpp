#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <span>

#include "ledger/etcd_version.hpp"
#include "ledger/grpc_channel.hpp"
#include "ledger/roster.hpp"

namespace holdup::ledger {

// The member's database holds something that was never written.
class Damaged : public Error {
 public:
  using Error::Error;
};

// The member has dropped the history that was asked for.
class Compacted : public Error {
 public:
  using Error::Error;
};

// See audit.hpp.
struct Witness {
  Revision revision = 0;
  std::uint64_t digest = 0;
  MSGPACK_DEFINE(revision, digest)
};

// Blocking calls to the etcd member on this machine. They throw Error, at the latest when the
// member has been silent for `timeout`. The ledger's keys, the roster and the audit's are kept apart by prefixes.
class EtcdClient {
 public:
  struct Head {
    Revision revision = 0;
    Roster roster;  // without members while they are still the founders
    std::uint64_t term = 0;
  };
  // When each key was last written, by its hash.
  struct Outline {
    Revision revision = 0;
    std::map<std::uint64_t, Revision> keys;
  };
  struct Member {
    MemberId id = 0;
    std::string url;
    bool learner = false;
  };
  struct Status {
    MemberId id = 0;
    bool leader = false, learner = false, alarmed = false;
    std::uint64_t file_bytes = 0, used_bytes = 0;
    EtcdVersion program;
  };

  EtcdClient(GrpcChannel& channel, std::chrono::nanoseconds timeout) : channel_(channel), timeout_(timeout) {}

  // Linearizable, so it also proves that this member is in a quorum and has caught up.
  Head head() const;
  // Nothing if a condition failed.
  std::optional<Revision> commit(const Transaction& transaction) const;
  // The same for each, at one revision, so none may write a key that another writes or tests.
  std::vector<std::optional<Revision>> commit_together(std::span<const Transaction> transactions) const;
  // Adds an entry to the log, and changes no key.
  void write_nothing() const;
  // False if the roster is no longer at the version that `roster` states.
  bool write_roster(const Roster& roster) const;
  // The same for the first roster of a restore, together with kRestoredKey.
  bool write_restore(const Roster& roster) const;
  // Passes on every key, and returns the revision that they are of. Linearizable. Throws Damaged, as `head` does.
  // A key that changes meanwhile may be passed on again, with no value if it was deleted.
  Revision scan(const std::function<void(Write)>& take) const;
  Update snapshot() const;
  // Delivers what follows `revision`, until `deliver` returns false or there is silence. Throws if that is compacted.
  void watch(Revision revision, const std::function<bool(Update)>& deliver) const;

  void write_witness(const wire::Address& member, const Witness& witness) const;
  std::optional<Witness> read_witness(const wire::Address& member) const;
  // As of that revision, or of now for 0.
  Outline outline(Revision revision) const;
  // Brings it to a later revision, by what each transaction says that it wrote. Throws Damaged if one is missing.
  void retrace(Outline& outline, Revision to) const;

  // The version that the members have agreed on, if they have yet.
  EtcdVersion ledger_version() const;
  std::vector<Member> members() const;
  MemberId add_learner(const std::string& url) const;
  void promote(MemberId id) const;
  void remove(MemberId id) const;
  void move_leader(const std::string& to_url) const;

  // The only call that a learner answers.
  Status status() const;
  void defragment() const;
  void clear_alarms() const;

 private:
  std::string call(const char* method, std::string_view request = {}) const;
  std::optional<Revision> transact(std::string_view request) const;
  // These pass on keys with their prefixes.
  Revision scan(Revision revision, bool keys_only, const std::function<void(Write)>& take) const;
  // What differs from the `known` revisions of keys.
  Revision scan_changes(std::map<std::string, Revision> known, const std::function<void(Write)>& take) const;
  void watch_all(Revision revision, const std::function<bool(Update)>& deliver) const;

  GrpcChannel& channel_;
  std::chrono::nanoseconds timeout_;
};

}  // namespace holdup::ledger
