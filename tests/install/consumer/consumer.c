/* Four threads take steps and meet at a barrier after each. Worker 2 needs five times as long for the same work. */
#include <holdup/holdup.h>
#include <pthread.h>
#include <unistd.h>

enum { WORKERS = 4, SLOW_WORKER = 2, STEPS = 100, STEP_US = 10000, RECORDS = 100, FLUSH_MS = 30000 };

static holdup_job* job;
static pthread_barrier_t barrier;

static void* work(void* argument) {
  const uint32_t number = *(const uint32_t*)argument;
  const holdup_op solve = holdup_operator(job, "solve");
  holdup_worker* worker = holdup_worker_open(job, number, NULL, NULL, NULL);
  for (int step = 0; step < STEPS; ++step) {
    holdup_run(worker, solve, RECORDS);
    usleep(number == SLOW_WORKER ? 5 * STEP_US : STEP_US);
    holdup_wait_group(worker, solve, 0, step);
    pthread_barrier_wait(&barrier);
  }
  holdup_end(worker);
  return NULL;
}

int main(void) {
  const holdup_options options = {.size = sizeof options, .job = "consumer", .workers = WORKERS};
  job = holdup_open(&options);
  pthread_barrier_init(&barrier, NULL, WORKERS);
  pthread_t threads[WORKERS];
  uint32_t numbers[WORKERS];
  for (uint32_t i = 0; i < WORKERS; ++i) {
    numbers[i] = i;
    pthread_create(&threads[i], NULL, work, &numbers[i]);
  }
  for (uint32_t i = 0; i < WORKERS; ++i) pthread_join(threads[i], NULL);
  holdup_counters counters;
  holdup_close(job, FLUSH_MS, &counters);
  return counters.acknowledged == counters.recorded ? 0 : 1;
}
