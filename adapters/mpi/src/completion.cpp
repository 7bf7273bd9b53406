// The wait and test families. The program's own call always gives the result; the library only looks on.
#include <algorithm>
#include <memory_resource>

#include "rank.hpp"

using namespace holdup::mpi;

namespace {

// A request that fails ends MPI_Waitall early, and a look does not show failure. So that such a call cannot hang, the
// library stops looking at a request after this long.
constexpr Nanos kLongestWatch = 5'000'000'000;

// The requests of one call. Unless it is `watched`, the call must go straight to MPI.
class Completion {
 public:
  // `wanted` has room for `statuses`, or is null.
  Completion(Site site, int count, const MPI_Request* handles, MPI_Status* wanted, int statuses)
      : site_(site), statuses_(wanted) {
    if (handles == nullptr || count <= 0) return;
    watched = record([&](Rank& rank) {
      entries_.reserve(count);
      for (MPI_Request handle : std::span(handles, count)) {
        entries_.push_back({handle, handle == MPI_REQUEST_NULL ? nullptr : rank.find(handle)});
      }
      if (wanted != nullptr) return;
      own_statuses_.resize(statuses);
      statuses_ = own_statuses_.data();
    });
  }

  MPI_Status* statuses() const { return statuses_; }

  // Returns when waiting for them all will not block, having noted which came last.
  void await_all() {
    for (int i = 0; i < std::ssize(entries_); ++i) {
      MPI_Status status;
      if (is_complete(entries_[i].handle, status)) continue;
      last_ = i;
      block(entries_[i].cause());
      for (const Nanos deadline = now() + kLongestWatch; !is_complete(entries_[i].handle, status);) {
        if (now() < deadline) continue;
        last_unknown_ = i + 1 < std::ssize(entries_);
        return;
      }
    }
  }

  void block(const Cause& cause) {
    record([&](Rank& rank) {
      rank.activity.stop_polling(entered_);
      rank.activity.block(rank.activity.waiting() ? now() : entered_, site_, cause);
    });
  }

  // What a wait for any one of them waits for.
  Cause shared_cause() const {
    std::optional<Cause> shared;
    for (const Entry& entry : entries_) {
      if (entry.handle == MPI_REQUEST_NULL) continue;
      if (shared && *shared != entry.cause()) return {};
      shared = entry.cause();
    }
    return shared.value_or(Cause{});
  }

  // Moves past the requests that earlier polls saw complete, so that the one which came last is known in the end.
  Cause first_incomplete(bool look) {
    for (int i = 0; i < std::ssize(entries_); ++i) {
      Request* request = entries_[i].request.get();
      if (request == nullptr || !request->active || request->seen_complete) continue;
      MPI_Status status;
      request->seen_complete = look && is_complete(entries_[i].handle, status);
      if (!request->seen_complete) return entries_[last_ = i].cause();
    }
    return {};
  }

  void poll_failed(const Cause& cause) {
    record([&](Rank& rank) { rank.activity.poll_failed(entered_, site_, cause); });
  }

  // The requests at `indices` are complete, and their statuses are in the same order.
  void some_done(std::span<const int> indices) {
    finish([&](auto& done) {
      for (std::size_t i = 0; i < indices.size(); ++i) {
        if (indices[i] >= 0 && indices[i] < std::ssize(entries_)) done.push_back(completed(indices[i], i));
      }
    });
  }

  void all_done(int code) {
    finish([&](auto& done) {
      for (int i = 0; i < std::ssize(entries_); ++i) {
        if (code != MPI_SUCCESS && (code != MPI_ERR_IN_STATUS || statuses_[i].MPI_ERROR == MPI_ERR_PENDING)) continue;
        done.push_back(completed(i, i));
        if (i == last_) std::swap(done.front(), done.back());
      }
    });
  }

  bool watched = false;

 private:
  struct Entry {
    Cause cause() const { return request && request->active ? request->cause() : Cause{}; }
    MPI_Request handle;
    std::shared_ptr<Request> request;
  };

  Completed completed(int index, std::size_t status) const {
    return {entries_[index].request.get(), entries_[index].handle, statuses_ + status};
  }

  template <class List>
  void finish(List list) {
    record([&](Rank& rank) {
      std::pmr::vector<Completed> done(&memory_);
      list(done);
      std::erase_if(done, [](const Completed& one) {
        return one.handle == MPI_REQUEST_NULL || (one.request != nullptr && !one.request->active);
      });
      // A loop may test a request that is long done beside one that it still waits for.
      if (done.empty() && rank.activity.polling()) return;
      rank.activity.stop_polling(entered_);
      if (last_unknown_) rank.activity.run(now(), site_);
      rank.complete(now(), site_, done);
    });
  }

