/* Stops the binding's clocks while a reader is held up in the middle of its call, as if it had lost its core. */
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <unistd.h>

#include "native.h"

static sem_t entered, released;
static char jobs[2];

int64_t holdup_now(holdup_job* job) {
  sem_post(&entered);
  sem_wait(&released);
  usleep(100000);
  puts("read");
  return 1;
}

static void* read_clock(void* clock) { return (void*)Java_holdup_Native_now(NULL, NULL, (jlong)clock); }

int main(void) {
  const jlong busy = Java_holdup_Native_openClock(NULL, NULL, (jlong)&jobs[0]);
  const jlong idle = Java_holdup_Native_openClock(NULL, NULL, (jlong)&jobs[1]);
  sem_init(&entered, 0, 0);
  sem_init(&released, 0, 0);
  pthread_t reader;
  pthread_create(&reader, NULL, read_clock, (void*)busy);
  sem_wait(&entered);
  Java_holdup_Native_stopClock(NULL, NULL, idle);
  puts("idle");
  sem_post(&released);
  Java_holdup_Native_stopClock(NULL, NULL, busy);
  puts("busy");
  return read_clock((void*)busy) != NULL;
}
