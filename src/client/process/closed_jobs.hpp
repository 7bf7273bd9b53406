// The jobs that this process has closed with lives in doubt. A failure opens them again, to revise those.
#pragma once

#include <string>

#include "client/recording/doubts.hpp"
#include "holdup/holdup.h"

namespace holdup::client {

// What it takes to open a job again.
class JobSettings {
 public:
  explicit JobSettings(const holdup_options& options);

  const std::string& job() const { return job_; }
  holdup_options options() const;  // they point into this

 private:
  std::string job_, run_, cluster_, credentials_;
  std::uint32_t workers_;
};

struct ClosedJob {
  JobSettings settings;
  Doubts::ByWorker doubts;
};

// Both inside the fork gate. A job that is opened speaks for itself, so what the last of its name left is forgotten.
void remember_closed_job(ClosedJob closed);
void forget_closed_job(const std::string& job);
// Those with a life that would be revised to this state.
std::vector<ClosedJob> take_closed_jobs(wire::LifeState state);

}  // namespace holdup::client
