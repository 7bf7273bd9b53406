/* Reads a job's time from any thread, with no lock, while another thread may be closing the job. */
#include <sched.h>
#include <stdalign.h>
#include <stdatomic.h>
#include <stdlib.h>

#include "native.h"

/* A job's clock is a pointer to it. A reader may come at any time, so those eight bytes are never freed. */
typedef _Atomic(holdup_job*) Clock;

/* How many threads are reading any clock. There are many counts, so that threads seldom share a cache line. */
enum { kCounts = 256 };
static struct {
  alignas(64) atomic_int readers;
} counts[kCounts];
static atomic_uint threads;
static _Thread_local atomic_int* own_count;

NATIVE(jlong, openClock, jlong job) {
  Clock* clock = malloc(sizeof *clock);
  if (clock != NULL) atomic_init(clock, (holdup_job*)job);
  return (jlong)clock;
}

NATIVE(jlong, now, jlong clock) {
  if (own_count == NULL) own_count = &counts[threads++ % kCounts].readers;
  ++*own_count;
  const jlong now = holdup_now(*(Clock*)clock);
  --*own_count;
  return now;
}

NATIVE(void, stopClock, jlong clock) {
  *(Clock*)clock = NULL;
  for (int i = 0; i < kCounts; ++i) {
    while (counts[i].readers != 0) sched_yield();
  }
}
