/* holdup's client library: records what a job's workers do, and ships it to a cluster in the background.
 *
 * Recording never blocks, locks, allocates or enters the kernel. When a buffer is full, events are dropped and
 * counted, and the reports say so. Every function accepts a null handle and then does nothing, so a job needs no
 * checks of its own. HOLDUP_DISABLE=1 in the environment makes holdup_open return null. */
#ifndef HOLDUP_HOLDUP_H
#define HOLDUP_HOLDUP_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define HOLDUP_API __attribute__((visibility("default")))

typedef struct holdup_job holdup_job;       /* this process's part of a job; any thread may use it */
typedef struct holdup_worker holdup_worker; /* one worker's ring; one thread at a time may use it */
typedef struct holdup_relay holdup_relay;   /* a ring for a thread that sends on workers' behalf */
typedef uint32_t holdup_op;
#define HOLDUP_NO_OP 0
#define HOLDUP_UNTOLD (-1)         /* in place of a partition or a round */
#define HOLDUP_NO_THREAD (-1)      /* in place of a thread's number */
#define HOLDUP_NEXT_SEQ UINT64_MAX /* in place of the seq of an awaited message */

/* Zero, or null, in any field but the first three selects its default. */
typedef struct holdup_options {
  size_t size;      /* sizeof(holdup_options) */
  const char* job;  /* the name that reports carry */
  uint32_t workers; /* in the whole job, numbered from 0; or 0 if they come and go, with any numbers below 2^31 */
  /* The same in all processes of one launch of the job. A launch with a new value replaces the running one once all
   * its workers run. With none, it must wait for that one to stop, or run more workers. $HOLDUP_RUN overrides it. */
  const char* run;
  const char* cluster;     /* ADDR[,ADDR...]; by default $HOLDUP_CLUSTER, or else the one that `holdup up` starts */
  const char* credentials; /* a directory; by default $HOLDUP_CREDENTIALS */
  size_t buffer_bytes;     /* the budget for segments that await acknowledgement */
  uint32_t ring_events;    /* the size of each ring; if it is set, rings are visited at least every 20 ms */
  /* If set, the caller keeps time, from this instant on: it uses the _at calls, and holdup_advance cuts the slices. */
  int64_t paced_from_ns;
  /* Called on the library's thread when a segment is on two disks. */
  void (*on_acknowledged)(void* context, uint32_t worker, int64_t window, uint64_t events);
  void* context;
  /* For a caller that shows holdup_error and holdup_problem itself. Otherwise the library says on standard error, once
   * for each reason, why a job cannot be opened or its events are turned away. HOLDUP_QUIET=1 does the same. */
  int quiet;
  /* Set it if `job` is only a default, which unrelated programs may share, to what tells this program from those, such
   * as its path. A launch then displaces no other, but is recorded as JOB~2, JOB~3 and so on. A relaunch keeps that. */
  const char* program;
  /* What counts as harm, such as "latency=2s,for=30s", and labels for the job's alerts, such as
   * "tier=1,owner=payments". By default $HOLDUP_OBJECTIVES and $HOLDUP_LABELS. A bad value fails nothing; `holdup why`
   * names it. */
  const char* objectives;
  const char* labels;
} holdup_options;

/* Counts of run, wait, send, recv and output events. The first is always the sum of the others. */
typedef struct holdup_counters {
  uint64_t recorded;
  uint64_t acknowledged;
  uint64_t dropped; /* a ring or the buffer was full */
  uint64_t refused; /* the cluster would not take them, usually because their window was sealed */
  uint64_t buffered;
} holdup_counters;

/* Returns at once, whether or not a cluster answers. Null if turned off, or if the options are invalid.
 * errno is then EDESTADDRREQ if the fault is in the cluster's addresses or the credentials. */
HOLDUP_API holdup_job* holdup_open(const holdup_options* options);
/* Why this thread's last holdup_open or holdup_worker_open returned null, or holdup_operator no operator; empty if the
 * library is turned off. */
