// A process that stands beside the command, so that the launcher can tell which signals the command has had already.
//
// A signal does not say whether it was sent to a process group, or to each process of a service. The witness is in the
// command's process group and control group and shows the command's words, so such a signal reaches it too. It has
// neither the launcher's words nor its executable, so a signal that is sent by those does not. It also does what a
// suspended launcher cannot: it passes on a SIGSTOP, and continues the launcher when the command goes on.
#pragma once

#include <unistd.h>

#include <string>

#include "launcher/helper.hpp"

namespace holdup::launcher {

class Witness {
 public:
  // Among the sightings: the command is in another process group than the launcher. It is said again and again.
  static constexpr int kApart = 0;

  struct Sighting {
    int signal = 0;
    pid_t sender = 0;
  };

  // Of this process's `arguments`, the command's begin at `first`. Throws Error.
  Witness(const std::vector<std::string>& arguments, std::size_t first) : arguments_(arguments), first_(first) {}

  // The witness's process runs this program again, with the same arguments. Returns only in any other process.
  static void serve_if_one(const std::vector<std::string>& arguments, std::size_t first);

  // In a child of the launcher, which has to end the process that this returns. So the command is the launcher's only
  // child with another executable. All signals must be blocked. If it returns 0, the witness sees nothing.
  pid_t start();
  // In the launcher, before it starts the command, so that the command is the newest process with its words.
  void await_start();
  // It sees nothing before this.
  void stand_beside(pid_t command) const;
  int descriptor() const { return helper_.line.number(); }
  pid_t process() const { return helper_.process; }
  // The signals that it has had since the last call, but for the launcher's. `to_the_present` waits until it has told
  // of all.
  std::vector<Sighting> take_sightings(bool to_the_present);
  // The launcher is about to suspend itself, as the command is suspended. Returns whether the witness will continue it.
  bool expect_suspension() const;
  // It may have been suspended along with the launcher.
  void resume() const;

 private:
  const std::vector<std::string>& arguments_;
  const std::size_t first_;
  const pid_t launcher_ = getpid();
  Helper helper_;
};

}  // namespace holdup::launcher
