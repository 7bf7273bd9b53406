// `holdup run` and `holdup-run`: runs a command, and tells the cluster how its recording processes end.
#pragma once

#include <string>
#include <vector>

namespace holdup::launcher {

inline constexpr const char* kSummary = "Run a job's process, and tell the cluster how it ends";
inline constexpr const char* kDescription =
    R"(The command gets each signal once, keeps its terminal and job control, and gives the launcher its status. The launcher
speaks for every process of the command on this machine that records, and needs no settings of its own.

A stop by SIGHUP, SIGINT or SIGTERM then pages nobody, while a crash, a failing exit or the loss of the machine does.
The program holdup-run does the same, and comes with the library.

Examples:
  holdup run -- python train.py
  mpirun -n 8 holdup-run -- lmp -in in.melt)";

// `arguments` are all this process's own. The command begins at `first`, or after a "--" there, and is not empty.
// Returns the status to exit with, unless a signal has killed the command. The caller must have no other thread.
int launch(const std::vector<std::string>& arguments, std::size_t first);

}  // namespace holdup::launcher
