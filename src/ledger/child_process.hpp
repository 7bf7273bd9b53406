#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/units.hpp"

namespace holdup::ledger {

// A program that cannot outlive this object, nor this process even if that is killed. Thread-safe.
class ChildProcess {
 public:
  struct Options {
    std::vector<std::string> argv;                        // the first is the program's path
    std::optional<std::vector<std::string>> environment;  // by default, this process's
    std::filesystem::path directory = ".";
    std::filesystem::path log;  // takes its output, with the 4 MiB before it in a second file; may be empty
    Nanos timer_slack = 0;      // how late its sleeps may end; by default, as this process's
  };

  struct Exit {
    int code = 0;
    int signal = 0;
    std::string first_lines, last_line;  // of its output

    std::string describe() const;
  };

  // Throws Error if the program cannot be started.
  explicit ChildProcess(Options options);
  ~ChildProcess();

  int pid() const { return pid_; }
  void send_signal(int signal) const;
  // Nothing while it runs.
  std::optional<Exit> exit() const;

 private:
  void attend(int output, const std::function<void(std::string_view)>& log);

  int pid_ = 0;
  mutable std::mutex mutex_;
  std::optional<Exit> exit_;
  std::thread thread_;  // starts the child and lives as long, since the kernel's death signal follows the thread
};

}  // namespace holdup::ledger
