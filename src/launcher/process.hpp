// What Linux shows of a process that need not be a child.
#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "base/descriptor.hpp"
#include "client/vitals/kernel_file.hpp"

namespace holdup::launcher {

// Without /proc, or with that of another PID namespace, each answer is false or 0.
class Process {
 public:
  explicit Process(pid_t id);

  pid_t id() const { return id_; }
  bool is_visible() const { return static_cast<bool>(stat_); }
  bool is_suspended() const;
  bool is_gone() const { return is_visible() && (fields().empty() || dying_status()); }
  pid_t parent() const;
  bool catches(int signal) const;
  // As `wait` gives it, from when the process begins to exit until its parent collects it.
  std::optional<int> dying_status() const;

 private:
  std::string_view fields() const;
  std::int64_t field(std::size_t place) const;

  pid_t id_;
  client::KernelFile stat_;
};

// The nearest first.
std::vector<pid_t> ancestors(pid_t id);

// Learns how a process ends. Before Linux 6.15, a parent that collects the process at once may leave nothing to learn.
class EndWatch {
 public:
  explicit EndWatch(pid_t id);

  // It becomes readable when the process has exited. Negative once that has been seen, and before Linux 5.3.
  int descriptor() const { return handle_.number(); }
  // Call this when the descriptor is readable.
  void note_exit();
  // Call this when one of the process's files has closed, which an exit does a moment before the parent hears of it.
  void look();
  // As `wait` gives it.
  std::optional<int> status() const { return status_; }

 private:
  Process process_;
  Descriptor handle_;
  bool shows_status_;  // /proc gives 0 for a process that may not be inspected
  std::optional<int> status_;
};

}  // namespace holdup::launcher
