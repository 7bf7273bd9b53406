// The half of `holdup run` that tells the cluster how the command ended.
//
// It is a process of its own, in a session of its own, because supervisors such as mpirun kill a whole process group
// moments after they have asked it to stop. It gathers the accounts of the job handles that the command's processes
// open (client/process/launcher_link.hpp), and speaks for each once the command has ended and the handle's connection
// has closed. It holds none of the command's files, and is gone within about a minute of the command.
#pragma once

#include <chrono>
#include <string>

#include "base/descriptor.hpp"

namespace holdup::cli {

class ExitReporter {
 public:
  // Forks, so the caller must have no other thread. Throws Error.
  ExitReporter();

  // For $HOLDUP_LAUNCHER.
  const std::string& name() const { return name_; }
  // The command has been sent SIGHUP, SIGINT or SIGTERM.
  void note_stop_signal(int signal) const;
  // `status` is as `wait` gives it. Returns why the cluster has not been told within `patience`, or nothing.
  std::string report(pid_t command, int status, std::chrono::milliseconds patience) const;

 private:
  std::string name_;
  Descriptor line_;
};

}  // namespace holdup::cli
