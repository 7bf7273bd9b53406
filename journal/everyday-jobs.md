# Everyday jobs, and engine 5 against engine 4

Engine 4 was right in 96% of the windows of random jobs, yet plain programs got answers that were wrong for as long as they ran. The grammar had no start-up, no idle stage and
no job longer than a minute. So the causes of [those bugs](bugs/fixed-before-0.7.0.md) became a third grammar, and every report is now checked for contradictions.

## What the grammar found

It was written after the testers' own scripts passed. On 1,100 of its seeds (from 3,000,000, with few of the ten-minute jobs), the judge that passed them gave:

| judge | right | wrong machine | false `none` | false findings |
|---|---|---|---|---|
| first run | 96.5% | 69 | 147 | 830 |
| after the fixes that it prompted | 97.9% | 40 | 42 | 84 |

Nearly all the false findings came from one rule: a job without outputs had stopped if its median worker waited. Most false `none`s came from the fix for phases.
A tester then found [six more](bugs/judge-second-round.md), which the grammar still lacks: long checkpoints, batch triggers, long tasks, filling state, phases that recur, and a lone worker's rare pauses.

## Against 5e0184b

Each pair ran once, on seeds that nothing was tuned on unless the row says so. Engine 5 is 8b0d2b3; three small changes came after it.

| set | engine | right | wrong machine | other wrong | false `none` | false findings |
|---|---|---|---|---|---|---|
| 2,000 random jobs from 4,000,000 | 4 | 96.4% | 155 | 166 | 66 | 94 |
| | 5 | 97.6% | 103 | 146 | 57 | 57 |
| 330 everyday jobs from 5,000,000 | 4 | 90.3% | 11 | 150 | 335 | 574 |
| | 5 | 98.7% | 3 | 20 | 27 | 37 |
| 1,000 wider jobs from 2,500,000, whose misses were read | 4 | 95.2% | 114 | 165 | 26 | 30 |
| | 5 | 96.9% | 59 | 121 | 7 | 21 |
| the held-out shapes, three rounds | 4 | 96.6% | | 22 | | 1 |
| | 5 | 96.8% | | 14 | | 3 |
| the suite, round 9000 | 4 | 96.4% | | 198 | | 4 |
| | 5 | 96.9% | | 117 | | 1 |
| 57 recordings, which were tuned on | 4 | 1,575 of 1,794 | | 67 | 53 | 153 |
| | 5 | 1,748 | | 11 | 23 | 15 |

The aim was to halve the wrong machines, false all-clears and false findings, and to bring the suite to 99.6%. Everyday jobs meet the first, plain random jobs miss it, and the suite misses the second.
The suite's silent windows rose from 247 to 250, and the held-out shapes' false findings from 1 to 3. Two recordings got worse in one count: the SQL hot key has 15 windows of `none` for 7, with 3 wrong for 14, and LAMMPS on slow cores has 8 false findings for 7.
Two reports of those runs contradicted themselves, both "No worker is running" beside a harm, which was then mended.

Twenty minutes of healthy Flink, LAMMPS and `hpcc` on cores of their own were not run.

## A quicker loop

Holding the observations of 5,500 jobs in memory, and loading only the judge anew, took a trial from some ten minutes to about one. It needs 10 GB, and must be rebuilt whenever an observation's layout changes.
