# 1192 and 1193: an outage of over five minutes, and a hello that comes after a stop

**Found by** a tester of the core (a model), who read the newest fixes of membership and then showed each on real processes.

## 1192: a false `complete` after an outage of over five minutes

In `outage_over_five_minutes_ages_a_vouch`, all peers are down for 370 s, and the coordinator dies 5 s before they return. A process that it had vouched for, and that nobody has heard, was unlisted 7 s later and not 60.

**Cause.** [The fix of 1109](1100-1101-outages-jumps-and-doubts.md) added a second for each window of an outage that was sealed. Peers plan only the last five minutes of an outage, so the rest counted as the coordinator's silence.

**Fix.** A late window counts all the time since the last one that was decided, and does so before the vouch's end is judged. It costs nothing but those listings.

**Test.** `Outage.WindowsThatItSkipsDoNotAgeAnUnansweredVouch` lost the listing in the second window after the gap before the fix.

A tester of the fix (a model) found the same mistake for a vouch that is in doubt, in any outage of over a minute (`outage_ages_a_vouch_in_doubt`). Only unanswered vouches had been spared, and one in doubt counts as answered.
It is spared too now, and `Outage.NorDoesItAgeAVouchThatIsInDoubt` failed before that. By reading, a doubt that has an end of its own, after 20 or 60 s, still runs out during an outage.

## 1193 is open: a late hello revives a process that was stopped

In `late_hello_revives_a_stopped_process`, a link is cut just before a process says hello to that peer. The process gets SIGTERM, the link heals, and TCP delivers the hello. An elastic job then lists the process as `silent` for 61 reports, with an incident. That struck 8 of 20 jobs.

**Cause.** A goodbye puts its source among the departed, and a stop does not, so that a source whose stop was mistaken can speak again.

**Why it is not fixed.** The table would have to remember stopped sources apart, and tell a hello that was made before the stop from one that was made after. A mistake there hides a running process, which is a false `complete`, while this bug only lists too much. No fix was tried.
`Outage.AHelloThatComesAfterItsSourcesStopRevivesNothing` is the expected failure.
