// The C interface. No exception leaves this file.
#include <cerrno>
#include <cstdio>
#include <cstring>

#include "base/error.hpp"
#include "client/process/blocked_signals.hpp"
#include "client/process/closed_jobs.hpp"
#include "client/process/job.hpp"
#include "client/process/process_hooks.hpp"
#include "client/vitals/remote_address.hpp"
#include "holdup/holdup.h"
#include "segment/details.hpp"
#include "segment/names.hpp"

namespace {

using holdup::Nanos;
using holdup::client::Coordination;
using holdup::client::Job;
using holdup::client::Record;
using holdup::client::Relay;
using holdup::client::Worker;
using holdup::segment::Kind;
using holdup::segment::Vitals;
using holdup::wire::Dismissal;

static_assert(HOLDUP_STUCK_NS == holdup::segment::sign_number(&Vitals::stuck_ns));
static_assert(HOLDUP_NEXT_SEQ == holdup::segment::kNextSeq);

constexpr std::size_t kErrorBytes = 512;
thread_local char last_error[kErrorBytes];

Job* from(holdup_job* job) { return reinterpret_cast<Job*>(job); }
Worker* from(holdup_worker* worker) { return reinterpret_cast<Worker*>(worker); }
Relay* from(holdup_relay* relay) { return reinterpret_cast<Relay*>(relay); }

// What `action` returns; or nothing, with the reason kept for holdup_error.
template <class Action>
auto guarded(Action action) -> decltype(action()) {
  last_error[0] = 0;
  try {
    return action();
  } catch (const std::exception& error) {
    std::snprintf(last_error, sizeof last_error, "%s", error.what());
    return {};
  }
}

Job& usable(holdup_job* job) {
  if (from(job)->forked()) throw holdup::Error("the job was opened before a fork: open it again in this process");
  return *from(job);
}

// For a brief action. It may take locks that an exit needs, so no signal's handler runs meanwhile.
template <class Action>
auto with_job(holdup_job* job, Action action) {
  return guarded([&]() -> decltype(action(*from(job))) {
    if (job == nullptr) return {};
    const holdup::client::BlockedSignals blocked;
    return action(usable(job));
  });
}

template <class Call>
int as_coordinator(holdup_job* job, Call call) {
  return with_job(job, [&](Job& open) {
    call(open.roster().coordination());
    return 1;
  });
}

// A caller that was built with an older header has a shorter struct.
holdup_options widen(const holdup_options* given) {
  if (given == nullptr || given->size < offsetof(holdup_options, run)) {
    throw holdup::Error("options.size must be sizeof(holdup_options)");
  }
  holdup_options options{};
  std::memcpy(&options, given, std::min(given->size, sizeof options));
  return options;
}

Job* open_job(const holdup_options* given) {
  if (holdup::client::switched_on("HOLDUP_DISABLE")) return nullptr;
  const holdup_options options = widen(given);
  try {
    return Job::open(options);
  } catch (const holdup::Error& error) {
    holdup::client::Notices("not recording", options.quiet != 0).tell("", error.what());
    errno = dynamic_cast<const holdup::client::BadSettings*>(&error) != nullptr ? EDESTADDRREQ : EINVAL;
    throw;
  }
}

[[gnu::always_inline]] inline void record_at(holdup_worker* worker, Nanos time, Kind kind, std::uint32_t label,
                                             std::uint32_t peer, std::uint64_t value) {
  if (worker != nullptr) from(worker)->record({time, value, label, peer, kind});
}

[[gnu::always_inline]] inline void record(holdup_worker* worker, Kind kind, std::uint32_t label, std::uint32_t peer,
                                          std::uint64_t value) {
  if (worker != nullptr) from(worker)->record_now({0, value, label, peer, kind});
}

}  // namespace

holdup_job* holdup_open(const holdup_options* options) {
  return guarded([&] { return reinterpret_cast<holdup_job*>(open_job(options)); });
}

const char* holdup_error(void) { return last_error; }

void holdup_close(holdup_job* job, uint32_t flush_ms, holdup_counters* counters) {
  if (counters != nullptr) *counters = {};
  guarded([&] {
    if (job != nullptr) usable(job).close(flush_ms * holdup::kMillisecond, counters);
    return true;
  });
}

void holdup_read_counters(holdup_job* job, holdup_counters* counters) {
  if (counters != nullptr) *counters = with_job(job, [](Job& open) { return open.roster().counters(); });
}

size_t holdup_problem(holdup_job* job, char* text, size_t size) {
  const std::string problem = with_job(job, [](Job& open) { return open.roster().problem(); });
  if (text != nullptr) std::snprintf(text, size, "%s", problem.c_str());
  return problem.size();
}

void holdup_should_run(holdup_job* job) {
  if (job != nullptr) from(job)->should_run();
}

