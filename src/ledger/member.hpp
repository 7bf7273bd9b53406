#pragma once

#include "ledger/child_process.hpp"
#include "ledger/etcd_version.hpp"
#include "ledger/member_secrets.hpp"
#include "ledger/service.hpp"
#include "ledger/system.hpp"
#include "ledger/wal.hpp"

namespace holdup::ledger {

inline constexpr std::size_t kQuotaBytes = kGiB;

// The URL at which other members reach a peer's member, and back.
std::string member_url(const wire::Address& peer);
wire::Address peer_at(const std::string& member_url);

// An operator's word that a stopped member's directory is a backup. Throws Error.
void mark_restored(const std::filesystem::path& directory);

// One peer's etcd directory, and how to run etcd in it. It decides nothing. Its calls block and throw Error; those that
// change the directory must not overlap, nor be made while etcd runs (but for `save`, `count_log` and `end_restore`).
class Member {
 public:
  // Makes the directory, private to this user.
  explicit Member(ServiceOptions options);

  // Where clients connect: short, however long the directory's path.
  std::string socket() const;
  std::filesystem::path log_path() const { return options_.directory / "etcd.log"; }
  // As last saved, or else the founders.
  Roster saved_roster() const;
  void save(const Roster& roster) const;

  // Throws if etcd is not installed or its port is taken. Returns the IP address to listen on.
  std::string check_runnable() const;
  // The installed etcd's version. Throws if it cannot run a member of a ledger at that one.
  EtcdVersion check_program(const EtcdVersion& ledger = {}) const;
  // A learner's log is reported as missing, because no quorum has relied on it and it cannot form one.
  LogEnd log_end() const;
  // Its database holds wrong values. The log is reported as damaged until `wipe`.
  void mark_damaged() const;
  // Its log is reported as `restored` from the first of these calls to the second.
  void mark_restored() const;
  void end_restore() const;
  bool is_marked_restored() const;
  bool has_snapshot() const;
  // When etcd last wrote to any of its files, such as a snapshot that is arriving.
  std::filesystem::file_time_type last_written() const;
  // Empties the directory, and marks what it will hold as a learner's log until `count_log`.
  void wipe() const;
  // A learner's log counts from before it asks to be promoted, and is `unpromoted` until it knows that it has been.
  void count_log(bool promoted) const;

  // Null without credentials.
  std::shared_ptr<MemberSecrets> secrets() const { return secrets_; }
  // Runs etcd on the log that is there. With none, it founds a ledger given a `founding` number, or else joins one.
  // `alone`, it keeps all of the log and drops every other member.
  std::unique_ptr<ChildProcess> launch(const std::vector<wire::Address>& members, std::optional<std::uint64_t> founding,
                                       bool alone = false) const;

 private:
  ServiceOptions options_;
  Descriptor directory_;
  std::shared_ptr<MemberSecrets> secrets_;
};

}  // namespace holdup::ledger
