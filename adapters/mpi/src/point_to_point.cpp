// Sends, receives and probes. A blocking send or receive is made as the standard defines it, a start and a wait, since
// only a look between the two tells whether it had to wait.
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

bool is_large(int count, MPI_Datatype type) {
  MPI_Count size = 0;
  if (count > 0 && type != MPI_DATATYPE_NULL) PMPI_Type_size_x(type, &size);
  return size * count > kAlwaysEagerBytes;
}

// One half of a blocking call.
struct Half {
  Half(Kind kind, MPI_Comm comm, int peer, int tag) : request(describe(kind, comm, peer, tag)) {}
  bool known() const { return request.communicator != nullptr; }

  // Before a receive is posted.
  void look_ahead(int count, MPI_Datatype type, MPI_Comm comm) {
    blocked = request.posted_first = known() && is_large(count, type) && !has_arrived(request.peer, request.tag, comm);
  }

  void started(Nanos entered) {
    record([&](Rank& rank) {
      rank.activity.stop_polling(entered);
      if (known()) rank.start(entered, request, MPI_REQUEST_NULL);
    });
  }

  // Sets `blocked`, and takes the time of the look as waiting too, since it may have given up the core.
  int wait(Nanos since, Site site, MPI_Status* wanted) {
    blocked = blocked || !is_complete(handle, status);
    if (blocked) record([&](Rank& rank) { rank.activity.block(since, site, known() ? request.cause() : Cause{}); });
    const int code = PMPI_Wait(&handle, wanted != MPI_STATUS_IGNORE ? wanted : &status);
    if (wanted != MPI_STATUS_IGNORE) status = *wanted;
    return code;
  }

  Completed completed() { return {known() ? &request : nullptr, MPI_REQUEST_NULL, &status}; }

