// Steps 5 and 6: one cumulative sum (CUSUM) for each suspect starts and ends its accusation, in units of the job's
// step.
//
// Each step adds the logarithm of what the suspect cost the job, over an allowance. New excess costs what the symptom
// bears out. Noise is excess that comes and goes in other suspects; a runner-up that stays is not noise.
#pragma once

#include "analysis/judge/symptom.hpp"

namespace holdup::analysis {

// The part of the job's time that is put down to a suspect.
Ratio cost_of(const Finding& suspect, const Symptom& symptom);

// Whether it is a worker or a machine that has newly become twice as slow as its like, or worse.
bool is_newly_gross(const Finding& suspect);

// Adds a window's `weight` to a test. It has `passed` from kAlarm on, until the `doubt` since then reaches `clear`.
void step_test(Nanos length, Ratio weight, int span, Ratio clear, Ratio& evidence, Ratio& doubt, bool& passed);

// Brings the tracks and the noise in `next` up to this window. `suspects` are in order of cost.
void test_suspects(const Case& now, const Symptom& symptom, const std::vector<Finding>& suspects, Past& next);

// Whether its fault seems to be over, though its test has not cleared it yet. Costs and the job's harm outlast a fault
// by some steps, but vital signs are measured anew in each window.
bool has_lapsed(const Case& now, const Track& track);

// Virtual cores are slow in turn. Whether this is such a spell: in a flat-out job that is as fast as ever, or still
// young in a job whose spells have passed by themselves before.
bool is_usual_spell(const Track& track, const Symptom& symptom, const Past& next);

}  // namespace holdup::analysis
