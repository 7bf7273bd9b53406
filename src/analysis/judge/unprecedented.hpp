// Which suspects need not wait to be told from what comes and goes.
//
// A test waits because a suspect may pass, as others have. But those speak only against their own *sort* of trouble,
// and only up to their own size: machines that lose time to their hosts say nothing against a hot key or a slow link.
#pragma once

#include "analysis/judge/symptom.hpp"

namespace holdup::analysis {

// What is remembered of a suspect that names a machine, in case it passes.
RunnerUp as_runner_up(const Case& now, const Finding& suspect);

// A confirmed fault did not pass by itself, so it sets no precedent in `next.noise`.
void forget_confirmed(const Case& now, Past& next);

// Whether it newly costs about a fifth, is at least twofold, and far worse than any other of its sort, in this window
// or lately. `track` is its own.
bool is_unprecedented(const Case& now, const Finding& suspect, const Track& track, const Past& next);

// Whether this one window has shown such a suspect again and again, up to its end, as the parts of two windows would.
// `evidence` is what the window gives for its cost.
bool is_sustained(const Case& now, const Symptom& symptom, const Finding& suspect, Ratio evidence);

}  // namespace holdup::analysis