  Site site_;
  Nanos entered_ = now();
  MPI_Status* statuses_;
  int last_ = -1;  // the request that came last
  bool last_unknown_ = false;
  alignas(std::max_align_t) std::byte stack_[2048];
  std::pmr::monotonic_buffer_resource memory_{stack_, sizeof stack_, std::pmr::new_delete_resource()};
  std::pmr::vector<Entry> entries_{&memory_};
  std::pmr::vector<MPI_Status> own_statuses_{&memory_};
};

constexpr int kFirst[] = {0};

std::span<const int> listed(const int* count, const int* indices) { return {indices, indices + std::max(*count, 0)}; }

}  // namespace

int MPI_Wait(MPI_Request* request, MPI_Status* status) {
  Completion call(HOLDUP_CALL_SITE, 1, request, status, 1);
  if (!call.watched) return PMPI_Wait(request, status);
  if (MPI_Status seen; !is_complete(*request, seen)) call.block(call.shared_cause());
  const int code = PMPI_Wait(request, call.statuses());
  call.some_done(kFirst);
  return code;
}

int MPI_Waitall(int count, MPI_Request requests[], MPI_Status statuses[]) {
  Completion call(HOLDUP_CALL_SITE, count, requests, statuses, count);
  if (!call.watched) return PMPI_Waitall(count, requests, statuses);
  call.await_all();
  const int code = PMPI_Waitall(count, requests, call.statuses());
  call.all_done(code);
  return code;
}

// Open MPI's MPI_Testany and MPI_Testsome look before they make progress, so it takes two to know that a wait is
// needed.
int MPI_Waitany(int count, MPI_Request requests[], int* index, MPI_Status* status) {
  Completion call(HOLDUP_CALL_SITE, count, requests, status, 1);
  if (!call.watched || index == nullptr) return PMPI_Waitany(count, requests, index, status);
  int code = MPI_SUCCESS, done = 0;
  for (int look = 0; look < 2 && code == MPI_SUCCESS && done == 0; ++look) {
    code = PMPI_Testany(count, requests, index, &done, call.statuses());
  }
  if (code == MPI_SUCCESS && done == 0) {
    call.block(call.shared_cause());
    code = PMPI_Waitany(count, requests, index, call.statuses());
  }
  call.some_done({index, 1});
  return code;
}

int MPI_Waitsome(int count, MPI_Request requests[], int* done, int indices[], MPI_Status statuses[]) {
  Completion call(HOLDUP_CALL_SITE, count, requests, statuses, count);
  if (!call.watched || done == nullptr || indices == nullptr) {
    return PMPI_Waitsome(count, requests, done, indices, statuses);
  }
  int code = MPI_SUCCESS;
  *done = 0;
  for (int look = 0; look < 2 && code == MPI_SUCCESS && *done == 0; ++look) {
    code = PMPI_Testsome(count, requests, done, indices, call.statuses());
  }
  if (code == MPI_SUCCESS && *done == 0) {
    call.block(call.shared_cause());
    code = PMPI_Waitsome(count, requests, done, indices, call.statuses());
  }
  call.some_done(listed(done, indices));
  return code;
}

int MPI_Test(MPI_Request* request, int* flag, MPI_Status* status) {
  Completion call(HOLDUP_CALL_SITE, 1, request, status, 1);
  if (!call.watched || flag == nullptr) return PMPI_Test(request, flag, status);
  const int code = PMPI_Test(request, flag, call.statuses());
  *flag != 0 ? call.some_done(kFirst) : call.poll_failed(call.shared_cause());
  return code;
}

int MPI_Testall(int count, MPI_Request requests[], int* flag, MPI_Status statuses[]) {
  Completion call(HOLDUP_CALL_SITE, count, requests, statuses, count);
  if (!call.watched || flag == nullptr) return PMPI_Testall(count, requests, flag, statuses);
  const int code = PMPI_Testall(count, requests, flag, call.statuses());
  const Cause cause = call.first_incomplete(code == MPI_SUCCESS && *flag == 0);
  *flag != 0 ? call.all_done(code) : call.poll_failed(cause);
  return code;
}

int MPI_Testany(int count, MPI_Request requests[], int* index, int* flag, MPI_Status* status) {
  Completion call(HOLDUP_CALL_SITE, count, requests, status, 1);
  if (!call.watched || index == nullptr || flag == nullptr) return PMPI_Testany(count, requests, index, flag, status);
  const int code = PMPI_Testany(count, requests, index, flag, call.statuses());
  if (*flag == 0) {
    call.poll_failed(call.shared_cause());
  } else if (*index != MPI_UNDEFINED) {
    call.some_done({index, 1});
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
    call.some_done(listed(done, indices));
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
    if (const auto known = request != nullptr ? rank.find(*request) : nullptr) known->posting.cancelling = true;
  });
  return PMPI_Cancel(request);
}

int MPI_Request_free(MPI_Request* request) {
  std::shared_ptr<Request> known;
  if (request != nullptr) record([&](Rank& rank) { known = rank.find(*request); });
  if (known) {
    MPI_Status status;
    const bool received = known->active && known->kind == Request::Kind::receive && is_complete(*request, status);
    record([&](Rank& rank) {
      if (received) known->posting.learn(status);
      rank.forget(*request, *known);
    });
  }
  return PMPI_Request_free(request);
}
