#include "rank.hpp"

namespace holdup::mpi {
namespace {

using Kind = Request::Kind;

// The receiver of a large message waits for the transfer however late it came itself. So the message woke it only if
// it had not been offered when the receive was posted, nor could have lain for long while the rank worked since.
bool woke(const Request& request, const MPI_Status* status, Nanos waited, Nanos worked) {
  if (status == nullptr || request.large_send_to) return false;
  MPI_Count bytes = 0;
  PMPI_Get_elements_x(status, MPI_BYTE, &bytes);
  return bytes <= kAlwaysEagerBytes || (request.posted_first && worked - request.worked_before < waited / 2);
}

bool is_active(const Completed& completed, Kind kind) {
  return completed.request != nullptr && completed.request->active && completed.request->kind == kind;
}

}  // namespace

Cause Request::cause() const {
  if (kind == Kind::collective) return {Cause::Kind::group, communicator->group(), round};
  const int rank = posting ? posting->source : peer;
  if (!communicator->has(rank) || large_send_to.value_or(rank) != rank) return {};
  // A large message that has been sent may still need its sender, so a wait for one says nothing of the link.
  const Message message = active && posting && !large && !large_send_to ? communicator->foreseen(*posting) : Message{};
  return {Cause::Kind::worker, communicator->worker(rank), message.seq, message.seq != 0 ? message.ch : 0};
}

Rank::Rank(holdup_job* job, holdup_worker* worker)
    : activity(job, worker, Communicator::predefined(MPI_COMM_SELF)->duplicate(), recording.yields),
      watch(activity, recording.yields) {
  for (MPI_Comm handle : {MPI_COMM_WORLD, MPI_COMM_SELF}) name(handle, Communicator::predefined(handle));
  int* largest_tag = nullptr;
  int found = 0;
  PMPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, &largest_tag, &found);
  largest_tag_ = *largest_tag;
}

const std::shared_ptr<Communicator>& Rank::communicator(MPI_Comm handle) const {
  static const std::shared_ptr<Communicator> unknown;
  const auto found = communicators_.find(handle);
  return found == communicators_.end() ? unknown : found->second;
}

void Rank::name(MPI_Comm handle, std::shared_ptr<Communicator> communicator) {
  communicators_.erase(handle);
  if (communicator) communicators_[handle] = std::move(communicator);
}

Request Rank::describe(Kind kind, MPI_Comm handle, int peer, int tag) const {
  const std::shared_ptr<Communicator>& known = communicator(handle);
  const bool receive = kind == Kind::receive;
  const bool sound = known && (known->has(peer) || (receive && peer == MPI_ANY_SOURCE)) &&
                     ((tag >= 0 && tag <= largest_tag_) || (receive && tag == MPI_ANY_TAG));
  return {kind, sound ? known : nullptr, peer, tag};
}

std::shared_ptr<Request> Rank::find(MPI_Request handle) const {
  const auto found = requests_.find(handle);
  return found == requests_.end() ? nullptr : found->second;
}

std::shared_ptr<Request> Rank::find_older(MPI_Request handle, std::uint64_t kept) const {
  const std::shared_ptr<Request> found = find(handle);
  return found && found->serial < kept ? found : nullptr;
}

// The handle may be known already: Open MPI has one for all sends that finished at once, another thread may not have
// recorded its completion yet, or code that this library does not see completed it.
Request& Rank::keep(MPI_Request handle, Request request) {
  std::shared_ptr<Request>& kept = requests_[handle];
  if (kept && kept->posting) kept->posting->handle = MPI_REQUEST_NULL;
  if (kept.use_count() == 1 && kept->active && kept->posting) kept->communicator->receive(*kept->posting);
  kept = std::make_shared<Request>(std::move(request));
  kept->serial = kept_++;
  return *kept;
}

void Rank::start(Nanos time, Request& request, MPI_Request handle) {
  // Its last completion was not seen.
  if (request.active && request.posting) request.communicator->receive(*request.posting);
  request.active = true;
  request.lacked = false;
  if (request.kind == Kind::send) {
    activity.send(time, request.communicator->send(request.peer, request.tag));
  } else if (request.kind == Kind::receive) {
    // Another thread could free the request while this one asks about it.
    request.posting = std::make_shared<Posting>(
        Posting{request.peer, request.tag, false, is_concurrent() ? MPI_REQUEST_NULL : handle});
    request.worked_before = activity.worked(time);
    request.communicator->post(request.posting);
  } else {
    request.round = request.communicator->next_collective();
    // A test will divide the work of the rank that is last in this round, so the others' has to be divided too.
    if (!activity.waiting()) activity.run(time, activity.running_site());
  }
}

void Rank::expect(MPI_Request handle) {
  fetched_.erase(handle);  // an earlier request's
  expected_.insert(handle);
}

void Rank::note_progress() {
  for (auto handle = fetched_.begin(); handle != fetched_.end(); handle = fetched_.erase(handle)) {
    const std::shared_ptr<Request> request = find(*handle);
    if (request && request->active && request->posting) request->posted_first = is_unmatched(*handle);
  }
  fetched_.swap(expected_);
}

void Rank::end_wait(Nanos time, Site site, const Completed& waker) {
  if (waker.request == nullptr || !waker.request->active) return activity.block(time, site, {});
  Request& request = *waker.request;
  const Nanos waited = time - activity.waiting_since();
  if (request.kind == Kind::receive && woke(request, waker.status, waited, activity.worked(time))) {
    activity.take(time, request.communicator->receive(*request.posting));
    request.active = false;
  }
  if (!activity.waiting()) return;
  activity.block(time, site, request.cause());
  if (request.kind == Kind::collective) request.active = false;
}

void Rank::complete(Nanos time, Site site, std::span<const Completed> requests, bool begins_run) {
  if (!begins_run && !activity.waiting()) site = activity.running_site();
  for (const Completed& completed : requests) {
    if (is_active(completed, Kind::receive) && completed.status != nullptr) {
      completed.request->posting->learn(*completed.status);
    }
  }
  if (activity.waiting() && !requests.empty()) end_wait(time, site, requests.front());
  bool running = activity.waiting();
  if (running) activity.run(time, site);
  for (const Completed& completed : requests) {
    Request* request = completed.request;
    if (request == nullptr) continue;
    if (is_active(completed, Kind::receive)) activity.take(time, request->communicator->receive(*request->posting));
    if (is_active(completed, Kind::collective)) {
      activity.pass(time, site, request->cause());
      running = true;
    }
    request->active = false;
    if (!request->persistent && completed.handle != MPI_REQUEST_NULL) forget(completed.handle, *request);
  }
  if (!running && begins_run) activity.run(time, site);
}

void Rank::forget(MPI_Request handle, Request& request) {
  if (request.active && request.kind == Kind::receive) request.communicator->receive(*request.posting);
  request.active = false;
  const auto found = requests_.find(handle);
  if (found != requests_.end() && found->second.get() == &request) requests_.erase(found);
}

}  // namespace holdup::mpi
