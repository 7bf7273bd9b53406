// The API's routes. server.cpp maps paths to them, and web/openapi.json describes them. They throw Refusal.
#pragma once

#include <atomic>
#include <stop_token>

#include "api/backend.hpp"
#include "api/http.hpp"
#include "api/incident_log.hpp"
#include "api/lookout.hpp"
#include "api/other_cells.hpp"
#include "api/places.hpp"
#include "api/reader_memory.hpp"
#include "api/remote_jobs.hpp"
#include "api/served.hpp"

namespace holdup::api {

class Index;
class Pinner;
class PinStore;

// A relayed request has this in its query, with the newest report that the relaying peer has served. The keeper's
// answer has its own newest in this header.
inline constexpr const char* kRelayedMark = "relayed";
inline constexpr const char* kNewestHeader = "holdup-newest";

// Bounds how many responses of a costly kind are under way. It must outlive them.
class Slots {
 public:
  Slots(int count, std::string what) : count_(count), what_(std::move(what)) {}
  // The slot is taken while the result lives. Throws Refusal if there is none.
  std::shared_ptr<void> take();

 private:
  std::atomic<int> taken_ = 0;
  const int count_;
  const std::string what_;
};

// What routes share. It outlives every response.
struct Services {
  Backend& backend;
  Index& index;
  PinStore& pins;
  const Pinner& pinner;
  std::optional<wire::Credentials> credentials;
  std::stop_token stopping;
  ReaderMemory& memory;
  Slots streams{128, "streams of reports"};  // which are held for ever, so nothing else may depend on them
  Slots downloads{128, "lists of reports and pinned bundles"};
  Slots early_answers{32, "early answers"};
  Slots bundles{2, "bundles of raw events"};  // each holds a whole window in memory
  Slots answers{4, "streams of all jobs' answers"};
  Slots own_answers{256, "streams of its own answers"};  // for each of the last on every other peer
  Slots relays{128, "answers from other peers"};
  Lookout lookout{credentials};
  RemoteJobs remote_jobs{credentials};
  OtherCells jobs_of_cells{"/api/v1/jobs", std::chrono::milliseconds(500), credentials};
  OtherCells status_of_cells{"/api/v1/status", std::chrono::milliseconds(100), credentials};
  Places places;
  Served served;
};

struct Call {
  Services& services;
  const Request& request;
  peer::Status status;
  std::string job;  // that the request is about, if any

  // Throws Refusal unless this peer keeps the job's reports, has caught up, and has lost none of them since.
  void require_current() const;
  // The window of the job's last report on this peer, or 0.
  WindowId newest_held() const;
  // Whether another peer asks for what this one has itself.
  bool is_local() const;
  // Whether it is for this peer's cell alone. Throws Refusal if it is for another.
  bool is_for_own_cell() const;
  // Whether the ledger says that this job is over.
  bool has_ended(const std::string& name) const;
  // Whether the job has ended, and this peer no longer has any of the reports that it had.
  bool has_aged_out(const std::string& name) const;
  // The windows that the query's `from` and `to` ask for; by default all.
  Windows asked() const;
  // The job's reports on this peer. Throws Refusal, naming the jobs that exist, if it has none.
  Windows held() const;
  // The part of `asked` that is held. Throws Refusal, naming what is held, if there is none.
  Windows asked_and_held() const;
};

// What a job's next report lacks, in words that follow "The next report is waiting for".
std::string waiting_for(const Call& call, const peer::JobState& job);
// For how long the job can have no report because the peers' clocks have gone back, or 0.
Nanos set_back_by(const peer::JobState& job, const peer::Status& status);
// Whether its windows are held up for lack of room. Its reports may still come, without the events that found none.
bool lacks_room(const peer::JobState& job, Nanos now);
Json peer_json(const peer::PeerState& peer);

Response get_jobs(const Call& call);
Response get_answers(const Call& call);
Response get_reports(const Call& call);
Response get_latest(const Call& call);
Response get_early(const Call& call);
Response get_stream(const Call& call);
Response get_timeline(const Call& call);
Response get_incidents(const Call& call);
Response get_bundle(const Call& call);
Response get_refused(const Call& call);
Response get_pins(const Call& call);
Response get_own_pins(const Call& call);
Response get_status(const Call& call);
Response get_metrics(const Call& call);
Response get_objectives(const Call& call);
Response post_order(const Call& call);
// The order that sets a job's objectives, as text. An empty one goes back to the job's own.
Response order_objectives(const Call& call, const std::string& job, const std::string& text);

}  // namespace holdup::api
