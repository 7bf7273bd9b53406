/* Reads a job's time from any thread, with no lock, while another thread may be closing the job. */
#include <sched.h>
#include <stdalign.h>
#include <stdatomic.h>
#include <stdlib.h>

#include "native.h"

enum { kCounts = 32 };

/* A reader may come at any time, so a clock is never freed. */
typedef struct {
  _Atomic(holdup_job*) job;
  /* How many threads are reading it. There are many counts, so that threads seldom share a cache line. */
  struct {
    alignas(64) atomic_int readers;
  } counts[kCounts];
} Clock;

static atomic_uint threads;
static _Thread_local unsigned thread_number;

NATIVE(jlong, openClock, jlong job) {
  Clock* clock = aligned_alloc(alignof(Clock), sizeof *clock);
  if (clock != NULL) *clock = (Clock){.job = (holdup_job*)job};
  return (jlong)clock;
}

NATIVE(jlong, now, jlong handle) {
  Clock* clock = (Clock*)handle;
  /* Later readers stay out of the counts, or those might never fall to zero. */
  if (clock->job == NULL) return 0;
  if (thread_number == 0) thread_number = ++threads;
  atomic_int* readers = &clock->counts[thread_number % kCounts].readers;
  ++*readers;
  const jlong now = holdup_now(clock->job);
  --*readers;
  return now;
}

NATIVE(void, stopClock, jlong handle) {
  Clock* clock = (Clock*)handle;
  clock->job = NULL;
  for (int i = 0; i < kCounts; ++i) {
    while (clock->counts[i].readers != 0) sched_yield();
  }
}
