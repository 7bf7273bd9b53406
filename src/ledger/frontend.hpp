#pragma once

#include "ledger/commit_queue.hpp"
#include "ledger/etcd_threads.hpp"
#include "ledger/pace.hpp"
#include "ledger/protocol.hpp"

namespace holdup::ledger {

inline constexpr Nanos kInspectTimeout = 5 * kSecond;

// Serves the ledger from this peer's member, to this peer and to others. It keeps the member's only watch, and reads
// linearizably a few times a second to know whether the member is in a quorum and the watch is keeping up. Belongs to
// the loop's thread.
class Frontend {
 public:
  Frontend(wire::Address self, wire::Loop& loop, EtcdThreads& etcd);
  ~Frontend();

  // The member has begun to run as a voter, or has stopped. Given the roster of a restore, it first writes that,
  // unless another member has.
  void attach(std::optional<Roster> restored = std::nullopt);
  void detach();
  // Whether it serves, and owes the ledger no word of a restore.
  bool is_past_restore() const { return has_voters_ && !unwritten_restore_; }

  // Whether a quorum has confirmed the member within that time.
  bool confirmed_within(Nanos time) const;
  bool in_quorum() const;
  // Whether it has read the member's contents. It can tell only of the changes since then.
  bool has_loaded() const { return history_.revision() != 0; }
  // Whether it has found that this run of the member holds what was never written.
  bool damaged() const { return damaged_; }
  Nanos promptly_confirmed_at() const { return promptly_confirmed_at_; }
  const Pace& pace() const { return pace_; }

  wire::Task<Commit::Reply> serve(Commit request);
  wire::Task<ReadChanges::Reply> serve(ReadChanges request);
  wire::Task<ReadPage::Reply> serve(ReadPage request);
  wire::Task<Inspect::Reply> serve(Inspect request);

 private:
  struct Attachment;

  wire::Task<> keep_confirming();
  wire::Task<bool> count_voters();
  wire::Task<> keep_watching();
  wire::Task<> watch();
  wire::Task<> keep_witnessing();
  wire::Task<CommitQueue::Outcomes> commit(std::vector<Transaction> transactions);
  wire::Task<Revision> read_revision();
  // Whether the history reaches `revision` within a short wait.
  wire::Task<bool> reach(Revision revision);
  void abandon_commits();
  void wake_readers();
  void require_current() const;

  const wire::Address self_;
  wire::Loop& loop_;
  Nanos promptly_confirmed_at_ = 0;
  EtcdThreads& etcd_;
  ChangeLog history_{{}};
  EtcdClient::Head head_;
  std::optional<Nanos> confirmed_at_, current_at_;  // the second only if the history then reached the head
  bool damaged_ = false;
  std::optional<Roster> unwritten_restore_;
  bool has_voters_ = false;  // enough of them that a write is on a majority of the roster's disks
  Pace pace_;
  std::string last_refusal_;
  std::vector<wire::Promise<bool>> readers_;
  std::map<std::uint64_t, wire::Promise<bool>> commits_;  // in progress
  std::uint64_t next_commit_ = 0;
  CommitQueue queue_{loop_, std::bind_front(&Frontend::commit, this)};
  std::shared_ptr<Attachment> attachment_;
  std::weak_ptr<bool> inspection_;  // lives while one is under way
  std::optional<wire::Scope> scope_;
};

}  // namespace holdup::ledger