  Request request;
  MPI_Request handle = MPI_REQUEST_NULL;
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

template <class Begin, class Whole>
int blocking(Kind kind, MPI_Comm comm, int peer, int tag, Site site, MPI_Status* status, Begin begin, Whole whole) {
  Half half(kind, comm, peer, tag);
  if (!half.known()) return whole();
  const Nanos entered = now();
  if (const int code = begin(half); code != MPI_SUCCESS) return code;
  half.started(entered);
  const int code = half.wait(entered, site, status);
  complete(site, {half.completed()});
  return code;
}

template <class Begin>
int immediate(Kind kind, MPI_Comm comm, int peer, int tag, bool persistent, MPI_Request* handle, Begin begin,
              bool posted_first = false) {
  const Nanos entered = now();
  const int code = begin();
  if (code != MPI_SUCCESS) return code;
  record([&](Rank& rank) {
    Request request = rank.describe(kind, comm, peer, tag);
    if (!request.communicator) return;
    request.persistent = persistent;
    request.posted_first = posted_first;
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

Cause awaited(Request& probe) {
  probe.posting.source = probe.peer;
  return probe.cause();
}

// `found` is null for a probe that blocks. A matching probe `takes` its message out of the stream.
template <class Call>
int probe(int source, int tag, MPI_Comm comm, const int* found, bool takes, MPI_Status* wanted, Site site, Call call) {
  Request request = describe(Kind::receive, comm, source, tag);
  if (!request.communicator) return call(wanted);
  const Nanos entered = now();
  if (found == nullptr && !has_arrived(source, tag, comm)) {
    record([&](Rank& rank) {
      rank.activity.stop_polling(entered);
      rank.activity.block(entered, site, awaited(request));
    });
  }
  MPI_Status own{};
  MPI_Status* status = wanted != MPI_STATUS_IGNORE ? wanted : &own;
  const int code = call(status);
  record([&](Rank& rank) {
    Activity& activity = rank.activity;
    if (code == MPI_SUCCESS && found != nullptr && *found == 0) {
      return activity.poll_failed(entered, site, awaited(request));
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

#define SEND_MODE(whole, begin, prepare)                                                             \
  int MPI_##whole(const void* buf, int count, MPI_Datatype type, int dest, int tag, MPI_Comm comm) { \
    return blocking(                                                                                 \
        Kind::send, comm, dest, tag, HOLDUP_CALL_SITE, MPI_STATUS_IGNORE,                            \
        [&](Half& half) { return PMPI_##begin(buf, count, type, dest, tag, comm, &half.handle); },   \
        [&] { return PMPI_##whole(buf, count, type, dest, tag, comm); });                            \
  }                                                                                                  \
  IMMEDIATE(begin, const void, Kind::send, false)                                                    \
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
  Half half(Kind::receive, comm, source, tag);
  // This call must not give up the core, which would count as work.
  if (half.known() && !recording.yields) half.look_ahead(count, type, comm);
  const auto begin = [&] { return PMPI_Irecv(buf, count, type, source, tag, comm, request); };
  return immediate(Kind::receive, comm, source, tag, false, request, begin, half.request.posted_first);
}

int MPI_Recv(void* buf, int count, MPI_Datatype type, int source, int tag, MPI_Comm comm, MPI_Status* status) {
  return blocking(
      Kind::receive, comm, source, tag, HOLDUP_CALL_SITE, status,
      [&](Half& half) {
        half.look_ahead(count, type, comm);
        return PMPI_Irecv(buf, count, type, source, tag, comm, &half.handle);
      },
      [&] { return PMPI_Recv(buf, count, type, source, tag, comm, status); });
}

int MPI_Sendrecv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, int dest, int sendtag, void* recvbuf,
                 int recvcount, MPI_Datatype recvtype, int source, int recvtag, MPI_Comm comm, MPI_Status* status) {
  Half out(Kind::send, comm, dest, sendtag), in(Kind::receive, comm, source, recvtag);
  if (!is_exchange(out, in)) {
    return PMPI_Sendrecv(sendbuf, sendcount, sendtype, dest, sendtag, recvbuf, recvcount, recvtype, source, recvtag,
                         comm, status);
  }
  const Site site = HOLDUP_CALL_SITE;
  const Nanos entered = now();
  in.look_ahead(recvcount, recvtype, comm);
  // A send to nobody checks the arguments, so that a call which is refused leaves no receive behind.
  int code = PMPI_Send(sendbuf, sendcount, sendtype, MPI_PROC_NULL, sendtag, comm);
  if (code == MPI_SUCCESS) code = PMPI_Irecv(recvbuf, recvcount, recvtype, source, recvtag, comm, &in.handle);
  if (code == MPI_SUCCESS) code = PMPI_Isend(sendbuf, sendcount, sendtype, dest, sendtag, comm, &out.handle);
  if (code != MPI_SUCCESS) {
    if (in.handle != MPI_REQUEST_NULL) PMPI_Request_free(&in.handle);
    return code;
  }
  in.started(entered);
  out.started(entered);
  const int sent = out.wait(entered, site, MPI_STATUS_IGNORE);
  // If the send blocked, the message may have come meanwhile.
  if (out.blocked) in.blocked = false;
  const int received = in.wait(entered, site, status);
  complete_exchange(site, out, in);
  return sent != MPI_SUCCESS ? sent : received;
}

// This one cannot be taken apart without a copy of the buffer, so which half it waited for is a guess.
int MPI_Sendrecv_replace(void* buf, int count, MPI_Datatype type, int dest, int sendtag, int source, int recvtag,
                         MPI_Comm comm, MPI_Status* status) {
  Half out(Kind::send, comm, dest, sendtag), in(Kind::receive, comm, source, recvtag);
  // The send is recorded before the call blocks, so it must be known that MPI will accept it.
  if (!is_exchange(out, in) || count < 0 || type == MPI_DATATYPE_NULL) {
    return PMPI_Sendrecv_replace(buf, count, type, dest, sendtag, source, recvtag, comm, status);
  }
  const Site site = HOLDUP_CALL_SITE;
  const Nanos entered = now();
  in.blocked = in.request.posted_first = in.known() && !has_arrived(source, recvtag, comm);
  out.blocked = out.known() && is_large(count, type);
  in.started(entered);
  out.started(entered);
  if (in.blocked || out.blocked) {
    record([&](Rank& rank) { rank.activity.block(entered, site, (in.blocked ? in : out).request.cause()); });
  }
  MPI_Status* filled = status != MPI_STATUS_IGNORE ? status : &in.status;
  const int code = PMPI_Sendrecv_replace(buf, count, type, dest, sendtag, source, recvtag, comm, filled);
  in.status = *filled;
  complete_exchange(site, out, in);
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
