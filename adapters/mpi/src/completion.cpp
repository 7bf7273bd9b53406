// The wait and test families. The program's own call is the only one made; the library looks on.
#include <algorithm>
#include <memory_resource>

#include "rank.hpp"

using namespace holdup::mpi;

namespace {

// A loop that tests so many requests, or takes them as they come, would look each up at every turn. They are looked up
// as they complete instead, and a call that needs any one of them waits for anything.
constexpr int kMostLookedUp = 64;
enum class Calls : std::uint8_t { often, once };

// The requests of one call. Unless it is `watched`, the call must go straight to MPI.
class Completion {
 public:
  // `wanted` has room for `statuses`, or is null.
  Completion(Site site, int count, const MPI_Request* handles, MPI_Status* wanted, int statuses,
             Calls calls = Calls::often)
      : site_(site), handles_(handles), statuses_(wanted) {
    if (handles == nullptr || count <= 0) return;
    watched = record([&](Rank& rank) {
      if (calls == Calls::often && count > kMostLookedUp) {
        deferred_.assign(handles, handles + count);
        kept_before_ = rank.kept();
        sought_ = Sought::any_request();
      } else {
        entries_.reserve(count);
        for (MPI_Request handle : std::span(handles, count)) {
          entries_.push_back({handle, handle == MPI_REQUEST_NULL ? nullptr : rank.find(handle)});
          sought_.add(Sought::request(handle));
        }
      }
      if (wanted != nullptr) return;
      statuses_ = std::pmr::polymorphic_allocator<MPI_Status>(&memory_).allocate(statuses);
      has_own_statuses_ = true;
      if (deferred_.empty()) std::fill_n(statuses_, statuses, MPI_Status{});
    });
  }

  MPI_Status* statuses() const { return statuses_; }

  // For a call that needs any one of them.
  template <class Call>
  int wait_for_one(Call call) {
    return wait(call, [&](Watch& watch) { watch.await({shared_cause()}); });
  }

  template <class Call>
  int wait_for_all(Call call) {
    if (has_own_statuses_) leave_failures_alone();
    return wait(call, [&](Watch& watch) {
      // A request that the library does not know may be of a kind that is freed while it looks.
      for (const bool known : {true, false}) {
        for (int i = 0; i < std::ssize(entries_); ++i) {
          const Entry& entry = entries_[i];
          if (entry.handle == MPI_REQUEST_NULL || (entry.request != nullptr) != known) continue;
          watch.await({entry.cause(), known ? entry.handle : MPI_REQUEST_NULL, i});
        }
      }
    });
  }

  // What a wait for any one of them waits for.
  Cause shared_cause() const {
    std::optional<Cause> shared;
    for (const Entry& entry : entries_) {
      if (entry.handle == MPI_REQUEST_NULL) continue;
      shared = shared ? either(*shared, entry.cause()) : entry.cause();
      if (shared == Cause{}) break;
    }
    return shared.value_or(Cause{});
  }

  // Notes which request a poll still lacks, so that the one which came last is known in the end.
  Cause first_incomplete() {
    if (!deferred_.empty()) return first_incomplete_of_many();
    const auto found = std::ranges::find_if(entries_, [](const Entry& entry) {
      return entry.request && entry.request->active && !is_complete(entry.handle);
    });
    const auto lacked = found != entries_.end() ? found : std::ranges::find_if(entries_, &Entry::was_lacked);
    if (lacked == entries_.end()) return {};
    for (const Entry& entry : entries_) {
      if (entry.request) entry.request->lacked = &entry == &*lacked;
    }
    return lacked->cause();
  }

  void poll_failed(const Cause& cause) {
    record([&](Rank& rank) {
      rank.note_progress();
      rank.activity.poll_failed(entered_, site_, cause, sought_);
    });
  }

  // The requests at `indices` are complete, and their statuses are in the same order.
  void some_done(int code, const int* count, const int* indices) {
    finish([&](const Rank& rank, auto& done) {
      int first = 0;
      for (int i = 0; !is_refusal(code) && i < *count; ++i) {
        if (indices[i] < 0) continue;
        if (done.empty()) first = indices[i];
        if (indices[i] < std::ssize(deferred_)) {
          MPI_Request handle = deferred_[indices[i]];
          entries_.push_back({handle, rank.find_older(handle, kept_before_)});
          done.push_back(completed(static_cast<int>(entries_.size()) - 1, i));
        } else if (indices[i] < std::ssize(entries_)) {
          done.push_back(completed(indices[i], i));
        }
      }
      return first;
    });
  }

