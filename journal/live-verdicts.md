# Engine 4 on live Flink and MPI jobs

The manual's live figures were engine 3's, so we ran `bench/flink/verdicts.py` and `bench/mpi/verdicts.py` again, side by side on separate
cores, at 74ed700. Each scenario ran once, at load averages of 13 to 90. Engine 3's runs were on another day's load, so a second either way means nothing.

| | engine 3 | engine 4 |
|---|---|---|
| Flink straggler: fraud, SQL join, SQL windows | 2.2, 1.9, 1.7 s | 1.4, 2.1, 2.2 s |
| Flink hot key | 1.7 to 1.9 s | 3.0, 3.4 s; 7.7 s after a slow restore |
| Flink slow link; frozen TaskManager | 2.0; 6.3 s | 1.6; 6.8 s |
| Flink restart with a slow restore | no accusation | 5 accusations, and 8 `slow_operator` |
| Flink hot key after a loss and two rescales | 2 s | never: `restarting` in all 19 windows |
| Flink healthy | 599 of 599 | 267 of 267, before the faults |
| LAMMPS three rivals; one | 1.2; 2.1 s | 2.0; 2.0 s |
| LAMMPS link at 20; 80 Mbit/s | 2.5; 2.3 s | 1.7; 2.5 s |
| LAMMPS frozen rank | 6.9 s | 6.5 s |
| LAMMPS healthy, ten minutes: windows that accuse | 108 of 599 | 17 of 599 |
| the same, before and between faults | 6 of 106 | 12 of 108 |
| `hpcc` with three rivals: right; wrongly accused | 78 of 107; 0 | 147 of 162; 10 |
| `hpcc` healthy: right | 32 of 32 | 18 of 41 |

Not run again: Flink's ten healthy minutes, its 18 cold starts, and LAMMPS on six ranks (engine 3 accused in 198 of 598).

## Faults that the runs showed in the judge

- A rescale counts towards `restarting`, and the text recalls a TaskManager that was replaced long before.
- Healthy `hpcc` draws 7 accusations and 16 `slow_operator`s in 41 windows. We take its changing phases to be the reason, but did not confirm it.
- A job that drains a backlog is still harmed, and the verdict flips between `skew` and `slow_operator` until it has caught up.
- With rivals on a rank's core, the operator named is mostly a short one, and changes from window to window.
- One incident passed from rank 3 to a link and then to rank 2.

## One in the MPI library

The polling test failed on shared cores: 0.14 s of a loop that works 1 ms between polls was recorded as waiting. A stretch counted as spinning if under a
quarter of it lay between polls, and a poll that yields its core for 3 ms made that true. The quarter is now of at most 0.5 ms. A unit test failed before.

## Engine 3's answers at scale

These left the performance page, as they have not been measured with engine 4. None of the runs named anybody wrongly.

| load | onset to the lasting right answer |
|---|---|
| one machine, 400 and 1,000 workers, 50 faults each | median 1.9 and 2.3 s; worst 2.5 and 3.0 s |
| the hard cases | 2.4 to 2.9 s; 4.6 s with 80 ms between halves; 7.2 s with telemetry 5 s late |
| one-core peers | 2.1 to 3.7 s up to 800 workers; 5.6 and 6.7 s at 1,000; 8.6 s at 1,400 |
| a real job on 890 machines | 6 of 7 faults, in 3.1 s at worst; with 110 machines shared, 2 of 6, after 11 and 14 s |
| the same on 48 machines | 12 of 12; median 2.2 s, worst 4.5 s |
