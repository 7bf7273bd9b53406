// What the slices of a run have answered. The judge reads nothing else, so a tape lets another judge see the same run
// for a small part of the CPU time. It is of no use once the engine asks other questions.
#pragma once

#include <fstream>
#include <map>

#include "analysis/engine.hpp"

namespace holdup::noisy {

struct Second {
  std::string log;  // a line of JSON
  Nanos sealed = 0;
  analysis::WindowSpec spec;
  std::vector<std::vector<std::string>> questions, answers;  // by round

  MSGPACK_DEFINE(log, sealed, spec, questions, answers)
};

// Puts each window's questions to its slices, and to those before it.
class Examiner {
 public:
  void examine(analysis::SealedWindow window, Second& second);

 private:
  std::map<SliceId, analysis::Slice> slices_;
};

// Throws Error if the engine has other questions.
std::string report_on(const Second& second, std::string_view previous);

void write(std::ostream& tape, const Second& second);
// False at the tape's end.
bool read(std::istream& tape, Second& second);

}  // namespace holdup::noisy
