// Step 1: how the job is doing, against its own past.
// It is derived in one place, from the throughput, latency and backlog that measures/ gives.
#pragma once

#include <optional>
#include <set>

#include "analysis/judge/measures/flow.hpp"

namespace holdup::analysis {

struct Symptom {
  std::optional<Ratio> throughput, latency;  // times the usual
  std::optional<Nanos> since_output;
  // The part of the job's time that is lost, if it has a past, and as far as the past's own range does not cover it.
  std::optional<Ratio> harm;
  Ratio sure_harm = 0;        // the same, allowing for the noise in latency
  Ratio strain = 0;           // the same, without allowing for a rise in the load
  Ratio shortfall = 0;        // and without allowing for the past's range, which one window may fall in by chance
  std::set<WorkerId> halted;  // the crews whose outputs, messages or waits are overdue
  Nanos halted_for = 0;
  std::set<WorkerId> at_ease;     // the crews that owe no output: they have no input, or get on with what they have
  bool stopped = false;           // those crews are most of the job
  Ratio below_worst = 0;          // how many times slower it is than at its worst lately
  Ratio slowdown = 0;             // the part of `sure_harm` that is in throughput
  Ratio drift = kOne;             // of a job that is flat out: the usual throughput, times what it once was
  Ratio latency_drift = kOne;     // the usual told latency likewise, if that has grown markedly at no higher a load
  bool unsettled = false;         // it is new to its phase, so its speed says nothing
  bool in_doubt = false;          // and that speed has halved, with the same operators
  bool runs_are_phases = false;   // so a long run may be the whole of one
  bool within_a_wake_up = false;  // it keeps up, and its paths have grown by no more than a wait for a core
  std::map<std::string, std::int64_t> measures;
  bool counted = false;                         // its throughput is of records, and not of outputs or messages
  bool told_latency = false;                    // its outputs say so themselves
  std::optional<Ratio> of_records, of_outputs;  // the rates of a stream's input and of outputs, times the usual
  Ratio results_counted = kOne;                 // the part of the told results that its throughput is of
  Flow flow;
  bool keeps_up = false;        // over whole batches, it has time to spare and does all that it is given
  bool has_more_input = false;  // and a record costs no more than usual
  bool recovers = false;        // it is no slower than usual, and works off a backlog that it does not usually have

  bool is_unheard_of() const { return below_worst >= kOverdue; }
  bool is_slower() const { return harm >= beyond(kNotable, kOne); }
};

// Brings the latest slices in `next.job` up to date.
Symptom measure_symptom(const Case& now, Past& next);

// What the sources read, times the usual; or 0 if they count no records.
Ratio intake_of_sources(const Case& now);

// Whether the job has a past, in all of which it had more to do than it could.
bool never_kept_up(const Case& now);

// Whether the job has had a rate of outputs for many steps, in this launch or an earlier one.
bool knows_its_outputs(const JobPast& job);

// Whether the window may be the beginning of a fault.
bool is_suspicious(const Symptom& symptom, const Past& next);

// Whether a slowness has lasted, and no new suspect gains evidence fast enough to be accused within kMemory steps.
bool has_begun_nothing(const Case& now, const Past& next);

// Adds the window to the job's past. One that looks slower is trusted only once it has turned out to begin nothing.
void learn_symptom(const Case& now, const Symptom& symptom, bool harmed, Past& next);

}  // namespace holdup::analysis
