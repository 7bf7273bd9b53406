// All that the library knows about this process, from MPI_Init to MPI_Finalize.
#pragma once

#include <atomic>
#include <mutex>
#include <span>
#include <unordered_set>

#include "open_mpi.hpp"
#include "watch.hpp"

namespace holdup::mpi {

// A larger message may stay with its sender until the receiver calls MPI.
inline constexpr MPI_Count kAlwaysEagerBytes = 4000;

struct Request {
  enum class Kind : std::uint8_t { send, receive, collective };
  Cause cause() const;

  Kind kind = Kind::send;
  std::shared_ptr<Communicator> communicator;
  int peer = 0, tag = 0;     // as the program gave them
  std::uint64_t round = 0;   // of a collective
  std::uint64_t serial = 0;  // how many were kept before it
  bool persistent = false, active = false;
  bool lacked = false;  // by the last MPI_Testall
  bool large = false;   // its buffer takes more than kAlwaysEagerBytes
  // Of the receive of an MPI_Isendrecv: whether its send may hold the request up, and to whom that is.
  std::optional<int> large_send_to;
  // Of an active receive:
  std::shared_ptr<Posting> posting;
  bool posted_first = false;  // its message is known not to have been there
  Nanos worked_before = 0;
};

// A request that a call has completed. Its `request` is null if the library does not know it.
struct Completed {
  Request* request = nullptr;
  MPI_Request handle = MPI_REQUEST_NULL;
  const MPI_Status* status = nullptr;  // null if it could not be had
};

// Reached only through `record`.
class Rank {
 public:
  Rank(holdup_job* job, holdup_worker* worker);

  // Null for one that was not made through this library.
  const std::shared_ptr<Communicator>& communicator(MPI_Comm handle) const;
  // With null, forgets the handle.
  void name(MPI_Comm handle, std::shared_ptr<Communicator> communicator);
  // With no communicator, if there is nothing to record or MPI will refuse the call.
  Request describe(Request::Kind kind, MPI_Comm handle, int peer, int tag) const;

  // MPI may give a completed request's handle to another thread at once, so look it up before the call.
  std::shared_ptr<Request> find(MPI_Request handle) const;
  // Afterwards, given what `kept` was before. It is null if the handle has been given to another.
  std::shared_ptr<Request> find_older(MPI_Request handle, std::uint64_t kept) const;
  std::uint64_t kept() const { return kept_; }
  Request& keep(MPI_Request handle, Request request);
  void start(Nanos time, Request& request, MPI_Request handle);
  // Takes the messages, ends the wait and begins a run. If the rank waited, the first request is what it waited for.
  // Without `begins_run`, a rank that did not wait goes on with its run.
  void complete(Nanos time, Site site, std::span<const Completed> requests, bool begins_run = true);
  void forget(MPI_Request handle, Request& request);

  // A large immediate receive has been posted. Looking for its message would make progress that the program did not
  // ask for, which changes what errors Open MPI reports. So that waits for `note_progress`.
  void expect(MPI_Request handle);
  // For each turn of Open MPI's progress loop. Only by the second has every transport fetched what it had.
  void note_progress();

  Activity activity;
  Watch watch;

 private:
  void end_wait(Nanos time, Site site, const Completed& waker);

  int largest_tag_ = 0;
  std::uint64_t kept_ = 0;
  std::unordered_map<MPI_Comm, std::shared_ptr<Communicator>> communicators_;
  std::unordered_map<MPI_Request, std::shared_ptr<Request>> requests_;
  std::unordered_set<MPI_Request> expected_, fetched_;
};

struct Recording {
  std::atomic<Rank*> rank = nullptr;
  holdup_job* job = nullptr;
  holdup_worker* worker = nullptr;
  bool yields = false;  // a look that finds nothing gives up the core
  std::mutex mutex;     // unless the program keeps its calls apart
};
inline Recording recording;

// Calls `action(rank)`, which must not block, and returns true; or false if nothing is being recorded. If memory runs
// out the recording ends, and reports list the rank as missing.
template <class Action>
bool record(Action&& action) noexcept {
  std::unique_lock lock(recording.mutex, std::defer_lock);
  if (is_concurrent()) lock.lock();
  Rank* rank = recording.rank.load(std::memory_order_relaxed);
  if (rank == nullptr) return false;
  try {
    rank->activity.take_back_worker();
    if (lock) rank->activity.note_call();
    action(*rank);
    rank->activity.lend_worker();
    return true;
  } catch (const std::exception&) {
    recording.rank = nullptr;
    holdup_abandon(recording.worker);
    return false;
  }
}

// Makes a call of the program's. If an error handler throws, `failed(rank)` is recorded and the rank runs on.
template <class Call, class Failed>
int attempt(Site site, Call call, Failed failed) {
  try {
    return call();
  } catch (...) {
    record([&](Rank& rank) {
      rank.watch.end();
      failed(rank);
      rank.activity.run(rank.activity.now(), site);
    });
    throw;
  }
}

template <class Call>
int attempt(Site site, Call call) {
  return attempt(site, call, [](Rank&) {});
}

inline Nanos now() { return holdup_now(recording.job); }

}  // namespace holdup::mpi
