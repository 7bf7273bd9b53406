# Naming a fault in its first window

All known answers here are model-labelled. Times run from a fault's onset to the close of the first window from which the verdict is right for good. Only those of `bench/noisy` add a delay for the report, of 0.35 s, and those of `bench/load` the real one.

## The problem, and how we knew

On 400 machines the verdict took 3.9 s, of which 2.7 s were further windows that the judge waited for. A scratch build printed every test's figures in every window, for real runs, simulated jobs and `bench/noisy`. Four rules held the verdict back.

| rule | what it did | where |
|---|---|---|
| One window gives evidence of 1 at most, and 1.4 accuses. | A fault that began late in a window gave nothing there, so it needed two whole ones. In a quiet real run, all seven faults that took over 2 s had full evidence in their first whole window. The one exception to the cap asked for no noise at all, which no real job has. | every job; one window for half of the faults |
| A suspect must exceed 1.5 times the sum of what comes and goes. | Slow machines spoke against a hot key (0.11 and 0.92 after two windows) and a link (0.21, 0.5 and 1.0). | 400 machines; one or two windows |
| In a crowd, evidence is the logarithm of overtime over the usual burst. | Overtime grows by 0.7 a window whether a worker is three or nine times as slow. A ninefold straggler got *negative* evidence in its first whole window. | `--large-crowd`; one to three windows |
| Harm is read from finished outputs, and so is most of the path. | A worker that had been out of time for 0.8 s had a fifth to a third of the path, in a job that looked well. | the partial window |

## The design

