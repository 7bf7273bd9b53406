// A process that stands beside the command, so that the launcher can tell which signals the command has had already.
//
// A signal does not say whether it was sent to a process group, or to each process of a service. The witness is in the
// command's process group and control group and shows the command's words, so such a signal reaches it too. It also
// does what a suspended launcher cannot: it passes on a SIGSTOP, and continues the launcher when the command goes on.
#pragma once

#include <string_view>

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

  // All signals must be blocked. `own_words` are those of this process's command line before the command's. If no
  // process can be started, it sees nothing. Start it before the command, so that the command is the newest process
  // with its words.
  explicit Witness(std::span<char> own_words);
  Witness(const Witness&) = delete;
  ~Witness();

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
