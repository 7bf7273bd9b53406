// Sends, receives and probes. Each is the program's own call, but for MPI_Sendrecv.
#include <utility>

#include "rank.hpp"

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

bool is_sound(int count, MPI_Datatype type) { return count >= 0 && type != nullptr && type != MPI_DATATYPE_NULL; }

bool is_large(int count, MPI_Datatype type) {
  MPI_Count size = 0;
  if (count > 0) PMPI_Type_size_x(type, &size);
  return size * count > kAlwaysEagerBytes;
}

// One half of a blocking call.
struct Half {
  Half(Kind kind, MPI_Comm comm, int peer, int tag, int count, MPI_Datatype type)
      : request(describe(kind, is_sound(count, type) ? comm : MPI_COMM_NULL, peer, tag)),
        large(known() && is_large(count, type)) {}
  bool known() const { return request.communicator != nullptr; }

  // Before a blocking receive is posted. It makes progress only if the receive would have too. Returns whether it
  // looked.
  bool look_ahead(MPI_Comm comm) {
    blocked = request.posted_first = large && !has_arrived(request.peer, request.tag, comm);
    return large;
  }

  void start(Nanos entered) {
    record([&](Rank& rank) {
      rank.activity.stop_polling(entered);
      if (known()) rank.start(entered, request, MPI_REQUEST_NULL);
    });
  }

  // Makes the call, which takes this half's status, and sets `blocked`.
  template <class Call>
  int wait(Nanos entered, Site site, MPI_Status* wanted, Call call) {
    record([&](Rank& rank) {
      const Cause cause = known() ? request.cause() : Cause{};
      if (blocked) rank.activity.block(entered, site, cause);
      rank.watch.begin(rank.activity.waiting() ? now() : entered, site);
      rank.watch.await({cause});
    });
    MPI_Status* filled = wanted != MPI_STATUS_IGNORE ? wanted : &status;
    const int code = attempt(
        site, [&] { return call(filled); }, [&](Rank&) { fail(false); });
    status = *filled;
    record([&](Rank& rank) {
      blocked = rank.watch.end() >= 0 || blocked;
      if (is_refusal(code)) fail(true);
    });
    return code;
  }

  // A send that fails has sent nothing. A receive that fails has taken a message unless it was `refused`.
  void fail(bool refused) {
    if (!std::exchange(request.active, false)) return;
    if (request.kind == Kind::send) return request.communicator->take_back_send(request.peer, request.tag);
    refused ? request.communicator->withdraw(*request.posting) : request.communicator->lose(*request.posting);
  }

  Completed completed() { return {known() ? &request : nullptr, MPI_REQUEST_NULL, &status}; }

  Request request;
  bool large;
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
int immediate(Kind kind, MPI_Comm comm, int peer, int tag, bool persistent, MPI_Request* handle, Begin begin,
              bool large = false) {
  const Nanos entered = now();
  const int code = begin();
  if (code != MPI_SUCCESS) return code;
  record([&](Rank& rank) {
    Request request = rank.describe(kind, comm, peer, tag);
    if (!request.communicator) return;
    request.persistent = persistent;
    if (large) rank.expect(*handle);
    Request& kept = rank.keep(*handle, std::move(request));
    rank.activity.proceed(entered);
    if (!persistent) rank.start(entered, kept, *handle);
  });
  return code;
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
      rank.watch.begin(entered, site);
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
      return activity.poll_failed(entered, site, request.cause());
    }
    activity.stop_polling(entered);
    const Nanos time = now();
    if (code == MPI_SUCCESS) {
      Posting posting{status->MPI_SOURCE, status->MPI_TAG};
      Communicator& communicator = *request.communicator;
      activity.take(time, takes ? communicator.receive(posting) : communicator.probe(*status));
    }
    activity.run(time, site);
  });
  return code;
}

}  // namespace

