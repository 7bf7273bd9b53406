#include "sim/overload.hpp"

namespace holdup::sim {

void Overload::sustain() {
  Random& random = cluster_.stage.random;
  if (survey_time_ + blob_time_ == 0 || random.one_in(100)) {
    // A peer has a slice to survey this often, and two to take. A process runs about two workers.
    const Nanos turn = kSliceLength * std::ssize(cluster_.members());
    const std::int64_t percent = random.between(120, 400);
    const std::uint64_t short_of = random.between(1, 3);
    survey_time_ = (short_of & 1U) != 0 ? turn * percent / 100 : 0;
    blob_time_ = (short_of & 2U) != 0 ? turn * percent / 400 : 0;
    cluster_.stage.tell("a survey takes {} ms, and a segment {} ms", survey_time_ / kMillisecond,
                        blob_time_ / kMillisecond);
  }
  apply();
}

void Overload::end() {
  survey_time_ = blob_time_ = 0;
  apply();
}

void Overload::apply() {
  for (Machine* machine : cluster_.members()) {
    if (machine->boot() != nullptr) machine->boot()->loop.survey_time = survey_time_;
  }
  for (const Job& job : cluster_.jobs) {
    for (const History::Process& process : cluster_.oracle.history(job.name).processes)
      cluster_.stage.fabric.blob_time[process.address] = blob_time_;
  }
}

}  // namespace holdup::sim
