# 745: A salvage gave up events that were only unreadable

**Found by** a review (by a model), beside two excuses of the simulation that were too wide.

**Cause.** Once any peer was given up, a sealed window that could not be analysed went on with the segments that were listed. A holder that could not read its logs for a moment listed none.

**Fix.** The salvage waits for such a holder, for up to a minute, as the fence does.

**Test.** `HistoryOfFewJobs.GivingUpOnePeerLosesNothingThatOthersCannotReadForAWhile`, which fails without the rule.

## The excuses

- A report that no member has is now excused only once all its keepers but one have retired it. One past a peer's own limit of age is excused as before; without that, three of eight seeds blamed a new keeper for not fetching aged reports.
  The mutant "giving old reports" fails three of the first six seeds. Whether the old excuse would have hidden it was not tried.
- `given_up` needs a peer that was given up for that window, and no longer excuses a segment that a remaining holder has. The mutant for that, a fence that hears no remaining holder, survived 200 seeds, so this check is not shown to bite.

## Fresh seeds

A quarter of the runs of chores now end with a restore. Of 150 fresh seeds, and over 60 of fleets, nine did not become Healthy, as the run left out the manual's `admin give-up`. They pass with that step.
`--fleet --chores 740000032` fails by a false alarm: a peer that returns has retired all that it had, and the census blames it for later reports that it never held.
