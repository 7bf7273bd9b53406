#pragma once

#include <map>
#include <set>

#include "accuracy/trial.hpp"
#include "analysis/engine.hpp"

namespace holdup::early_accuracy {

using Workers = std::set<WorkerId>;

// Whose segments have not arrived, from which slice on.
struct Delay {
  Workers workers;
  SliceId from = 0;
};

// A simulated job's segments, whose windows can be analysed again and again with some of them held back.
class RecordedJob {
 public:
  RecordedJob(const accuracy::Trial& trial, std::size_t most_windows);

  const std::vector<analysis::WindowSpec>& specs() const { return specs_; }
  // Those of the delayed workers that the window lacks a segment of.
  Workers held_back(WindowId window, const Delay& delay);
  std::string report(const analysis::WindowSpec& spec, const std::string& previous, const Delay& delay = {});

 private:
  struct Answered {
    std::unique_ptr<analysis::Slice> slice;
    std::map<std::string, std::string> answers;
  };

  const std::string& answer(const analysis::Question& question, const Delay& delay);

  std::vector<analysis::WindowSpec> specs_;
  std::map<SliceId, std::vector<Blob>> segments_;
  std::map<SliceId, Answered> whole_, partial_;
  Workers lacking_;  // in the latter
};

}  // namespace holdup::early_accuracy
