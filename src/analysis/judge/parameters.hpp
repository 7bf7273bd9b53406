// Every number that the judge's verdicts depend on. journal/judge.md says what removing each one costs.
#pragma once

#include "analysis/numbers.hpp"
#include "base/units.hpp"

namespace holdup::analysis {

// ---- The symptom ----

// Steps of the past that make the job's usual. More would follow a real change in its load too slowly.
inline constexpr int kMemory = 32;
// Steps of past needed before anything is compared with it: the fewest that have a median.
inline constexpr int kLeastPast = 2;
// Steps over which a rate is taken. With fewer, it depends on where in a step the window ends.
inline constexpr int kRateSteps = 3;
// Outputs or collectives that come less often than once in this many steps do not lengthen that.
inline constexpr int kLongestCycle = 6;
// The job is slower, and a worker costlier or more loaded than its like, from this factor on.
inline constexpr Ratio kNotable = percent(115);
// Two such differences, one on top of the other, are no longer chance.
inline constexpr Ratio kMarked = times(kNotable, kNotable);
// From this factor on, a difference is beyond doubt.
inline constexpr Ratio kGross = percent(150);
// Throughput is set by the input while fewer than this part of the paths outlast their window. One in three
// may, where there are only three outputs.
inline constexpr Ratio kKeepsUp = percent(35);
// Latency varies by this factor with the load and by chance. Within it, harm needs a named machine to bear it out.
inline constexpr Ratio kLatencyNoise = percent(150);
// The longest that an engine is taken to hold results back, until a timer flushes them.
inline constexpr Nanos kFlushWait = 100 * kMillisecond;
// Steps after which a slowness that has led to no finding joins the past.
inline constexpr int kTrustAfter = 6;
// Shares are of the path's time at work, or of this part of a window if that is more. An idle job has no culprit.
inline constexpr Ratio kLeastActive = percent(5);
// The part of its time that a job may lose, with no suspect to bear that out, before that is evidence of a harm.
inline constexpr Ratio kHarmAllowance = percent(24);
// The same for a throughput that is notably below any in the past. A fifth matters, and
// measurements are noisy, so this is also the least that a fault from the start must cost.
inline constexpr Ratio kAboutFifth = kOne / 6;
// Windows over which a higher rate of input becomes the one that a fall is measured from.
inline constexpr int kSupplyMemory = 600;
// The longest that one run on a core may be a phase of its own.
inline constexpr Nanos kLongestPhase = 300 * kSecond;

// ---- A job that has stopped ----

// Nothing is overdue sooner than this, which outlasts a retransmission or a usual collection,
inline constexpr Nanos kPatience = 800 * kMillisecond;
// or than this many times its usual length.
inline constexpr Ratio kOverdue = percent(200);
// Outputs that come by chance, from input that is being worked through, are overdue only after this many times.
inline constexpr Ratio kRarelyOverdue = percent(800);
// On a network that loses packets, a message may take this long and still arrive: five time-outs in a row.
inline constexpr Nanos kLongestBackOff = 6400 * kMillisecond;
// Work or input has collapsed below this part of its usual.
inline constexpr Ratio kCollapsed = percent(12);
// The job keeps restarting if it has done so this often, each within that many windows of the last.
inline constexpr int kRestarts = 3;
inline constexpr int kRestartWindows = 60;
// After a failure an engine backs off, and up to this many windows of that do not count among them.
inline constexpr int kLongestBackOffWindows = 600;

// ---- Excess ----

// Work is as expected within this many median deviations of its like.
inline constexpr Ratio kScatter = percent(400);
// Runs in a window from which their mean is no matter of chance.
inline constexpr int kManyRuns = 4;
// A link is as expected up to this many times the usual delay.
inline constexpr Ratio kLinkSpread = percent(400);
// A woken thread may wait this long for a core. A link that is usually quick is not blamed for less.
inline constexpr Nanos kScheduling = 15 * kMillisecond;
// A pause or a late message that is shorter than this may be one machine's bad luck among many.
inline constexpr Nanos kLongPause = 5 * kScheduling / 2;
// From this length on, a pause is gross.
inline constexpr Nanos kGrossPause = kManyRuns * kLongPause;
// The most by which the outputs that pass through a link are taken to suffer more than the mean of all.
inline constexpr Ratio kFewPaths = percent(400);
// What is usual moves one part in this many toward each healthy step.
inline constexpr int kLearning = 8;
// A worker that is this busy has no time to spare.
inline constexpr Ratio kFlatOut = percent(90);
// One that is this busy has not waited for anything.
inline constexpr Ratio kNoTimeToSpare = percent(97);
// Less overtime than this, in windows, is only where a step happened to fall.
inline constexpr Ratio kLeastBurst = percent(25);
// The part of a worker's busy time that counts as path in a job that is slower. A walk misses workers that never wait.
inline constexpr Ratio kOffPath = percent(30);
// A worker that has become this many times slower than its like may get so few tasks that no path leads through it.
inline constexpr Ratio kLeavesTasks = percent(300);

// ---- The hierarchy ----

// A neighbour shares a fault if it is slower by this part as much, in logarithms.
inline constexpr Ratio kAlike = percent(50);

// ---- The sequential test ----

// The part of the job's time that a suspect may cost with no evidence against it: about half of the fifth that matters.
inline constexpr Ratio kAllowance = percent(11);
// The same for a stage that has always set the pace, whose cost is only a guess from how busy the other stages are.
inline constexpr Ratio kAllowanceByDesign = percent(19);
// New excess is credited with the job's harm up to this many times itself, as queues multiply a delay,
inline constexpr Ratio kMostCredit = percent(300);
// and with this part of itself if the job shows no harm.
inline constexpr Ratio kLeastCredit = percent(80);
// The part of standing excess that counts. Without the slowest, the next would take some of its place.
inline constexpr Ratio kStandingCredit = percent(85);
// A suspect must exceed this many times the excess that comes and goes in others.
inline constexpr Ratio kNoise = percent(150);
// The evidence that accuses, where one step gives 1 at most. This alone trades false alarms for delay.
inline constexpr Ratio kAlarm = percent(140);
// The evidence to the contrary that ends an accusation: more than one step's.
inline constexpr Ratio kClear = percent(120);
// What a step leaves of the votes for a suspect's name.
inline constexpr Ratio kNameFade = percent(60);
// A culprit that returns within this many windows is the same incident.
inline constexpr int kIncidentGap = 60;

// Once this many mild slownesses have passed by themselves, each within that many windows of the last, the next is
// named only if it outlasts kLearning windows.
inline constexpr int kSpells = 2, kSpellGap = 600;

// ---- Confirmation ----

// The windows that the job must lose under a finding, beyond this part of each, and the most that one can give.
inline constexpr Ratio kConfirmed = kOne, kFreeLoss = percent(10), kMostLoss = percent(40);

// ---- The cause ----

// A vital sign is the cause if it accounts for this part of the time that a worker lost.
inline constexpr Ratio kExplains = percent(30);
// What a major page fault is taken to cost: a read from a quick disk.
inline constexpr Nanos kMajorFault = 200 * kMicrosecond;
// A message held this long, on a link that is otherwise quick, was sent again: TCP's least time-out is 200 ms.
inline constexpr Nanos kRetransmission = 150 * kMillisecond;
// A busy sibling thread or a lower clock slows a core by less than this. More CPU time than that is for more work.
inline constexpr Ratio kSlowestCore = percent(200);
// Windows after which a slow core is no passing spell.
inline constexpr int kLasting = 20;

}  // namespace holdup::analysis
