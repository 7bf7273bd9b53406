// Keeps one incident for one fault, through changes of its description and short calms.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// Brings `verdict.next.incident` up to this window.
void follow_incident(const Case& now, Verdict& verdict);

}  // namespace holdup::analysis
