// Tells leads from confirmed findings.
//
// A finding begins as a *lead*. It is *confirmed* once the job has lost a second under it, beyond a tenth of its time.
// Only the harm that the job itself shows counts, and no more of that than the finding can account for. Where there is
// no past to show a harm, as for a fault that was there from the start, a cause that is measured in the machine stands
// in for it.
//
// A finding is never confirmed in its first report, and stays confirmed for as long as it is named. But one that blames
// the network or nobody is only a lead while a worker that takes part in the job is silent, or one that has ended may
// still do so.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// The throughput that a flat-out job lacks, now and over its last few steps, if that is a third or more. That is a loss
// even where single windows of its past were as poor.
Ratio lasting_shortfall(const Case& now, const Verdict& verdict);

// Whether it was confirmed before this window.
bool was_confirmed(const Case& now, const Finding& finding);

// Sets `confirmed` in each of the verdict's findings, and brings `verdict.next.claims` up to this window.
void confirm_findings(const Case& now, Verdict& verdict);

// Its machine may be ill, but has next to none of the path, while another suspect's new excess has much of it.
bool is_out_of_the_way(const Case& now, const Finding& finding, const Past& next);

}  // namespace holdup::analysis
