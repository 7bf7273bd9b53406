// Draws, saves, forks and fails, with a secret in its arguments, keys and error.  Usage: ordinary SECRET
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <fstream>
#include <holdup/holdup.hpp>
#include <iostream>

void work(const char* secret) {
  holdup::Job job("ordinary-cpp", 1);
  holdup::Worker worker = job.worker(0);
  for (int step = 0; step < 30; ++step, usleep(50'000)) {
    worker.run(job.op("draw"), 1);
    worker.key(job.op("draw"), secret);
    std::ofstream(std::to_string(step)) << std::rand() << ' ' << drand48();
    worker.output();
  }
  int status = 0;
  if (fork() == 0) _exit(7);
  wait(&status);
  std::cout << status;
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  for (int number = 1; number < NSIG; ++number) {
    struct sigaction action {};
    sigaction(number, nullptr, &action);
    std::cout << ' ' << (action.sa_handler == SIG_DFL) << sigismember(&blocked, number);
  }
  throw std::runtime_error(secret);
}

int main(int, char** arguments) try { work(arguments[1]); } catch (const std::exception& error) {
  std::cerr << error.what();
  return 1;
}
