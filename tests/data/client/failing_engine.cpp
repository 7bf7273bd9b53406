// A library whose static object ends a worker, with much on its stack. A program that calls it need not link holdup.
#include <cstdio>
#include <cstdlib>
#include <holdup/holdup.hpp>

struct Engine {
  ~Engine() {
    char line[65536] = "stops";
    worker.end();
    std::puts(line);
  }
  holdup::Job job{"failing-engine", 1};
  holdup::Worker worker = job.worker(0);
};

extern "C" void fail() {
  static Engine engine;
  engine.worker.output();
  std::exit(1);
}
