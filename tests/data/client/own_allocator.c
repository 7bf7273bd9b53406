// A program whose allocator is locked across a fork, as jemalloc and tcmalloc are. It registers those handlers "before"
// or "after" it opens a job, but in either case after the library was loaded. Prints how many forks took over a second,
// and how many events were not delivered.
#include <holdup/holdup.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

void* __libc_malloc(size_t size);
void __libc_free(void* block);

static pthread_mutex_t heap = PTHREAD_MUTEX_INITIALIZER;
static void lock(void) { pthread_mutex_lock(&heap); }
static void unlock(void) { pthread_mutex_unlock(&heap); }

void* malloc(size_t size) {
  lock();
  void* block = __libc_malloc(size);
  unlock();
  return block;
}

void free(void* block) {
  lock();
  __libc_free(block);
  unlock();
}

static double seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  if (strcmp(argv[1], "before") == 0) pthread_atfork(lock, unlock, unlock);
  holdup_options options = {sizeof options, argv[1], 1};
  holdup_job* job = holdup_open(&options);
  holdup_worker* worker = holdup_worker_open(job, 0, NULL, NULL, NULL);
  if (strcmp(argv[1], "after") == 0) pthread_atfork(lock, unlock, unlock);
  int slow = 0;
  for (int forks = atoi(argv[2]); forks > 0; --forks) {
    holdup_output(worker);
    usleep(1000);
    const double before = seconds();
    const pid_t child = fork();
    if (child == 0) _exit(0);
    slow += seconds() - before > 1;
    int status = -1;
    if (waitpid(child, &status, 0) < 0 || status != 0) return 1;
  }
  holdup_counters counters;
  holdup_close(job, 20000, &counters);
  printf("%d %d\n", slow, (int)(counters.recorded - counters.acknowledged));
}
