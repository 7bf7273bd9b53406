// Ordinary programs that are stopped, or that look at their own process.  Usage: stopped CASE JOB
// Each prints a line when it is ready for SIGTERM.
#include <fcntl.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csetjmp>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <holdup/holdup.hpp>
#include <string_view>
#include <thread>

// Stands for an allocator whose lock the interrupted thread holds.
thread_local bool allocator_is_locked = false;
volatile bool allocator_is_locked_for_all = false;
void lock_allocator() {
  if (allocator_is_locked) std::abort();
  while (allocator_is_locked_for_all) pause();
}
extern "C" {
// NOLINTBEGIN(bugprone-reserved-identifier)
void* __libc_malloc(size_t);
void* __libc_calloc(size_t, size_t);
void __libc_free(void*);
// NOLINTEND(bugprone-reserved-identifier)
void* malloc(size_t size) { return lock_allocator(), __libc_malloc(size); }
void* calloc(size_t count, size_t size) { return lock_allocator(), __libc_calloc(count, size); }
void free(void* memory) {
  if (memory != nullptr) lock_allocator(), __libc_free(memory);
}
}

namespace {

const char* job_name;
holdup_job* job;

holdup_worker* open_worker() {
  const holdup_options options{sizeof options, job_name, 1};
  job = holdup_open(&options);
  return holdup_worker_open(job, 0, nullptr, nullptr, nullptr);
}

void work(holdup_worker* worker) {
  holdup_output(worker);
  for (holdup_counters counters{.buffered = 1}; counters.buffered > 0; usleep(10'000))
    holdup_read_counters(job, &counters);
  if (write(STDOUT_FILENO, "ready\n", 6) < 0) std::abort();  // an exit that interrupted `puts` would flush it again
}

[[noreturn]] void work_for_ever(holdup_worker* worker) {
  work(worker);
  for (;;) pause();
}

void commit_at_end_of_input() {
  FILE* const input = popen("exec sleep 600", "r");
  holdup_worker* const worker = open_worker();
  sleep(5);
  work(worker);
  std::fgetc(input);
  std::puts("committed");
  _exit(0);
}

void exit_inside_allocator(int number) {
  allocator_is_locked = true;
  std::exit(128 + number);
}

void raise_again(int number) {
  std::signal(number, SIG_DFL);
  std::raise(number);
}

void kill_again(int number) {
  std::signal(number, SIG_DFL);
  kill(getpid(), number);
}

// As in a server, one thread waits for the signal.
void await_sigterm(std::string_view which) {
  sigset_t sigterm;
  sigemptyset(&sigterm);
  sigaddset(&sigterm, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &sigterm, nullptr);
  work(open_worker());
  int number = 0;
  sigwait(&sigterm, &number);
  if (which == "await-and-raise") raise_again(number);
  pthread_sigmask(SIG_UNBLOCK, &sigterm, nullptr);
  std::raise(number);
}

// It has no standard streams but one, and prints to them all the same.
void print_to_closed_streams(bool closes_them_late) {
  const auto close_streams = [] { close(STDIN_FILENO), close(STDERR_FILENO); };
  if (!closes_them_late) close_streams();
  const holdup_options options{sizeof options, job_name, 1};
  job = holdup_open(&options);
  if (closes_them_late) close_streams();
  holdup_worker* const worker = holdup_worker_open(job, 0, nullptr, nullptr, nullptr);
  const char text[200] = "secret";
  int printed = 0, taken = 0;
  for (int turn = 0; turn < 200; ++turn, usleep(10'000)) {
    holdup_run(worker, 0, 1);
    for (const int stream : {STDIN_FILENO, STDERR_FILENO}) {
      printed += static_cast<int>(write(stream, text, sizeof text) >= 0 || errno != EBADF);
      taken += static_cast<int>(fcntl(stream, F_GETFD) >= 0);
    }
  }
  std::printf("printed %d, left free %d\n", printed, static_cast<int>(closes_them_late && taken < 100));
  work_for_ever(worker);
}

// Its stack ends in a dummy return address, as those of coroutine libraries do.
void end_in_coroutine() {
  static std::jmp_buf scheduler;
  void (*const task)() = [] {
    holdup_worker* const worker = open_worker();
    holdup_end(worker);
    _longjmp(scheduler, 1);
  };
  if (_setjmp(scheduler) != 0) work_for_ever(holdup_worker_open(job, 0, nullptr, nullptr, nullptr));
#ifdef __x86_64__
  auto* const top = static_cast<std::uint64_t*>(std::aligned_alloc(16, 1 << 20)) + (1 << 17) - 17;
  *top = 0xdeaddeaddeaddead;
  asm volatile("mov %0, %%rsp; jmp *%1" : : "r"(top), "r"(task) : "memory");
#endif
  task();
}

void look_around() {
  std::signal(SIGCHLD, [](int) { std::puts("SIGCHLD"); });
  pthread_atfork([] { std::puts("fork"); }, nullptr, nullptr);
  int ends[2];
  std::printf("pipe %d\n", pipe(ends));
  open_worker();
  close(ends[1]);
  char byte;
  std::printf("read %zd, wait %d\n", read(ends[0], &byte, 1), waitpid(-1, nullptr, __WALL | WNOHANG));
  holdup_close(job, 2000, nullptr);
  std::printf("wait %d\n", waitpid(-1, nullptr, __WALL));
  work_for_ever(open_worker());
}

}  // namespace

int main(int, char** arguments) {
  const std::string_view which = arguments[1];
  job_name = arguments[2];
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  if (which.starts_with("exit")) std::signal(SIGTERM, exit_inside_allocator);
  if (which == "raise-again") std::signal(SIGTERM, raise_again);
  if (which == "kill-again") std::signal(SIGTERM, kill_again);
  if (which == "exit-with-one-arena") {
    std::signal(SIGTERM, [](int number) { allocator_is_locked_for_all = true, exit_inside_allocator(number); });
  }
  if (which == "exit-with-statics") {
    static holdup::Job kept(job_name, 1);
    job = kept.get();
    work_for_ever(holdup_worker_open(job, 0, nullptr, nullptr, nullptr));
  }
  if (which == "fail-with-statics") {
    static holdup::Job kept(job_name, 2);
    static holdup::Worker worker = kept.worker(0);
    thread_local holdup::Worker own = kept.worker(1);
    job = kept.get();
    work(worker.get());
    return 3;
  }
  if (which == "exit-after-close") {
    holdup_abandon(open_worker());
    holdup_close(job, 10'000, nullptr);
    job = nullptr;
    work_for_ever(nullptr);
  }
  const rlimit none{0, 0};
  if (which == "no-files") setrlimit(RLIMIT_FSIZE, &none);
  if (which == "subreaper") prctl(PR_SET_CHILD_SUBREAPER, 1);
  if (which == "pipeline") std::thread(commit_at_end_of_input).join();
  if (which.starts_with("await")) await_sigterm(which);
  if (which.starts_with("no-streams")) print_to_closed_streams(which.ends_with("later"));
  if (which == "coroutine") end_in_coroutine();
  if (which == "look-around" || which == "subreaper") look_around();
  if (which != "forking") work_for_ever(open_worker());
  for (work(open_worker());; wait(nullptr)) {
    if (fork() == 0) _exit(0);
  }
}