int holdup_tell_status(const holdup_options* options, int status, const char* reason, int64_t submitted_ms,
                       uint32_t patience_ms) {
  return guarded([&] {
    if (holdup::client::switched_on("HOLDUP_DISABLE")) return 1;
    if (status < HOLDUP_JOB_RUNNING || status > HOLDUP_JOB_STOPPED || submitted_ms < 0 ||
        submitted_ms > INT64_MAX / holdup::kMillisecond)
      throw holdup::Error("the status or the time of submission is out of range");
    const holdup::client::BlockedSignals blocked;
    holdup::client::tell_status(widen(options), static_cast<holdup::wire::JobStatus>(status), reason,
                                submitted_ms * holdup::kMillisecond, patience_ms * holdup::kMillisecond);
    return 1;
  });
}

holdup_op holdup_operator(holdup_job* job, const char* name) {
  return with_job(job, [&](Job& open) { return open.add_operator(name); });
}

holdup_worker* holdup_worker_open(holdup_job* job, uint32_t worker, const char* name, const char* process,
                                  const char* host) {
  return with_job(
      job, [&](Job& open) { return reinterpret_cast<holdup_worker*>(open.open_worker(worker, name, process, host)); });
}

void holdup_run(holdup_worker* worker, holdup_op op, uint64_t records) { record(worker, Kind::run, op, 0, records); }
void holdup_add_records(holdup_worker* worker, uint64_t records) { record(worker, Kind::records, 0, 0, records); }
void holdup_wait(holdup_worker* worker, holdup_op op) { record(worker, Kind::wait, op, 0, 0); }
void holdup_wait_for(holdup_worker* worker, holdup_op op, holdup_op system) {
  record(worker, Kind::wait, op, system, 0);
}
void holdup_wait_on(holdup_worker* worker, holdup_op op, uint32_t on) { record(worker, Kind::wait_on, op, on, 0); }
void holdup_wait_group(holdup_worker* worker, holdup_op op, uint32_t group, uint64_t seq) {
  record(worker, Kind::wait_group, op, group, seq);
}
void holdup_send(holdup_worker* worker, uint32_t to, uint32_t ch, uint64_t seq) {
  record(worker, Kind::send, ch, to, seq);
}
void holdup_recv(holdup_worker* worker, uint32_t from, uint32_t ch, uint64_t seq) {
  record(worker, Kind::recv, ch, from, seq);
}
void holdup_output(holdup_worker* worker) { record(worker, Kind::output, 0, 0, 0); }

void holdup_task(holdup_worker* worker, int64_t partition, int64_t round) {
  if (worker != nullptr) holdup_task_at(worker, from(worker)->clock.now(), partition, round);
}

void holdup_awaits(holdup_worker* worker, uint32_t from, uint32_t ch, uint64_t seq) {
  record(worker, Kind::awaits, ch, from, seq);
}

void holdup_take(holdup_worker* worker, uint32_t producer, int64_t made_t) {
  if (worker != nullptr) holdup_take_at(worker, from(worker)->clock.now(), producer, made_t);
}

void holdup_output_records(holdup_worker* worker, uint64_t records, int64_t input_t) {
  if (worker != nullptr) holdup_output_records_at(worker, from(worker)->clock.now(), records, input_t);
}

void holdup_lost(holdup_worker* worker, uint64_t events) {
  if (worker != nullptr) holdup_lost_at(worker, from(worker)->clock.now(), events);
}

void holdup_backlog(holdup_worker* worker, uint64_t records) {
  if (worker != nullptr) holdup_backlog_at(worker, from(worker)->clock.now(), records);
}

void holdup_end(holdup_worker* worker) {
  if (worker != nullptr) holdup_end_at(worker, from(worker)->clock.now());
}

void holdup_abandon(holdup_worker* worker) {
  if (worker != nullptr)
    from(worker)->leave(Worker::Life::abandoned, from(worker)->paced ? 0 : from(worker)->clock.now());
}

void holdup_terminate(holdup_worker* worker) {
  if (worker != nullptr) from(worker)->was_stopped = true;
  holdup_abandon(worker);
}

void holdup_end_in_doubt(holdup_job* job, holdup_worker* worker) {
  if (job != nullptr && worker != nullptr) from(job)->roster().doubt(*from(worker));
  holdup_end(worker);
}

int holdup_withdraw_ends(holdup_job* job) {
  return with_job(job, [](Job& open) { return open.roster().withdraw_ends() ? 1 : 0; });
}

void holdup_withdraw_closed_ends(uint32_t flush_ms) {
  guarded([&] {
    holdup::client::withdraw_closed_ends(Job::Clock::now() + std::chrono::milliseconds(flush_ms));
    return true;
  });
}