HOLDUP_API const char* holdup_error(void);
/* Ends the workers that are still open (a paced job abandons them), and frees every handle; no thread may be recording.
 * Waits up to `flush_ms` for acknowledgements, but not for a cluster that does not answer or has been taking nothing.
 * Past that time it waits only for a call of `on_acknowledged` that is under way, so that its context may then go.
 * `counters` may be null. A process that exits with a job open waits up to 2 s; if its status is 0 the workers end. */
HOLDUP_API void holdup_close(holdup_job* job, uint32_t flush_ms, holdup_counters* counters);
HOLDUP_API void holdup_read_counters(holdup_job* job, holdup_counters* counters);
/* Why events are not being acknowledged, in words; empty when they are. Writes and returns as snprintf does. */
HOLDUP_API size_t holdup_problem(holdup_job* job, char* text, size_t size);

/* Says that this process should be running until it says otherwise, so its job pages if it vanishes with no word. For
 * a process that closes the job at any stop on purpose. `holdup run` and HOLDUP_SHOULD_RUN=1 say so too. */
HOLDUP_API void holdup_should_run(holdup_job* job);

enum holdup_status { HOLDUP_JOB_RUNNING, HOLDUP_JOB_DOWN, HOLDUP_JOB_STOPPED };
/* For an engine's manager, which knows what the workers cannot show, and needs no open job. A job that is down should
 * be running and is not, wholly or in part, and `reason` says why in a sentence. Repeat that every 5 s while the job
 * may come back, and say when it runs again. One that is stopped has finished or was cancelled, and does not page.
 * `options` name the job and its latest run; it also speaks for runs that differ from that only after a slash.
 * `submitted_ms`, since the Unix epoch, tells two submissions apart. Waits up to `patience_ms` for the cluster. Returns
 * 1, or 0 with the reason in holdup_error. */
HOLDUP_API int holdup_tell_status(const holdup_options* options, int status, const char* reason, int64_t submitted_ms,
                                  uint32_t patience_ms);

/* The handle for the name of an operator, or of an outside system. This takes a lock: call it once a name.
 * Past 4,096 names it returns HOLDUP_NO_OP, and says so once on standard error. */
HOLDUP_API holdup_op holdup_operator(holdup_job* job, const char* name);
/* Names may be null. `process` and `host` then default to this process and machine, unless the job is paced.
 * $HOLDUP_PROCESS and $HOLDUP_HOST override them, but not those that a paced job gives. */
HOLDUP_API holdup_worker* holdup_worker_open(holdup_job* job, uint32_t worker, const char* name, const char* process,
                                             const char* host);

/* From now the worker runs this operator, on `records` records (0 if unknown). */
HOLDUP_API void holdup_run(holdup_worker* worker, holdup_op op, uint64_t records);
/* Adds to the records of the current run. */
HOLDUP_API void holdup_add_records(holdup_worker* worker, uint64_t records);
/* The current run is a task: it has this part of the data, in this execution of its stage. Either may be HOLDUP_UNTOLD.
 * With these a verdict can tell a costly partition from the machine that it lands on. */
HOLDUP_API void holdup_task(holdup_worker* worker, int64_t partition, int64_t round);
/* In this operator the worker handles `records` records whose key is these bytes. Call it for each record, for each key
 * of a batch, or for a random one in every `records`. With it a `skew` finding gives the heaviest keys' shares. Only
 * counts leave the process, unless $HOLDUP_KEYS is "plain". It records no event. */
HOLDUP_API void holdup_key(holdup_worker* worker, holdup_op op, const void* key, size_t size, uint64_t records);
/* From now it does nothing, until its next recv (that message woke it) or run (outside input or a timer did). */
HOLDUP_API void holdup_wait(holdup_worker* worker, holdup_op op);
/* The same, but for a system outside the job, such as a database. `system` comes from holdup_operator. */
HOLDUP_API void holdup_wait_for(holdup_worker* worker, holdup_op op, holdup_op system);
/* It is blocked by worker `on`, with no message to show for it: back-pressure, or a rendezvous. */
HOLDUP_API void holdup_wait_on(holdup_worker* worker, holdup_op op, uint32_t on);
/* It is blocked in round `seq` of a barrier or collective until the last member enters. */
HOLDUP_API void holdup_wait_group(holdup_worker* worker, holdup_op op, uint32_t group, uint64_t seq);
/* The current wait is for this message, as holdup_recv will name it, or for the channel's next if `seq` is
 * HOLDUP_NEXT_SEQ. Call it only if the worker cannot go on without that message. Any receive still ends the wait. */
