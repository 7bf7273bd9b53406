// A *recess* is a stop or a burst that passes by itself and names no machine, such as a checkpoint. It is the job's
// habit once it has returned about as soon as it first came.
//
// A habitual stop in operators of its own is an *interlude*. It says nothing of the job's ordinary work, so nothing is
// learnt from it and nothing is forgotten in it. In particular, a fault that goes on stays the verdict. A job may have
// several, each at its own times. A habitual lull in its input is one too.
//
// A stop in the job's ordinary work may be an outage, however punctual it is. It stays a lead.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// Sets `in_recess` and `in_interlude`, and makes the finding for a habitual recess a standing one.
void allow_for_recess(const Case& now, Verdict& verdict);

// Vital signs show that the workers were kept from running, which no program intends.
bool is_imposed(const Finding& finding);
// The fault that was the verdict when the interlude began, or null.
const Finding* find_hidden_fault(const Past& next);

}  // namespace holdup::analysis
