// Whether the job is harmed, whoever is to blame.
//
// The symptom is one window's measurement, and is noisy. The job is *harmed* once a sequential test on it has passed,
// and until that test clears it. While it is harmed nothing becomes its usual, however long that lasts, and it is never
// `fine`. If nothing is named meanwhile, the verdict is `unexplained`, unless the job is catching up after a fault.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// Brings `next.harm` up to this window.
void test_harm(const Case& now, const Symptom& symptom, Past& next);

// The finding for a harm that nothing accounts for.
Finding as_unexplained(const Past& next, const Symptom& symptom);

// For a window that says too little of the job. The next all-clear then needs some steps of evidence.
void lose_sight(Past& next);

// Sets `health`, `loss`, `keeps_up` and `catches_up` in a verdict that is otherwise whole.
void assess_health(const Case& now, Verdict& verdict);

}  // namespace holdup::analysis
