// Sends, receives and probes. Each is the program's own call, but for MPI_Sendrecv.
#include <utility>

#include "../preload/functions.h"
#include "rank.hpp"
#include "redirect.hpp"

using namespace holdup::mpi;

namespace {

using Kind = Request::Kind;

Request describe(Kind kind, MPI_Comm comm, int peer, int tag) {
  Request request;
  record([&](Rank& rank) { request = rank.describe(kind, comm, peer, tag); });
  return request;
}

// Open MPI's MPI_Iprobe looks before it makes progress, so a message that is still in the transport takes two.
bool has_arrived(int source, int tag, MPI_Comm comm) {
  int found = 0;
  for (int look = 0; look < 2 && found == 0; ++look) PMPI_Iprobe(source, tag, comm, &found, MPI_STATUS_IGNORE);
  return found != 0;
}

bool is_sound(MPI_Count count, MPI_Datatype type) { return count >= 0 && type != nullptr && type != MPI_DATATYPE_NULL; }

bool is_large(MPI_Count count, MPI_Datatype type) {
  MPI_Count size = 0;
  if (count > 0) PMPI_Type_size_x(type, &size);
  return size > 0 && count > kAlwaysEagerBytes / size;
}

// What a call says of one message.
struct Side {
  MPI_Count count;
  MPI_Datatype type;
  int peer, tag;
};

// Without a communicator, if there is nothing to record or MPI will refuse the call.
Request describe(Kind kind, MPI_Comm comm, Side side) {
  Request request = describe(kind, is_sound(side.count, side.type) ? comm : MPI_COMM_NULL, side.peer, side.tag);
  request.large = request.communicator && is_large(side.count, side.type);
  return request;
}

// One half of a blocking call.
struct Half {
  Half(Kind kind, MPI_Comm comm, Side side) : request(describe(kind, comm, side)) {}
  bool known() const { return request.communicator != nullptr; }
  Sought sought() const { return request.kind == Kind::receive ? Sought::message(request.tag) : Sought{}; }

  // Before a blocking receive is posted. It makes progress only if the receive would have too. Returns whether it
  // looked.
  bool look_ahead(MPI_Comm comm) {
    const bool looks = request.large && !errors_are_delicate(comm);
    blocked = request.posted_first = looks && !has_arrived(request.peer, request.tag, comm);
    return looks;
  }

  void start(Nanos entered) {
    record([&](Rank& rank) {
      rank.activity.stop_polling(entered, sought());
      if (known()) rank.start(entered, request, MPI_REQUEST_NULL);
    });
  }

  // Makes the call, which takes this half's status, and sets `blocked`. The `other` half fails with it.
  template <class Call>
  int wait(Nanos entered, Site site, MPI_Status* wanted, Call call, Half* other = nullptr) {
    record([&](Rank& rank) {
      const Cause cause = known() ? request.cause() : Cause{};
      if (blocked) rank.activity.block(entered, site, cause);
      rank.watch.begin(rank.activity.waiting() ? now() : entered, site, sought());
      rank.watch.await({cause});
    });
    MPI_Status* filled = wanted != MPI_STATUS_IGNORE ? wanted : &status;
    const int code = attempt(
        site, [&] { return call(filled); }, [&](Rank&) { fail(false, other); });
    status = *filled;
    record([&](Rank& rank) {
      blocked = rank.watch.end() >= 0 || blocked;
      if (is_refusal(code) || is_fault(code)) fail(is_refusal(code), other);
    });
    return code;
  }

  // A send that fails has sent nothing. A receive that fails has taken a message unless it was `refused`.
  // Of a whole exchange that fails once it has begun, nobody knows whether the send left.
  void fail(bool refused, Half* other = nullptr) {
    if (other != nullptr) {
      Half &out = request.kind == Kind::send ? *this : *other, &in = &out == this ? *other : *this;
      if (!refused && std::exchange(out.request.active, false)) out.request.communicator->lose_all();
      out.fail(refused);
      return in.fail(refused);
    }
    if (!std::exchange(request.active, false)) return;
    if (request.kind == Kind::send) return request.communicator->take_back_send(request.peer, request.tag);
    refused ? request.communicator->withdraw(*request.posting) : request.communicator->lose(*request.posting);
  }