All four wait for the same reason: the suspect may pass, as others have. So the judge now asks whether others *like it* have. [The judge's page](../src/analysis/judge/README.md#the-first-window) has the rules, and `unprecedented.cpp` replaces `was_gross_throughout`.
The reports' state gains a sort and a size for each passed suspect, and a head start for each test. They come at the end of their structs, so an older state reads as one with no precedents.

Which suspects may be trusted after one window was read from 1,141 tuning jobs. These are the windows in which a new suspect cost 30% and was not yet accused, in a job that was not already harmed.

| suspect | true | false | named at once |
|---|---|---|---|
| a link whose every message is late | 80 | 4 | yes |
| a worker 2.9 times as slow or more | 98 | 2 | yes |
| a worker 2 to 2.9 times as slow | 49 | 17 | yes, with the checks on its slices; they added no false spell |
| a pause | 75 | 34 | only the second |
| skew | 15 | 16 | only if the worker has newly run out of time |
| a stage | 167 | 198 | no |

## What each part gave

On `bench/noisy`, tuning seeds 1 to 12, with 76 harmful faults, before [the rules for the crowd](../src/analysis/judge/crowd.hpp) came. [The patch](the-first-window-switches.patch) is an early form of the switches.

| by itself | median | in 3 s |
|---|---|---|
| nothing | 2.87 s | 43 |
| an unprecedented suspect is not set beside noise or bursts | 2.69 s | 54 |
| dearer work at once | 2.84 s | 45 |
| more load at once | 2.86 s | 44 |
| a link at once | 2.86 s | 44 |
| a second pause at once | 2.85 s | 44 |
| dearer work and more load at once, also from a partial window with no harm yet | 2.30 s | 55 |
| all but that partial window | 2.12 s | 62 |
| all | 2.01 s | 63 |
| all, with the rules for the crowd | 1.92 s | 74 |

Most parts need each other. Among noise few windows have full evidence, which only the route of the partial window does without. And without naming at once, the cap still asks for a second window.

## What failed

- **Stolen time as a sort of its own.** A straggler on a machine that also lost 31% to its host was filed with the crowd, and the crowd's worst bursts were unprecedented among themselves: 306 calm windows named a machine, against 292. Taking stolen time off the size needs no sort, and does both jobs. A stolen core in a quiet job loses its one-window route by that.
- **Letting the lead be confirmed as any other.** In 40 large crowds, confirmed spells against noisy machines rose from 28 to 43, and needless advice to restart from 1 to 7. Holding back only the first report gave about 30 and 3 in the first 36 jobs. So a suspect now makes up all the evidence that it was spared. It gains at least a quarter a window, since a lead that could never be confirmed would hide an `unexplained` that pages. Confirmation on the rig then takes 4.3 s, against 3.8 s without that and 4.4 s before.
- **Six windows of past.** With the head start there were still 4 needless restarts, two of them from a lead in a job's sixth window. Eight are now needed.
- **A margin of 1.15 over the precedent,** in place of 1.5. The median was the same, and spells against noisy machines rose from 118 to 148.
- **Running out of time as evidence by itself.** It named a consumer that nobody waits for, for nine windows, and a Flink subtask at the end of its catching up. So the worker must have a sixth of the path, and must have had time to spare in the window before.
- **Only passed suspects as precedents.** Sixteen ranks that collect garbage in turn were each unprecedented in the first window. Those of the same window now count too.
- **Two long runs as two pauses.** Ordinary tasks and steps of 200 ms passed for them. A pause must be four times the like's longest runs.
- **Leaving out only a suspect that is confirmed as it passes.** A fault's first and last windows still set precedents, and delayed the next fault. All of its machine's precedents are now forgotten.
- **A looser check on slices, where no queue leads.** It named 0.7 s of slowness in lock step, which a test rules out, so the old check stays there.
- I had expected the told backlog and the age of unfinished work to be needed. Neither was tried: the slices' busy time shows a queue's growth with no optional field.

## Results

None of these was tuned on, but for the rows that say so. The real runs were recorded once, and each judge replayed the same events.

| | before | after |
|---|---|---|
| `bench/noisy`, seeds 101 to 112: median; in 3 s, of 79 | 2.85 s; 46 | 2.11 s; 62 |
| the same: confirmed spells against other machines; with advice to restart | 33; 1 | 31; 0 |
| the same, with the rules for the crowd too | | 1.96 s; 75; and 10; 0 |
| the real job on 48 machines, 8 faults: median; worst | 1.93 s; 2.47 s | 1.47 s; 1.73 s |
| the real job in 32 processes of one machine, 14 faults | 1.95 s; 6.7 s | 1.50 s; 2.1 s |
| the same, 28 faults that were tuned on | 2.08 s; never | 1.35 s; 3.6 s |
| `bench/load --rate 20000 --turn 9 --duration 54`, five kinds, three runs each in turn: medians | 1.47, 1.75, 1.51 s | 1.53, 1.44, 1.26 s |
| the same: worst | 1.87, 2.17, 2.11 s | 1.73, 1.86, 1.62 s |
| `accuracy --random 2000 --first-seed 823000000 --mixed --tell 50`: first right answer; confirmed | 1.8 s; 3.3 s | 1.7 s; 3.3 s |
| the same: false spells; confirmed; needless restarts | 76; 7; 3 | 76; 7; 3 |
| the same: windows with the wrong machine; confirmed | 178; 41 | 175; 40 |
| `accuracy --random 32 --first-seed 824000000 --large-crowd --tell 100`: first right answer; right for good in 3 s, of 20 | 3.1 s; 10 | 1.7 s; 20 |
| the same: confirmed spells, false; against noisy machines; needless restarts | 1; 28; 3 | 0; 15; 2 |
| `accuracy --healthy-hours 2`: false windows, of 9,620 | 4 | 4 |
| the graded traces and recordings, which were tuned on: right; false alarms; firmly wrong | 3,452; 204; 44 | the same |

The real jobs' rows are against ab6f0911, and the others against c96dcd88. The first two rows had this change alone, a little before its last form. The others also have the rules for the crowd.

**What it costs.** A blip of a second that is the first of its kind becomes a lead for two windows. That happened once in four runs of 100 s on 48 machines, and it was not confirmed. A fault that the old exception named at once is confirmed a window later, as one throttled Flink recording shows. One recorded fault is confirmed a window sooner, because a named window's loss is counted a little differently. A job's first eight windows have no quick leads, where the old exception needed none.

## What stands in the way

- **The window.** A fault that begins in the last 0.6 s of a window is named when the next one closes, 1.0 to 1.6 s later. Only an answer from part of a window could be sooner.
- **Pauses and lost packets** take about 1.9 s, since one pause or time-out is a hiccup until it comes again.
- **A link's partial window** mixes quick and late messages, and the survey keeps no times for them. So a link needs most of a window.
- **Stages** are never named at once, as over half of such first windows are false.
- **The simulator's mixed jobs hardly gain.** Most of their faults are mild, in long steps or in a stage.
- **A straggler that no result waits for** has none of the path in its partial window.
- In one real run, a worker paused for 588 ms of each second with 60% of the path, and was no suspect for three windows. The old judge never named it for good. That is not traced.