HOLDUP_API void holdup_awaits(holdup_worker* worker, uint32_t from, uint32_t ch, uint64_t seq);
/* A message leaves. Sender, receiver, `ch` and `seq` identify it, and `seq` rises on each link. */
HOLDUP_API void holdup_send(holdup_worker* worker, uint32_t to, uint32_t ch, uint64_t seq);
/* The worker takes a message. */
HOLDUP_API void holdup_recv(holdup_worker* worker, uint32_t from, uint32_t ch, uint64_t seq);
/* The worker needs a result that `producer` made at `made_t`, a time as holdup_now gives it, or 0 for just now. The
 * producer records nothing, so it need not know who takes its results. Call this for each, before the run that ends a
 * wait. If any was made during that wait, the last of those is what it was for, and it becomes a holdup_wait_on. */
HOLDUP_API void holdup_take(holdup_worker* worker, uint32_t producer, int64_t made_t);
/* A result that users wait for was produced here: a watermark, an epoch, a step. */
HOLDUP_API void holdup_output(holdup_worker* worker);
/* The same, for an output that stands for `records` results, whose input arrived at `input_t`, a time as holdup_now
 * gives it. Either is 0 if unknown. With these the job's harm is measured, and not inferred. */
HOLDUP_API void holdup_output_records(holdup_worker* worker, uint64_t records, int64_t input_t);
/* This source has `records` of input yet to read. That holds until it next says. */
HOLDUP_API void holdup_backlog(holdup_worker* worker, uint64_t records);
/* The caller itself lost this many events, from now until the next run or wait. */
HOLDUP_API void holdup_lost(holdup_worker* worker, uint64_t events);
/* The worker has finished, and its handle must not be used again. */
HOLDUP_API void holdup_end(holdup_worker* worker);
/* Frees the handle without an end, so the worker is missing from its open slice on, as if it had died. */
HOLDUP_API void holdup_abandon(holdup_worker* worker);
/* The same for a worker that was stopped on purpose before it had finished. It is missing, but that is no fault. */
HOLDUP_API void holdup_terminate(holdup_worker* worker);
/* For a worker that may have been stopped by a failure that is still unwinding. It ends, but goes missing if the
 * process exits with a failure while the job is open, or within 5 s of its close. Such an exit after the close
 * allocates memory, so it must not be made by a signal's handler. */
HOLDUP_API void holdup_end_in_doubt(holdup_job* job, holdup_worker* worker);
/* Has such workers go missing now, for a failure that is no exit. Returns whether there were any. */
HOLDUP_API int holdup_withdraw_ends(holdup_job* job);
/* The same for the jobs that this process has closed in the last 5 s. Waits up to `flush_ms` to tell the cluster. */
HOLDUP_API void holdup_withdraw_closed_ends(uint32_t flush_ms);

/* For the coordinator, such as a driver or a scheduler, of a job with `workers` 0. Any process could join such a job,
 * so each report waits 6 s, unless a coordinator says which processes there are. It must have opened a worker of its
 * own. Any thread may make these calls, which take a lock. They return 1, or 0 with the reason in holdup_error. */
enum holdup_dismissal { HOLDUP_STOPPED, HOLDUP_LOST };
/* One process, whose workers' numbers are among the `count` from `first` on, may have work from now. Call this before
 * it is given any. It must open one of those workers as it starts, or `first` is missing. A repeat does nothing.
 * The block names that process for good: one that is given out again in the same run is listed as missing. */
HOLDUP_API int holdup_vouch(holdup_job* job, uint32_t first, uint32_t count);
/* The same for a process that another coordinator may have vouched for, with exactly this block. */
HOLDUP_API int holdup_adopt(holdup_job* job, uint32_t first, uint32_t count);
/* The process whose block has this number was stopped on purpose, which is no fault, or was lost. Reports stop waiting
 * for it. The first reason stands, and a number in no block is ignored. A clean close ends the wait for the rest. */