  Completed completed() { return {known() ? &request : nullptr, MPI_REQUEST_NULL, &status}; }

  Request request;
  MPI_Status status{};
  bool blocked = false;
};

void complete(Site site, std::initializer_list<Completed> halves) {
  record([&](Rank& rank) { rank.complete(now(), site, {halves.begin(), halves.size()}); });
}

// One half may be to or from nobody.
bool is_exchange(const Half& out, const Half& in) {
  const auto sound = [](const Half& half) { return half.known() || half.request.peer == MPI_PROC_NULL; };
  return sound(out) && sound(in) && (out.known() || in.known());
}

void start_exchange(Nanos entered, Half& out, Half& in) {
  record([&](Rank& rank) { rank.activity.stop_polling(entered); });  // it sends, whatever it has polled for
  in.start(entered);
  out.start(entered);
}

void complete_exchange(Site site, Half& out, Half& in) {
  in.blocked ? complete(site, {in.completed(), out.completed()}) : complete(site, {out.completed(), in.completed()});
}

template <class Call>
int blocking(Half half, MPI_Comm comm, Site site, MPI_Status* status, Call call) {
  if (!half.known()) return call(status);
  const Nanos entered = now();
  if (half.request.kind == Kind::receive) half.look_ahead(comm);
  half.start(entered);
  const int code = half.wait(entered, site, status, call);
  complete(site, {half.completed()});
  return code;
}

template <class Begin>
int immediate(Kind kind, MPI_Comm comm, Side side, bool persistent, const MPI_Request* handle, Begin begin) {
  const Nanos entered = now();
  const int code = begin();
  if (code != MPI_SUCCESS) return code;
  record([&](Rank& rank) {
    Request request = rank.describe(kind, comm, side.peer, side.tag);
    if (!request.communicator) return;
    request.persistent = persistent;
    request.large = kind == Kind::receive && is_large(side.count, side.type);
    if (request.large && !persistent) rank.expect(*handle);
    Request& kept = rank.keep(*handle, std::move(request));
    rank.activity.proceed(entered);
    if (!persistent) rank.start(entered, kept, *handle);
  });
  return code;
}

// Its one request completes with the receive's status, so it is kept as the receive, unless that is from nobody.
template <class Begin>
int immediate_exchange(MPI_Comm comm, Side sent, Side taken, const MPI_Request* handle, Begin begin) {
  if (taken.peer == MPI_PROC_NULL) return immediate(Kind::send, comm, sent, false, handle, begin);
  const Nanos entered = now();
  const int code = begin();
  if (code != MPI_SUCCESS) return code;
  Request out = describe(Kind::send, comm, sent), in = describe(Kind::receive, comm, taken);
  if (out.large) in.large_send_to = sent.peer;
  record([&](Rank& rank) {
    rank.activity.proceed(entered);
    if (out.communicator) rank.start(entered, out, MPI_REQUEST_NULL);
    if (in.communicator) rank.start(entered, rank.keep(*handle, std::move(in)), *handle);
  });
  return code;
}

// For an exchange that goes to MPI whole. A small send does not wait. With a large one, which half waited is known only
// if the other's message was there already, or both have the same peer.
template <class Call>
int whole_exchange(MPI_Comm comm, Half out, Half in, Site site, MPI_Status* status, Call call) {
  if (!is_exchange(out, in)) return call(status);
  const Nanos entered = now();
  const bool arrived = !in.known() || (in.look_ahead(comm) && !in.blocked);
  start_exchange(entered, out, in);
  Half &awaited = arrived && out.known() ? out : in, &other = &awaited == &in ? out : in;
  if (out.request.large && !arrived) in.request.large = true;  // so that its wait names no message
  const int code = awaited.wait(entered, site, status, call, &other);
  in.status = awaited.status;
  if (!out.request.large || arrived) {
    complete_exchange(site, out, in);
  } else {
    const bool one_peer = out.request.peer == in.request.peer;
    complete(site, {one_peer ? out.completed() : Completed{}, out.completed(), in.completed()});
  }
  return code;
}

// Made of the three steps that Open MPI makes it of, since only they tell which half waited. It goes to MPI whole where
// they could fail differently, or cannot take its counts.
template <class Call>
int exchange(const void* sendbuf, Side sent, void* recvbuf, Side taken, MPI_Comm comm, Site site, MPI_Status* status,
             Call call) {
  Half out(Kind::send, comm, sent), in(Kind::receive, comm, taken);
  if (!is_exchange(out, in) || !std::in_range<int>(sent.count) || !std::in_range<int>(taken.count) ||
      errors_are_delicate(comm))
    return whole_exchange(comm, std::move(out), std::move(in), site, status, call);
  const auto send_to = [&](int peer) {
    return PMPI_Send(sendbuf, static_cast<int>(sent.count), sent.type, peer, sent.tag, comm);
  };
  const Nanos entered = now();
  in.look_ahead(comm);
  MPI_Request receive = MPI_REQUEST_NULL;
  // A send to nobody checks the arguments, so that a call which is refused leaves no receive behind.
  int send_code = send_to(MPI_PROC_NULL);
  if (send_code != MPI_SUCCESS) return send_code;
  int code = PMPI_Irecv(recvbuf, static_cast<int>(taken.count), taken.type, taken.peer, taken.tag, comm, &receive);
  if (code != MPI_SUCCESS) return code;
  start_exchange(entered, out, in);
  send_code = out.wait(entered, site, MPI_STATUS_IGNORE, [&](MPI_Status*) { return send_to(sent.peer); });
  // If the send blocked, the message may have come meanwhile.
  if (out.blocked) in.blocked = false;
  // As in Open MPI 5, a send that fails calls the receive off, and that ends before its buffer is given back.
  if (send_code != MPI_SUCCESS) {
    if (in.request.posting) record([&](Rank&) { in.request.posting->cancelling = true; });
    PMPI_Cancel(&receive);
  }
  code = in.wait(entered, site, status, [&](MPI_Status* filled) { return PMPI_Wait(&receive, filled); });
  complete_exchange(site, out, in);
  return code != MPI_SUCCESS ? code : send_code;
}

// Open MPI gives a request a new handle if its last message has yet to leave, as a buffered one may.
template <class Begin>
int start_all(int count, const MPI_Request* handles, Begin begin) {
  const Nanos entered = now();
  std::vector<std::pair<MPI_Request, std::shared_ptr<Request>>> before;
  record([&](Rank& rank) {
    if (handles == nullptr || count <= 0) return;
    before.reserve(count);
    for (MPI_Request handle : std::span(handles, count)) before.emplace_back(handle, rank.find(handle));
  });
  const int code = begin();
  if (code != MPI_SUCCESS) return code;
  record([&](Rank& rank) {
    rank.activity.proceed(entered);
    for (std::size_t i = 0; i < before.size(); ++i) {
      const auto& [old, request] = before[i];
      if (!request) continue;
      if (handles[i] != old) rank.forget(old, *request);
      rank.start(entered, handles[i] == old ? *request : rank.keep(handles[i], *request), handles[i]);
    }
  });
  return code;
}

// `found` is null for a probe that blocks. A matching probe `takes` its message out of the stream.
template <class Call>
int probe(int source, int tag, MPI_Comm comm, const int* found, bool takes, MPI_Status* wanted, Site site, Call call) {
  Request request = describe(Kind::receive, comm, source, tag);
  if (!request.communicator) return call(wanted);
  const Nanos entered = now();
  if (found == nullptr) {
    record([&](Rank& rank) {
      rank.watch.begin(entered, site, Sought::message(tag));
      rank.watch.await({request.cause()});
    });
  }
  MPI_Status own{};
  MPI_Status* status = wanted != MPI_STATUS_IGNORE ? wanted : &own;
  const int code = attempt(site, [&] { return call(status); });
  record([&](Rank& rank) {
    if (found == nullptr) rank.watch.end();
    Activity& activity = rank.activity;
    if (code == MPI_SUCCESS && found != nullptr && *found == 0) {
      return activity.poll_failed(entered, site, request.cause(), Sought::message(tag));
    }
    activity.stop_polling(entered, Sought::message(tag));
    const Nanos time = now();
    // A program may find one message any number of times. Its receive begins a run.
    const bool begins_run = found == nullptr || takes || activity.waiting();
    if (code == MPI_SUCCESS) {
      Posting posting{status->MPI_SOURCE, status->MPI_TAG};
      Communicator& communicator = *request.communicator;
      activity.take(time, takes ? communicator.receive(posting) : communicator.probe(*status));
    }
    if (begins_run) activity.run(time, site);
  });
  return code;
}

}  // namespace

