# 304: An upgrade of 36 jobs seemed to lose events

**Found by** a developer (a model). `upkeep/upgrade.py jobs=36 seed=1` once showed 64 faults, the last a `complete` report with 68 events against 94. The bytes were not kept.

**It is a false alarm of the script.** The script calls a complete report short if it has under 80% of the fewest events in windows 2 to 19. Its 32 small jobs really make 80 to 250 events a window, at random.
Jobs that start in one second share a seed, so one quiet second counts 32 times, in each of two checks.

**What was run.** The script ran twice from 5d27c27 and twice from 2a8abeb7, once each with 24 s more before the upgrade, and all reports were kept.

- One run from 2a8abeb7 showed the same 64 faults, with 99 events against 126. The old release had published that report five seconds before the upgrade.
- The jobs were run again with their seeds on a quiet cluster with no upgrade, whose reports held every recorded event. That window again had 99 events.
  No complete report of the four runs differed from its twin by over 3.3%, or 7 events for a small job, and no job's sum by over 0.3%. They differ both ways, presumably as the clock's correction moves events across windows. The two jobs with faults were not compared.
- In all four runs, the 36 running jobs' reports from before the upgrade were served afterwards with the same bytes, also with one peer down.
- A control with no upgrade showed four faults of the same kind, in the last window of jobs that had ended.

**The first sighting** of other reports after an upgrade, whose reference was read while the old cluster was behind, did not recur. Nothing was changed, so there is no new test.