HOLDUP_API int holdup_dismiss(holdup_job* job, uint32_t worker, int reason);
/* From now this handle vouches for every other process that has work. Adopt first those that already exist. */
HOLDUP_API int holdup_coordinate(holdup_job* job);

/* Vital signs. The library samples the kernel's by itself, unless the job is paced; an adapter adds the others. */
enum holdup_sign {
  HOLDUP_SAMPLED_NS,
  HOLDUP_CPU_NS,
  HOLDUP_RUN_QUEUE_NS,
  HOLDUP_MAJOR_FAULTS,
  HOLDUP_THROTTLED_NS,
  HOLDUP_STOPPED_NS,
  HOLDUP_RUNTIME_PAUSE_NS,
  HOLDUP_STEAL_NS,
  HOLDUP_TCP_SEGMENTS,
  HOLDUP_RETRANSMISSIONS,
  HOLDUP_BACKLOG,
  HOLDUP_RECORDS_OUT,
  HOLDUP_WATERMARK_MS,
  HOLDUP_UPLOAD_NS,
  HOLDUP_FAILURES,
  HOLDUP_INPUT_MS,
  HOLDUP_REPLY_NS,
  HOLDUP_FAILED_CHECKPOINTS,
  HOLDUP_UNSTORED_CHECKPOINTS,
  HOLDUP_STATE_NS,
  HOLDUP_UNANSWERED_NS,
  HOLDUP_HELD_NS,
  HOLDUP_PROCESS_CPU_NS,
  HOLDUP_STUCK_NS
};
/* Adds to a holdup_sign in the present slice of a worker that is open in this process. A backlog, a watermark, an
 * upload's or some work's age, an input's time, a request's times and a count of checkpoints are replaced instead. Any
 * thread may call this and holdup_frame. They take a lock, so call them a few times a slice at most. */
HOLDUP_API void holdup_vital(holdup_job* job, uint32_t worker, uint32_t sign, uint64_t value);
/* Where the worker's code is in the present slice, such as "JdbcSink.flush". */
HOLDUP_API void holdup_frame(holdup_job* job, uint32_t worker, const char* frame);
/* From now the worker is in planned work of this name, such as "checkpoint", or in none if the name is null or empty.
 * It records its runs and waits as ever. A job that planned work holds up has not stopped, has no straggler and does
 * not page, until the work outlasts `limit_ms`, or if that is 0 lasts far longer than it has before. Marks do not nest.
 * Any thread may call this, and it takes a lock, so that a full ring cannot lose the work's end. */
HOLDUP_API void holdup_planned(holdup_job* job, uint32_t worker, const char* name, uint64_t limit_ms);
/* A sample of the worker's whole stack, innermost frame first, each with its file and line where they are known.
 * frames[own] is the innermost of the job's own code. `remote` is the address that it is blocked on, or null. Take
 * about one a slice, at instants that do not depend on the work. One that falls in a wait is ignored, unless that is
 * for an outside system. Any thread may call this, and it takes a lock. */
HOLDUP_API void holdup_stack(holdup_job* job, uint32_t worker, const char* const* frames, uint32_t count, uint32_t own,
                             const char* remote);
/* The far end of the socket that this thread of the process is blocked on now, or else empty. `thread` is as
 * holdup_this_thread gives it. Writes and returns as snprintf does. */
HOLDUP_API size_t holdup_remote_address(int32_t thread, char* text, size_t size);
/* The kernel's signs of this worker are those of `thread`, whichever thread records for it. That is the kernel's number
 * for a thread of this process, as gettid or holdup_this_thread gives it; or 0, for the one that records; or
 * HOLDUP_NO_THREAD, if the caller gives a thread's signs itself with holdup_vital. */
HOLDUP_API void holdup_set_thread(holdup_worker* worker, int32_t thread);
HOLDUP_API int32_t holdup_this_thread(void);
/* The runtime has paused all of this process's workers, as for a collection (1), or lets them run (0). Say 0 at the
 * start, to show that pauses are watched for. Any thread may call it, and it takes no lock. */
