// A process that stands beside the command, so that the launcher can tell which signals the command has had already.
//
// A signal does not say whether it was sent to a process group, or to each process of a service. The witness is in the
// command's process group and control group and shows the command's words, so such a signal reaches it too. It has
// neither the launcher's words nor its executable, so a signal that is sent by those does not. It also does what a
// suspended launcher cannot: it passes on a SIGSTOP, and continues the launcher when the command goes on.
#pragma once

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

  // All signals must be blocked. Of this process's `arguments`, the command's begin at `first`. If no process can be
  // started, it sees nothing. Start it before the command, so that the command is the newest process with its words.
  Witness(const std::vector<std::string>& arguments, std::size_t first);
  Witness(const Witness&) = delete;
  ~Witness();

  // A witness runs this program again, with the same arguments. Returns only if this process is no such.
  static void serve_if_one(const std::vector<std::string>& arguments, std::size_t first);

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
  Helper helper_;
};

}  // namespace holdup::launcher
