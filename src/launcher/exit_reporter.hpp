// The part of the launcher that tells the cluster how the command's recording processes end.
//
// It is a process of its own, in a session of its own, because supervisors such as mpirun kill a whole process group
// moments after they have asked it to stop. It gathers the accounts of the job handles that the command's processes
// open (client/process/launcher_link.hpp), and speaks for each once its connection has closed and its end is known
// (endings.hpp). It is gone within about a minute of the command, or 2 s if it is sent SIGTERM.
#pragma once

#include <string>

#include "launcher/error_file.hpp"
#include "launcher/witness.hpp"

namespace holdup::launcher {

class ExitReporter {
 public:
  // All signals must be blocked. Forks, so the caller must have no other thread. It is the witness's parent, and
  // ends that with the command. Throws Error.
  explicit ExitReporter(Witness& witness);

  // Sets the variables by which the command's processes reach it.
  void introduce() const;
  void note_start(pid_t command) const;
  // As for Endings.
  void note_stop_signal(int signal) const;
  void note_sweep() const;
  // mpirun begins to end its ranks with that. A second Ctrl-C has it exit before its SIGTERM, and they then fail.
  void note_mpiruns_sigcont(pid_t sender) const;
  // `status` is as `wait` gives it. Returns why the cluster has not been told, within `patience`, or nothing.
  std::string report(int status, std::chrono::milliseconds patience) const;

 private:
  std::string name_;
  ErrorFile error_file_;
  Helper helper_;
};

}  // namespace holdup::launcher