int holdup_vouch(holdup_job* job, uint32_t first, uint32_t count) {
  return as_coordinator(job, [&](Coordination& coordination) { coordination.vouch(first, count); });
}

int holdup_adopt(holdup_job* job, uint32_t first, uint32_t count) {
  return as_coordinator(job, [&](Coordination& coordination) { coordination.vouch(first, count, true); });
}

int holdup_dismiss(holdup_job* job, uint32_t worker, int reason) {
  return as_coordinator(job, [&](Coordination& coordination) {
    if (reason != HOLDUP_STOPPED && reason != HOLDUP_LOST) {
      throw holdup::Error("the reason must be HOLDUP_STOPPED or HOLDUP_LOST");
    }
    coordination.dismiss(worker, reason == HOLDUP_LOST ? Dismissal::lost : Dismissal::stopped);
  });
}

int holdup_coordinate(holdup_job* job) {
  return as_coordinator(job, [](Coordination& coordination) { coordination.coordinate(); });
}

void holdup_vital(holdup_job* job, uint32_t worker, uint32_t sign, uint64_t value) {
  holdup_vital_at(job, worker, holdup_now(job), sign, value);
}

void holdup_frame(holdup_job* job, uint32_t worker, const char* frame) {
  holdup_frame_at(job, worker, holdup_now(job), frame);
}

void holdup_planned(holdup_job* job, uint32_t worker, const char* name, uint64_t limit_ms) {
  holdup_planned_at(job, worker, holdup_now(job), name, limit_ms);
}

void holdup_stack(holdup_job* job, uint32_t worker, const char* const* frames, uint32_t count, uint32_t own,
                  const char* remote) {
  holdup_stack_at(job, worker, holdup_now(job), frames, count, own, remote);
}

size_t holdup_remote_address(int32_t thread, char* text, size_t size) {
  const std::string address = guarded([&] { return holdup::client::remote_address(thread); });
  if (text != nullptr) std::snprintf(text, size, "%s", address.c_str());
  return address.size();
}

void holdup_key(holdup_worker* worker, holdup_op op, const void* key, size_t size, uint64_t records) {
  if (worker != nullptr)
    from(worker)->keys.count(op, {static_cast<const char*>(key), key == nullptr ? 0 : size}, records);
}

void holdup_set_thread(holdup_worker* worker, int32_t thread) {
  if (worker != nullptr) from(worker)->named_thread.store(thread, std::memory_order_relaxed);
}

int32_t holdup_this_thread(void) { return holdup::client::this_thread_number(); }

void holdup_runtime_paused(holdup_job* job, int paused) {
  if (job != nullptr) from(job)->roster().runtime_pauses().set(paused != 0, holdup_now(job));
}

holdup_relay* holdup_relay_open(holdup_job* job) {
  return with_job(job, [](Job& open) { return reinterpret_cast<holdup_relay*>(open.open_relay()); });
}

void holdup_relay_send(holdup_relay* relay, uint32_t sender, uint32_t to, uint32_t ch, uint64_t seq) {
  if (relay != nullptr) holdup_relay_send_at(relay, from(relay)->clock.now(), sender, to, ch, seq);
}

void holdup_relay_close(holdup_relay* relay) {
  if (relay != nullptr) from(relay)->closed.store(true, std::memory_order_release);
}

int64_t holdup_now(holdup_job* job) { return job == nullptr ? 0 : from(job)->roster().clock().now(); }

