// A keeper's side of bodies.hpp: it syncs the reports that are proposed to it, and gives them to whoever asks.
//
// Invariant: a proposal that was acknowledged stays on this disk until it can no longer be committed, or until the
// ledger could have dropped the report itself, because enough of the job's keepers have it in their own stores.
// If this peer was given up meanwhile, the others may have gone on without the report, so it stays until it is filed
// here.
#pragma once

#include <unordered_map>

#include "cluster/context.hpp"
#include "store/proposal_log.hpp"

namespace holdup::cluster {

// Has the peer sync reports that are about to be committed by their digests.
struct Propose : PeerRequest<90> {
  struct Item {
    std::string job;
    WindowId window = 0;
    std::uint64_t digest = 0;
    MSGPACK_DEFINE(job, window, digest)
  };
  std::uint64_t home = 0;  // the caller's, as in Ping::Reply
  std::vector<Item> items;
  std::vector<Blob> blobs;  // a packed store::Published for each
  MSGPACK_DEFINE(home, items)

  struct Reply {
    bool synced = false;
    MSGPACK_DEFINE(synced)
  };
};

// Returns the report with that digest, if the peer has it. One that cannot tell fails.
struct Reclaim : PeerRequest<91> {
  std::uint64_t home = 0;
  Propose::Item item;
  MSGPACK_DEFINE(home, item)

  struct Reply {
    ledger::Revision archived = 0;  // these two as in Recall::Reply
    bool emptied = false;
    std::vector<Blob> blobs;
    MSGPACK_DEFINE(archived, emptied)
  };
};

class Proposals {
 public:
  Proposals(Context& context, store::ReportStore& store);

  // Null unless it is in memory, and synced. It does not survive a co_await.
  const Blob* find(std::uint64_t digest) const;
  // Looks in the store too. Throws Error if it cannot tell.
  wire::Task<std::optional<Blob>> read(Propose::Item item);
  // The job's that are in memory, by window.
  std::vector<store::Proposal> of(const std::string& job) const;
  // The store has this one, so it need not be in memory too.
  void release(std::uint64_t digest);
  // Waits for the syncs of all that has been proposed so far.
  wire::Task<> settle();

 private:
  using FileNumber = store::ProposalLog::FileNumber;
  struct Entry : store::Proposal {
    FileNumber file = 0;  // once it is synced
  };

  wire::Task<Propose::Reply> take(Propose request);
  wire::Task<Reclaim::Reply> give(Reclaim request);
  // Once the peer is current, all that it had to keep of an earlier boot is in its store.
  void note_if_current();
  Entry& add(const store::Proposal& proposal);
  wire::Task<bool> await_sync();
  // The only user of the log, so no file is deleted while it is written to.
  wire::Task<> keep_log();
  wire::Task<> write_queue();
  wire::Task<> sweep();

  Context& context_;
  store::ReportStore& store_;
  const std::shared_ptr<store::ProposalLog> log_;
  std::unordered_map<std::uint64_t, Entry> entries_;  // by digest
  std::size_t bytes_ = 0;                             // of those in memory
  std::set<FileNumber> files_, unread_;
  std::vector<store::Proposal> queue_;
  std::vector<wire::Promise<bool>> waiters_;  // for that
  bool emptied_ = store_.jobs().empty();
  bool writing_ = false;
  wire::Promise<bool> woken_;
  wire::Scope scope_;
};

}  // namespace holdup::cluster