#define SEND_MODE(whole, begin, prepare)                                                                   \
  int MPI_##whole(const void* buf, int count, MPI_Datatype type, int dest, int tag, MPI_Comm comm) {       \
    return blocking({Kind::send, comm, dest, tag, count, type}, comm, HOLDUP_CALL_SITE, MPI_STATUS_IGNORE, \
                    [&](MPI_Status*) { return PMPI_##whole(buf, count, type, dest, tag, comm); });         \
  }                                                                                                        \
  IMMEDIATE(begin, const void, Kind::send, false)                                                          \
  IMMEDIATE(prepare, const void, Kind::send, true)

// NOLINTBEGIN(bugprone-macro-parentheses): Buffer is a type.
#define IMMEDIATE(name, Buffer, kind, persistent)                                                                     \
  int MPI_##name(Buffer* buf, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm, MPI_Request* request) { \
    return immediate(kind, comm, peer, tag, persistent, request,                                                      \
                     [&] { return PMPI_##name(buf, count, type, peer, tag, comm, request); });                        \
  }
// NOLINTEND(bugprone-macro-parentheses)

SEND_MODE(Send, Isend, Send_init)
SEND_MODE(Ssend, Issend, Ssend_init)
SEND_MODE(Bsend, Ibsend, Bsend_init)
SEND_MODE(Rsend, Irsend, Rsend_init)
IMMEDIATE(Recv_init, void, Kind::receive, true)

int MPI_Irecv(void* buf, int count, MPI_Datatype type, int source, int tag, MPI_Comm comm, MPI_Request* request) {
  const bool large = Half(Kind::receive, comm, source, tag, count, type).large;
  const auto begin = [&] { return PMPI_Irecv(buf, count, type, source, tag, comm, request); };
  return immediate(Kind::receive, comm, source, tag, false, request, begin, large);
}

int MPI_Recv(void* buf, int count, MPI_Datatype type, int source, int tag, MPI_Comm comm, MPI_Status* status) {
  return blocking({Kind::receive, comm, source, tag, count, type}, comm, HOLDUP_CALL_SITE, status,
                  [&](MPI_Status* filled) { return PMPI_Recv(buf, count, type, source, tag, comm, filled); });
}

// Made of the three steps that Open MPI makes it of, since only they tell which half waited.
int MPI_Sendrecv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, int dest, int sendtag, void* recvbuf,
                 int recvcount, MPI_Datatype recvtype, int source, int recvtag, MPI_Comm comm, MPI_Status* status) {
  Half out(Kind::send, comm, dest, sendtag, sendcount, sendtype);
  Half in(Kind::receive, comm, source, recvtag, recvcount, recvtype);
  if (!is_exchange(out, in)) {
    return PMPI_Sendrecv(sendbuf, sendcount, sendtype, dest, sendtag, recvbuf, recvcount, recvtype, source, recvtag,
                         comm, status);
  }
  const Site site = HOLDUP_CALL_SITE;
  const Nanos entered = now();
  in.look_ahead(comm);
  MPI_Request receive = MPI_REQUEST_NULL;
  // A send to nobody checks the arguments, so that a call which is refused leaves no receive behind.
  int code = PMPI_Send(sendbuf, sendcount, sendtype, MPI_PROC_NULL, sendtag, comm);
  if (code == MPI_SUCCESS) code = PMPI_Irecv(recvbuf, recvcount, recvtype, source, recvtag, comm, &receive);
  if (code != MPI_SUCCESS) return code;
  in.start(entered);
  out.start(entered);
  code = out.wait(entered, site, MPI_STATUS_IGNORE,
                  [&](MPI_Status*) { return PMPI_Send(sendbuf, sendcount, sendtype, dest, sendtag, comm); });
  // If the send blocked, the message may have come meanwhile.
  if (out.blocked) in.blocked = false;
  if (code == MPI_SUCCESS) {
    code = in.wait(entered, site, status, [&](MPI_Status* filled) { return PMPI_Wait(&receive, filled); });
  } else {
    record([&](Rank&) { in.fail(false); });
  }
  complete_exchange(site, out, in);
  return code;
}

// This one cannot be taken apart without a copy of the buffer. A small send does not wait. With a large one, which
// half waited is known only if the other's message was there already, or both have the same peer.
int MPI_Sendrecv_replace(void* buf, int count, MPI_Datatype type, int dest, int sendtag, int source, int recvtag,
                         MPI_Comm comm, MPI_Status* status) {
  Half out(Kind::send, comm, dest, sendtag, count, type), in(Kind::receive, comm, source, recvtag, count, type);
  const auto call = [&](MPI_Status* filled) {
    return PMPI_Sendrecv_replace(buf, count, type, dest, sendtag, source, recvtag, comm, filled);
  };
  if (!is_exchange(out, in)) return call(status);
  const Site site = HOLDUP_CALL_SITE;
  const Nanos entered = now();
  const bool arrived = !in.known() || (in.look_ahead(comm) && !in.blocked);
  in.start(entered);
  out.start(entered);
  Half& awaited = arrived && out.known() ? out : in;
  const int code = awaited.wait(entered, site, status, call);
  in.status = awaited.status;
  if (is_refusal(code)) record([&](Rank&) { (&awaited == &in ? out : in).fail(true); });
  if (!out.large || arrived) {
    complete_exchange(site, out, in);
  } else {
    complete(site, {dest == source ? out.completed() : Completed{}, out.completed(), in.completed()});
  }
  return code;
}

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