HOLDUP_API void holdup_runtime_paused(holdup_job* job, int paused);

/* For a thread, such as a network thread, that sends messages of workers in this process. */
HOLDUP_API holdup_relay* holdup_relay_open(holdup_job* job);
HOLDUP_API void holdup_relay_send(holdup_relay* relay, uint32_t from, uint32_t to, uint32_t ch, uint64_t seq);
HOLDUP_API void holdup_relay_close(holdup_relay* relay);

/* The time that the _at calls take, in nanoseconds since the Unix epoch. One reading can stamp several events. */
HOLDUP_API int64_t holdup_now(holdup_job* job);
HOLDUP_API void holdup_run_at(holdup_worker* worker, int64_t t, holdup_op op, uint64_t records);
HOLDUP_API void holdup_add_records_at(holdup_worker* worker, int64_t t, uint64_t records);
HOLDUP_API void holdup_task_at(holdup_worker* worker, int64_t t, int64_t partition, int64_t round);
HOLDUP_API void holdup_wait_at(holdup_worker* worker, int64_t t, holdup_op op);
HOLDUP_API void holdup_wait_for_at(holdup_worker* worker, int64_t t, holdup_op op, holdup_op system);
HOLDUP_API void holdup_wait_on_at(holdup_worker* worker, int64_t t, holdup_op op, uint32_t on);
HOLDUP_API void holdup_wait_group_at(holdup_worker* worker, int64_t t, holdup_op op, uint32_t group, uint64_t seq);
HOLDUP_API void holdup_awaits_at(holdup_worker* worker, int64_t t, uint32_t from, uint32_t ch, uint64_t seq);
HOLDUP_API void holdup_send_at(holdup_worker* worker, int64_t t, uint32_t to, uint32_t ch, uint64_t seq);
HOLDUP_API void holdup_recv_at(holdup_worker* worker, int64_t t, uint32_t from, uint32_t ch, uint64_t seq);
HOLDUP_API void holdup_take_at(holdup_worker* worker, int64_t t, uint32_t producer, int64_t made_t);
HOLDUP_API void holdup_output_at(holdup_worker* worker, int64_t t);
HOLDUP_API void holdup_output_records_at(holdup_worker* worker, int64_t t, uint64_t records, int64_t input_t);
HOLDUP_API void holdup_backlog_at(holdup_worker* worker, int64_t t, uint64_t records);
HOLDUP_API void holdup_lost_at(holdup_worker* worker, int64_t t, uint64_t events);
HOLDUP_API void holdup_end_at(holdup_worker* worker, int64_t t);
HOLDUP_API void holdup_vital_at(holdup_job* job, uint32_t worker, int64_t t, uint32_t sign, uint64_t value);
HOLDUP_API void holdup_frame_at(holdup_job* job, uint32_t worker, int64_t t, const char* frame);
HOLDUP_API void holdup_planned_at(holdup_job* job, uint32_t worker, int64_t t, const char* name, uint64_t limit_ms);
HOLDUP_API void holdup_stack_at(holdup_job* job, uint32_t worker, int64_t t, const char* const* frames, uint32_t count,
                                uint32_t own, const char* remote);
HOLDUP_API void holdup_relay_send_at(holdup_relay* relay, int64_t t, uint32_t from, uint32_t to, uint32_t ch,
                                     uint64_t seq);

/* In a paced job: the worker has recorded everything before `t`, so slices that end by then may be shipped. */
HOLDUP_API void holdup_advance(holdup_worker* worker, int64_t t);
/* In a paced job: from the slice that holds `t`, the caller has added `offset_ns` to the worker's own clock. */
HOLDUP_API void holdup_set_clock(holdup_worker* worker, int64_t t, int64_t offset_ns, int64_t uncertainty_ns);
/* How many more events the ring takes now. A caller that can afford to wait uses this to drop nothing. */
HOLDUP_API uint32_t holdup_room(holdup_worker* worker);

#ifdef __cplusplus
}
#endif

#endif
