// A library of the job's that watches `raise` and `kill` itself, and with -DPROGRAM a program that calls them.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <holdup/holdup.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

#ifdef PROGRAM
static void handle(int number) { printf("handled %d\n", number); }

static void show(int result) {
  printf("%d, errno %d\n", result, errno);
  errno = EDOM;
}

int main(void) {
  const holdup_options options = {sizeof options, "own-signals", 1};
  holdup_worker* const worker = holdup_worker_open(holdup_open(&options), 0, NULL, NULL, NULL);
  int status = 0;
  if (vfork() == 0) _exit(raise(SIGTERM));
  wait(&status);
  printf("the child's status is %d\n", status);
  signal(SIGTERM, handle);
  errno = EDOM;
  show(raise(SIGTERM));
  show(kill(getpid(), SIGTERM));
  show(raise(0));
  show(raise(-1));
  show(kill(getpid(), -1));
  holdup_end(worker);
}
#else
int raise(int number) {
  printf("raise %d\n", number);
  return ((int (*)(int))dlsym(RTLD_NEXT, "raise"))(number);
}

int kill(pid_t target, int number) {
  printf("kill %d\n", number);
  return ((int (*)(pid_t, int))dlsym(RTLD_NEXT, "kill"))(target, number);
}
#endif