void holdup_run_at(holdup_worker* worker, int64_t t, holdup_op op, uint64_t records) {
  record_at(worker, t, Kind::run, op, 0, records);
}
void holdup_add_records_at(holdup_worker* worker, int64_t t, uint64_t records) {
  record_at(worker, t, Kind::records, 0, 0, records);
}
void holdup_wait_at(holdup_worker* worker, int64_t t, holdup_op op) { record_at(worker, t, Kind::wait, op, 0, 0); }
void holdup_wait_for_at(holdup_worker* worker, int64_t t, holdup_op op, holdup_op system) {
  record_at(worker, t, Kind::wait, op, system, 0);
}
void holdup_wait_on_at(holdup_worker* worker, int64_t t, holdup_op op, uint32_t on) {
  record_at(worker, t, Kind::wait_on, op, on, 0);
}
void holdup_wait_group_at(holdup_worker* worker, int64_t t, holdup_op op, uint32_t group, uint64_t seq) {
  record_at(worker, t, Kind::wait_group, op, group, seq);
}
void holdup_send_at(holdup_worker* worker, int64_t t, uint32_t to, uint32_t ch, uint64_t seq) {
  record_at(worker, t, Kind::send, ch, to, seq);
}
void holdup_recv_at(holdup_worker* worker, int64_t t, uint32_t from, uint32_t ch, uint64_t seq) {
  record_at(worker, t, Kind::recv, ch, from, seq);
}
void holdup_take_at(holdup_worker* worker, int64_t t, uint32_t producer, int64_t made_t) {
  if (worker != nullptr) from(worker)->take(t, producer, made_t == 0 ? t : std::min(made_t, t));
}
void holdup_output_at(holdup_worker* worker, int64_t t) { record_at(worker, t, Kind::output, 0, 0, 0); }
void holdup_output_records_at(holdup_worker* worker, int64_t t, uint64_t records, int64_t input_t) {
  const auto [label, peer, value] = holdup::segment::output_fields({records, holdup::segment::age_of(input_t, t)});
  record_at(worker, t, Kind::output, label, peer, value);
}
void holdup_task_at(holdup_worker* worker, int64_t t, int64_t partition, int64_t round) {
  const auto [label, peer, value] = holdup::segment::task_fields({partition, round});
  record_at(worker, t, Kind::task, label, peer, value);
}
void holdup_awaits_at(holdup_worker* worker, int64_t t, uint32_t from, uint32_t ch, uint64_t seq) {
  record_at(worker, t, Kind::awaits, ch, from, seq);
}
void holdup_lost_at(holdup_worker* worker, int64_t t, uint64_t events) {
  // In a segment, a loss of no events is a silence, which a paced job may have to play back.
  if (worker != nullptr && (events > 0 || from(worker)->paced)) record_at(worker, t, Kind::lost, 0, 0, events);
}

void holdup_backlog_at(holdup_worker* worker, int64_t t, uint64_t records) {
  if (worker != nullptr) from(worker)->record({t, records, 0, 0, Kind::records, Record::Note::backlog});
}

void holdup_vital_at(holdup_job* job, uint32_t worker, int64_t t, uint32_t sign, uint64_t value) {
  with_job(job, [&](Job& open) { return open.roster().tell(worker, {t, holdup::segment::one_sign(sign, value)}); });
}

void holdup_frame_at(holdup_job* job, uint32_t worker, int64_t t, const char* frame) {
  if (frame == nullptr) return;
  with_job(job, [&](Job& open) {
    return open.roster().tell(worker, {t, {.frame = holdup::segment::clean_name(frame)}});
  });
}

void holdup_planned_at(holdup_job* job, uint32_t worker, int64_t t, const char* name, uint64_t limit_ms) {
  with_job(job, [&](Job& open) {
    const auto limit = static_cast<int64_t>(std::min<uint64_t>(limit_ms, holdup::segment::kLongestPlannedMs));
    const holdup::segment::PlannedMark mark{holdup::segment::clean_name(name == nullptr ? "" : name),
                                            limit * holdup::kMillisecond};
    return open.roster().tell(worker, {t, {.planned = {mark}}});
  });
}

void holdup_stack_at(holdup_job* job, uint32_t worker, int64_t t, const char* const* frames, uint32_t count,
                     uint32_t own, const char* remote) {
  if (frames == nullptr || count == 0) return;
  with_job(job, [&](Job& open) {
    const auto text = [](const char* given) { return std::string_view(given == nullptr ? "" : given); };
    std::vector<std::string_view> texts(count);
    std::transform(frames, frames + count, texts.begin(), text);
    return open.roster().tell(worker, {t, {.samples{.stacks{holdup::segment::Stack::of(texts, own, text(remote))}}}});
  });
}

void holdup_end_at(holdup_worker* worker, int64_t t) {
  if (worker == nullptr) return;
  // A destructor that exit runs must not hide that the process is failing.
  if (holdup::client::state_after(holdup::client::exit_under_way()) != holdup::wire::LifeState::ended)
    return holdup_abandon(worker);
  from(worker)->leave(Worker::Life::ended, t);
}

void holdup_relay_send_at(holdup_relay* relay, int64_t t, uint32_t sender, uint32_t to, uint32_t ch, uint64_t seq) {
  if (relay != nullptr) from(relay)->record({t, seq, ch, to, Kind::send, Record::Note::none, sender});
}

void holdup_advance(holdup_worker* worker, int64_t t) {
  if (worker != nullptr) from(worker)->advanced_to.store(t, std::memory_order_release);
}

void holdup_set_clock(holdup_worker* worker, int64_t t, int64_t offset_ns, int64_t uncertainty_ns) {
  if (worker == nullptr) return;
  const auto uncertainty = static_cast<std::uint64_t>(uncertainty_ns);
  from(worker)->record({t, static_cast<std::uint64_t>(offset_ns), static_cast<std::uint32_t>(uncertainty >> 32U),
                        static_cast<std::uint32_t>(uncertainty), Kind::records, Record::Note::clock});
}

uint32_t holdup_room(holdup_worker* worker) { return worker == nullptr ? UINT32_MAX : from(worker)->room(); }