  void all_done(int code) {
    finish([&](const Rank& rank, auto& done) {
      for (MPI_Request handle : deferred_) entries_.push_back({handle, rank.find_older(handle, kept_before_)});
      for (int i = 0; i < std::ssize(entries_); ++i) {
        if (code != MPI_SUCCESS && (code != MPI_ERR_IN_STATUS || is_pending(i))) continue;
        done.push_back(completed(i, i));
        if (last_ < 0 ? entries_[i].was_lacked() : i == last_) std::swap(done.front(), done.back());
      }
      return 0;
    });
  }

  bool watched = false;

 private:
  struct Entry {
    Cause cause() const { return request && request->active ? request->cause() : Cause{}; }
    bool was_lacked() const { return request && request->lacked; }

    MPI_Request handle;
    std::shared_ptr<Request> request;
    std::optional<MPI_Status> status;  // if it was complete before the call
  };

  // An earlier request that was lacked keeps its mark, and the last with one counts.
  Cause first_incomplete_of_many() {
    const auto is_lacked = [](MPI_Request handle) { return handle != nullptr && !is_complete(handle); };
    const auto lacked = std::ranges::find_if(deferred_, is_lacked);
    if (lacked == deferred_.end()) return {};
    Cause cause;
    record([&](const Rank& rank) {
      const Entry entry{*lacked, rank.find(*lacked)};
      if (entry.request) entry.request->lacked = true;
      cause = entry.cause();
    });
    return cause;
  }

  template <class Call, class Await>
  int wait(Call call, Await await) {
    is_wait_ = true;
    record([&](Rank& rank) {
      rank.watch.begin(entered_, site_, sought_);
      await(rank.watch);
    });
    const int code = attempt(site_, call);
    record([&](Rank& rank) { last_ = rank.watch.end(); });
    return code;
  }

  // Whether MPI_Waitall reports a failure from before the call depends on whether it is given statuses: Open MPI 5 does
  // only if it is, and Open MPI 4, for a persistent request, only if it is not. So it gets none if the program gave
  // none.
  void leave_failures_alone() {
    for (Entry& entry : entries_) {
      if (entry.handle == nullptr || !is_complete(entry.handle)) continue;
      entry.status = status_of(entry.handle);
      if (entry.status->MPI_ERROR != MPI_SUCCESS) statuses_ = MPI_STATUSES_IGNORE;
    }
  }

  bool is_pending(int index) const {
    return statuses_ != nullptr ? statuses_[index].MPI_ERROR == MPI_ERR_PENDING : !entries_[index].status;
  }

  Completed completed(int index, int status) const {
    const Entry& entry = entries_[index];
    const MPI_Status* own = entry.status ? &*entry.status : nullptr;
    return {entry.request.get(), entry.handle, statuses_ != nullptr ? statuses_ + status : own};
  }

  // `list` returns the index of the first request that it lists.
  template <class List>
  void finish(List list) {
    record([&](Rank& rank) {
      std::pmr::vector<Completed> done(&memory_);
      const int first = list(rank, done);
      std::erase_if(done, [](const Completed& one) {
        return one.handle == MPI_REQUEST_NULL || (one.request != nullptr && !one.request->active);
      });
      // A loop may test a request that is long done, between pieces of work or beside one that it still waits for.
      if (done.empty() && (!is_wait_ || rank.activity.polling())) return;
      rank.activity.stop_polling(entered_, sought_);
      rank.complete(now(), site_, done, is_wait_ || rank.activity.has_tested(handles_ + first));
      if (!is_wait_) rank.activity.note_tested(handles_ + first);
    });
  }

  Site site_;
  const MPI_Request* handles_;
  Sought sought_;
  Nanos entered_ = now();
  MPI_Status* statuses_;
  bool is_wait_ = false, has_own_statuses_ = false;
  std::vector<MPI_Request> deferred_;  // if there are any, `entries_` has only those that have completed
  std::uint64_t kept_before_ = 0;
  int last_ = -1;  // the request that came last
  alignas(std::max_align_t) std::byte stack_[2048];
  std::pmr::monotonic_buffer_resource memory_{stack_, sizeof stack_, std::pmr::new_delete_resource()};
  std::pmr::vector<Entry> entries_{&memory_};
};

constexpr int kFirst = 0, kOne = 1;

}  // namespace

int MPI_Wait(MPI_Request* request, MPI_Status* status) {
  Completion call(HOLDUP_CALL_SITE, 1, request, status, 1);
  if (!call.watched) return PMPI_Wait(request, status);
  const int code = call.wait_for_one([&] { return PMPI_Wait(request, call.statuses()); });
  call.some_done(code, &kOne, &kFirst);
  return code;
}

