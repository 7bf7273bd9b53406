// The file in which torchrun tells its scheduler why it failed. It exits with 1 both when it is stopped by its own
// process id and when it crashes, and nothing else tells the two apart.
#pragma once

#include <sys/types.h>

#include <filesystem>

namespace holdup::launcher {

class ErrorFile {
 public:
  // The one that $TORCHELASTIC_ERROR_FILE names, or else a new name in the temporary directory, if that is writable.
  ErrorFile();

  void introduce() const;
  // Whether that process has written, since this was made, that it had a signal which means a stop.
  bool tells_of_stop(pid_t process) const;
  // Unless it is the user's.
  void remove() const;

 private:
  std::filesystem::path path_;
  bool is_own_ = false;
  std::filesystem::file_time_type written_before_;
};

}  // namespace holdup::launcher
