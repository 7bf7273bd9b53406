#pragma once

#include <array>
#include <csignal>
#include <cstdint>
#include <string_view>

#include "base/units.hpp"

namespace holdup {

// While this lives on a thread's stack, a crash of that thread leaves a note in a file, and then ends the process as it
// would have. A fault or an abort is a crash. A signal from another process is not, whichever signal it is.
class LastWords {
 public:
  struct Note {
    int descriptor = -1;
    std::int64_t offset = 0;
    std::string_view bytes;
  };

  // The note must outlive this. With none it does nothing.
  explicit LastWords(const Note* note);
  LastWords(const LastWords&) = delete;
  ~LastWords();

  // This thread's note, if any, for a thread that is to work on its behalf.
  static const Note* current();

 private:
  const Note* note_;
  const Note* outer_note_;
  stack_t outer_stack_{};
  std::array<char, 64 * kKiB> stack_;  // for the handler, as the crash may be a stack overflow
};

}  // namespace holdup