// Each of these defines a function with `int` counts, and its twin with large counts, which only some releases have.
#define WITH_BOTH_COUNTS(DEFINE, name, ...)                       \
  DEFINE(MPI_##name, PMPI_##name, int __VA_OPT__(, ) __VA_ARGS__) \
  REDIRECTED(DEFINE, name##_c, MPI_Count __VA_OPT__(, ) __VA_ARGS__)

#define REDIRECTED(DEFINE, name, ...)                                                                  \
  namespace {                                                                                          \
  struct Later_##name {                                                                                \
    static DEFINE(wrapper, original, __VA_ARGS__) static inline decltype(wrapper)* original = nullptr; \
  };                                                                                                   \
  const Redirect kMPI_##name("MPI_" #name, Later_##name::wrapper, Later_##name::original);             \
  }

// NOLINTBEGIN(bugprone-macro-parentheses): Count and Buffer are types.
#define SEND(function, inner, Count)                                                                         \
  int function(const void* buf, Count count, MPI_Datatype type, int dest, int tag, MPI_Comm comm) {          \
    return blocking({Kind::send, comm, {count, type, dest, tag}}, comm, HOLDUP_CALL_SITE, MPI_STATUS_IGNORE, \
                    [&](MPI_Status*) { return inner(buf, count, type, dest, tag, comm); });                  \
  }

#define RECEIVE(function, inner, Count)                                                                             \
  int function(void* buf, Count count, MPI_Datatype type, int source, int tag, MPI_Comm comm, MPI_Status* status) { \
    return blocking({Kind::receive, comm, {count, type, source, tag}}, comm, HOLDUP_CALL_SITE, status,              \
                    [&](MPI_Status* filled) { return inner(buf, count, type, source, tag, comm, filled); });        \
  }

#define IMMEDIATE(function, inner, Count, Buffer, kind, persistent)                                                   \
  int function(Buffer* buf, Count count, MPI_Datatype type, int peer, int tag, MPI_Comm comm, MPI_Request* request) { \
    return immediate(kind, comm, {count, type, peer, tag}, persistent, request,                                       \
                     [&] { return inner(buf, count, type, peer, tag, comm, request); });                              \
  }

#define SENDRECV(function, inner, Count)                                                                          \
  int function(const void* s, Count sn, MPI_Datatype st, int dest, int stag, void* r, Count rn, MPI_Datatype rt,  \
               int source, int rtag, MPI_Comm comm, MPI_Status* status) {                                         \
    return exchange(                                                                                              \
        s, {sn, st, dest, stag}, r, {rn, rt, source, rtag}, comm, HOLDUP_CALL_SITE, status,                       \
        [&](MPI_Status* filled) { return inner(s, sn, st, dest, stag, r, rn, rt, source, rtag, comm, filled); }); \
  }

// This one cannot be taken apart without a copy of the buffer.
#define SENDRECV_REPLACE(function, inner, Count)                                                               \
  int function(void* buf, Count n, MPI_Datatype type, int dest, int stag, int source, int rtag, MPI_Comm comm, \
               MPI_Status* status) {                                                                           \
    return whole_exchange(                                                                                     \
        comm, {Kind::send, comm, {n, type, dest, stag}}, {Kind::receive, comm, {n, type, source, rtag}},       \
        HOLDUP_CALL_SITE, status,                                                                              \
        [&](MPI_Status* filled) { return inner(buf, n, type, dest, stag, source, rtag, comm, filled); });      \
  }

#define ISENDRECV(function, inner, Count)                                                                            \
  int function(const void* s, Count sn, MPI_Datatype st, int dest, int stag, void* r, Count rn, MPI_Datatype rt,     \
               int source, int rtag, MPI_Comm comm, MPI_Request* request) {                                          \
    return immediate_exchange(comm, {sn, st, dest, stag}, {rn, rt, source, rtag}, request,                           \
                              [&] { return inner(s, sn, st, dest, stag, r, rn, rt, source, rtag, comm, request); }); \
  }

#define ISENDRECV_REPLACE(function, inner, Count)                                                              \
  int function(void* buf, Count n, MPI_Datatype type, int dest, int stag, int source, int rtag, MPI_Comm comm, \
               MPI_Request* request) {                                                                         \
    return immediate_exchange(comm, {n, type, dest, stag}, {n, type, source, rtag}, request,                   \
                              [&] { return inner(buf, n, type, dest, stag, source, rtag, comm, request); });   \
  }
// NOLINTEND(bugprone-macro-parentheses)

#define SEND_MODE(whole, begin, prepare)                            \
  WITH_BOTH_COUNTS(SEND, whole)                                     \
  WITH_BOTH_COUNTS(IMMEDIATE, begin, const void, Kind::send, false) \
  WITH_BOTH_COUNTS(IMMEDIATE, prepare, const void, Kind::send, true)

SEND_MODE(Send, Isend, Send_init)
SEND_MODE(Ssend, Issend, Ssend_init)
SEND_MODE(Bsend, Ibsend, Bsend_init)
SEND_MODE(Rsend, Irsend, Rsend_init)
WITH_BOTH_COUNTS(RECEIVE, Recv)
WITH_BOTH_COUNTS(IMMEDIATE, Irecv, void, Kind::receive, false)
WITH_BOTH_COUNTS(IMMEDIATE, Recv_init, void, Kind::receive, true)
WITH_BOTH_COUNTS(SENDRECV, Sendrecv)
WITH_BOTH_COUNTS(SENDRECV_REPLACE, Sendrecv_replace)
REDIRECTED(ISENDRECV, Isendrecv, int)
REDIRECTED(ISENDRECV, Isendrecv_c, MPI_Count)
REDIRECTED(ISENDRECV_REPLACE, Isendrecv_replace, int)
REDIRECTED(ISENDRECV_REPLACE, Isendrecv_replace_c, MPI_Count)

// A function that joins the generated list does not compile until it has a wrapper.
#define HAS_WRAPPER(name) static_assert(std::is_same_v<decltype(k##name), const Redirect>);
HOLDUP_LATER_MESSAGES(HAS_WRAPPER)

int MPI_Start(MPI_Request* request) {
  return start_all(1, request, [&] { return PMPI_Start(request); });
}

int MPI_Startall(int count, MPI_Request requests[]) {
  return start_all(count, requests, [&] { return PMPI_Startall(count, requests); });
}

int MPI_Probe(int source, int tag, MPI_Comm comm, MPI_Status* status) {
  return probe(source, tag, comm, nullptr, false, status, HOLDUP_CALL_SITE,
               [&](MPI_Status* filled) { return PMPI_Probe(source, tag, comm, filled); });
}

int MPI_Iprobe(int source, int tag, MPI_Comm comm, int* flag, MPI_Status* status) {
  return probe(source, tag, comm, flag, false, status, HOLDUP_CALL_SITE,
               [&](MPI_Status* filled) { return PMPI_Iprobe(source, tag, comm, flag, filled); });
}

int MPI_Mprobe(int source, int tag, MPI_Comm comm, MPI_Message* message, MPI_Status* status) {
  return probe(source, tag, comm, nullptr, true, status, HOLDUP_CALL_SITE,
               [&](MPI_Status* filled) { return PMPI_Mprobe(source, tag, comm, message, filled); });
}

int MPI_Improbe(int source, int tag, MPI_Comm comm, int* flag, MPI_Message* message, MPI_Status* status) {
  return probe(source, tag, comm, flag, true, status, HOLDUP_CALL_SITE,
               [&](MPI_Status* filled) { return PMPI_Improbe(source, tag, comm, flag, message, filled); });
}