int MPI_Waitall(int count, MPI_Request requests[], MPI_Status statuses[]) {
  Completion call(HOLDUP_CALL_SITE, count, requests, statuses, count, Calls::once);
  if (!call.watched) return PMPI_Waitall(count, requests, statuses);
  const int code = call.wait_for_all([&] { return PMPI_Waitall(count, requests, call.statuses()); });
  call.all_done(code);
  return code;
}

int MPI_Waitany(int count, MPI_Request requests[], int* index, MPI_Status* status) {
  Completion call(HOLDUP_CALL_SITE, count, requests, status, 1);
  if (!call.watched || index == nullptr) return PMPI_Waitany(count, requests, index, status);
  const int code = call.wait_for_one([&] { return PMPI_Waitany(count, requests, index, call.statuses()); });
  call.some_done(code, &kOne, index);
  return code;
}

int MPI_Waitsome(int count, MPI_Request requests[], int* done, int indices[], MPI_Status statuses[]) {
  Completion call(HOLDUP_CALL_SITE, count, requests, statuses, count);
  if (!call.watched || done == nullptr || indices == nullptr) {
    return PMPI_Waitsome(count, requests, done, indices, statuses);
  }
  const int code = call.wait_for_one([&] { return PMPI_Waitsome(count, requests, done, indices, call.statuses()); });
  call.some_done(code, done, indices);
  return code;
}

int MPI_Test(MPI_Request* request, int* flag, MPI_Status* status) {
  Completion call(HOLDUP_CALL_SITE, 1, request, status, 1);
  if (!call.watched || flag == nullptr) return PMPI_Test(request, flag, status);
  const int code = PMPI_Test(request, flag, call.statuses());
  *flag != 0 ? call.some_done(code, &kOne, &kFirst) : call.poll_failed(call.shared_cause());
  return code;
}

int MPI_Testall(int count, MPI_Request requests[], int* flag, MPI_Status statuses[]) {
  Completion call(HOLDUP_CALL_SITE, count, requests, statuses, count);
  if (!call.watched || flag == nullptr) return PMPI_Testall(count, requests, flag, statuses);
  const int code = PMPI_Testall(count, requests, flag, call.statuses());
  *flag != 0 ? call.all_done(code) : call.poll_failed(call.first_incomplete());
  return code;
}

int MPI_Testany(int count, MPI_Request requests[], int* index, int* flag, MPI_Status* status) {
  Completion call(HOLDUP_CALL_SITE, count, requests, status, 1);
  if (!call.watched || index == nullptr || flag == nullptr) return PMPI_Testany(count, requests, index, flag, status);
  const int code = PMPI_Testany(count, requests, index, flag, call.statuses());
  if (*flag == 0) {
    call.poll_failed(call.shared_cause());
  } else if (*index != MPI_UNDEFINED) {
    call.some_done(code, &kOne, index);
  }
  return code;
}

int MPI_Testsome(int count, MPI_Request requests[], int* done, int indices[], MPI_Status statuses[]) {
  Completion call(HOLDUP_CALL_SITE, count, requests, statuses, count);
  if (!call.watched || done == nullptr || indices == nullptr) {
    return PMPI_Testsome(count, requests, done, indices, statuses);
  }
  const int code = PMPI_Testsome(count, requests, done, indices, call.statuses());
  if (*done == 0) {
    call.poll_failed(call.shared_cause());
  } else if (*done != MPI_UNDEFINED) {
    call.some_done(code, done, indices);
  }
  return code;
}

int MPI_Request_get_status(MPI_Request request, int* flag, MPI_Status* status) {
  Completion call(HOLDUP_CALL_SITE, 1, &request, status, 1);
  const int code = PMPI_Request_get_status(request, flag, status);
  if (call.watched && code == MPI_SUCCESS && *flag == 0) call.poll_failed(call.shared_cause());
  return code;
}

int MPI_Cancel(MPI_Request* request) {
  record([&](Rank& rank) {
    const std::shared_ptr<Request> known = request != nullptr ? rank.find(*request) : nullptr;
    if (known && known->active && known->posting) known->posting->cancelling = true;
  });
  return PMPI_Cancel(request);
}

int MPI_Request_free(MPI_Request* request) {
  record([&](Rank& rank) {
    if (request == nullptr) return;
    const std::shared_ptr<Request> known = rank.find(*request);
    if (!known) return;
    if (known->active && known->posting && is_complete(*request)) known->posting->learn(status_of(*request));
    rank.forget(*request, *known);
  });
  return PMPI_Request_free(request);
}
