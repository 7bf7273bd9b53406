# Checking the promises from outside

**Problem.** The simulator runs the real protocol, but on a model of the disk, the network and the ledger, and its
authors know what the code does. It cannot find a promise that the documents make and the code does not keep, nor
anything in etcd, the HTTP server or the library's rings. So the checker was written from the guarantees, the report
format and the C header, before reading any of the peer's code.

## Choices

**A source of our own.** `synth` gives only totals, and `feed --acks` needs a trace and uses the library in paced mode,
where rings never drop. Promise 3 can only be checked against what was *sent*, for each worker and window. `fault_source`
writes that down, in live or paced mode.

**Bounds, not counts.** A live event that is stored over 10 ms after its slice may be moved forward, which on a busy
machine is common. The source reads the clock again after storing, and notes the last window that the events could
have reached. The checker then has a least and a most for each window, and an exact total for the run. To crash, a
source writes its counts and then kills itself, so even its last window is exact.

**Ask again from the last window served.** Polling for new reports cannot tell a peer with nothing new from one that has
forgotten its history. With one window of overlap every answer shows it. That found the second bug below, which lasts
about 100 ms.

**Recording is apart from injecting.** The checker needs to know nothing of the faults, so the same two commands work
when they come from outside. Notes of restarts, when there are any, only make one rule stricter.

**A real file system for power cuts.** A preloaded library that drops unsynced writes would miss etcd, which makes its
own system calls, and would be a second model of a disk. Shutting an ext4 down without flushing its journal covers both
programs. With syncs skipped the same cut does lose acknowledged events, so the fault has teeth. For slow disks the
library had to do: freezing a file system in a duty cycle would reach etcd too, but a harness that died at the wrong
moment would leave processes that cannot be killed.

**Namespaces around every scenario.** The scenario's process is process 1 of its own. Ports cannot collide, and peers,
mounts and packet filters all go when it ends.

## What the first run found

Of 51 scenarios 42 passed, on a machine with a load average near 90. None lost or revised anything that was
acknowledged, which is the part that the model checker and the simulator had been over. The failures were all elsewhere:

| scenario | finding |
|---|---|
| `slow_network` | A ledger leader behind a 300 kbit/s link kept its place, and reports were 12 s late. The hand-over for slow leaders ran only after a step that a slow leader could not finish. |
| `files_corrupt_while_running` | After cutting damaged reports off, a peer briefly answered 200 with none. |
| `worker_number_shared` | When one of two processes with the same worker number crashed, its last 405 events were gone and the worker was not listed. |
| `rings_overflow` | Ring drops were reported as `silent`: a count of 0 in the library meant something else to the engine. |
| `power_cut_of_all_and_one_disk_lost` | A peer was ready long before old events had two copies again, and nothing said when they had. A second disk, 16 s later, took 20 published windows' events with it. |
| `cost_to_the_job` | Closing waited its full 5 s for a cluster that turned every segment away. |
| `dead_member_replaced` | `admin remove` refused a new peer as heir just after its `/readyz` had passed. |

The load scenarios added two more. When the peers' budgets filled, live workers' events were refused as late. And the
source's first job was a lock-step shuffle, in which every message wakes its receiver and no two paths ever merge: at
15M events a second the cluster fell 87 s behind. We had meant it as an easy load. It is a real shape, that of an
all-to-all exchange, so it stays as a scenario; the figures at scale use a job in which a quarter of the messages find
the receiver busy.

All of these but the lock-step job were fixed. Their scenarios then passed unchanged, except that the 400-worker run
which showed the refusals was not repeated; `overload` refused nothing after the fix. The slow leader took two tries:
the first fix waited to hear from the other members, which it could not do over the slow link. A report that is late
with no fault at all, on a machine with twice as many runnable threads as cores, is also still open; the low priority of
the analysis threads is the suspect.

## A second look, at 400 workers on a quiet machine

The five single faults passed at 60M events a second, and so did the lock-step job. `peak_paused_for_a_minute`, which had
passed with 120 workers, did not: the cluster settled at 25 s late and stayed there, 115 of 183 reports were partial, and
5.2 of 11.0 billion events were refused from sources that had room for them. Under four cores were busy, and no peer logged
anything.

The 25 s gave it away. It is the 6 s of grace, counted at a quarter because holders were turning segments away. The backlog
was 7 GB for each peer and the budget 1.9 GB. The quickest source filled it with windows far ahead; the next window could
not be completed, so nothing was published and nothing freed until its grace ran out; and the room that this freed went to
the same source. With 120 workers nearly all of the backlog had fitted. `backlog_larger_than_the_budget` shows it with 16.

| | 16 workers, 64 MB | 400 workers, 1.9 GB |
|---|---|---|
| Before | 37% of events refused | 47% refused, and never cleared |
| A holder leaves room for what earlier windows still lack | none refused | none refused; cleared in 85 s, at a load average of 48 |
| Also, a source's lots no longer back off one by one | none refused | none refused; cleared in 48 s, at a load average of 27 |

Each is one run, and the loads differ, so the second step's gain is not cleanly measured. Its reason is that the oldest lot
had been turned away most often, and so waited longest, up to 800 ms, just when it was the only one wanted.

Two other ways were considered and not built. Letting the next window overdraw the budget ends the livelock, but then
delivery, sealing and analysis take turns, about a second a window, which never catches up. A fixed limit on how far a source
may lead has to exceed the grace, and seven windows did not fit. What an earlier window lacks is estimated from the number of
workers and the mean segment, and not from past windows, which a restarted peer does not have.

On the quiet machine the fixed cluster cleared in 46 s. Two things stayed open, until [later](slow-peers.md). A peer that is ten times slower made one report
2.9 s late in one run and 3.7 s in the next, and we had not found why. And at a load average of 61 a backlog cleared so slowly
that 10 reports were partial where 2 are usual; we think that the quartered grace ran out on sources that were still delivering.

Reading the guarantees against the scenarios also showed six stated limits that nothing tested on real processes. All six
held (`limit_faults.py`). The checker did not know the five-minute one, and called its 19 windows `skipped`.

## A review of the tests that had been loosened

Four tests had been changed after they failed. Each was judged again from the promises alone.

**The allowed clock error was not as strict.** It was a number given to the checker after the run, and it let that many seconds' events cross
a window's edge. At 112 ms a whole slice fitted inside it, and only a worker's total was left, which is waived once the worker is listed anywhere.

| option | why not, or why |
|---|---|
| Measure the offset, and keep the rule | Nobody picks the number, but a slice still fits in 112 ms. |
| Use the offset that reports state | The product would set its own tolerance. |
| Have the source count in 10 ms steps, and shift those | Tight, but a hundred times the records, and still off by the library's own error. |
| Count the library's acknowledged segments | Chosen. Ten acknowledged slices fix a window's count exactly; with fewer, a report must count more or list the worker. No clock is involved. |

The last fails for a slice that is empty because its source stalled, so the source notes its lag. The measured offset is still used, for delays and for a
coarse check that events land in the right second. Times of two recorders are no longer compared at all. As a trial, two recorders ran 170 s with clocks 112 ms
ahead and 25 ms behind, while peers were killed and paused. The recording passed; with 668 single slices then taken out of it, the checker named all 668.

**The excuse for old windows was too wide.** It asked only that the next report came five minutes later, so a cluster that was merely that far behind could
skip windows, also ones from before an outage. It now takes five minutes with no report, and the scenario demands that those events are counted as refused.

**Exporting what is left of a range is right, but it was silent.** Asked for 19 windows, `export` wrote 5, with the same line and exit code as for a whole
range. The changed test looked only at the API's windows. `tests/limits/test_retention.py` demands that the command names what is absent.

**The eased load was disclosed, but only one of its scenarios was kept.** The single faults and the dead cluster had lost their lock-step form. With 100 workers on
six cores of a busy machine, a killed leader now cost 1.6 s, and a minute's backlog took 13.3 s after a pause and 15.0 s after a kill, against a limit of 15.

Going through the manual for untested claims found three more faults. A peer refused a ledger that had gone back, but forgot that when restarted, and then served its own
reports followed by the other history's. And 128 idle jobs, half of the stated limit, took a core of each peer and fell behind without end, where 64 took a quarter.
A job that the ledger had forgotten, after 1,024 others, lost its earlier reports when it ran again. A full ledger cost no event, and writes resumed 8 s after it was emptied.

The export's message, the forgotten refusal and the cost of many jobs were fixed, and their tests then passed. With 256 jobs the worst report took 0.8 s.

## Again, after the speed work

**The overload had stopped being one.** It gave the peers one core for a load that once needed three. Then it failed two runs of three: once nothing
was dropped, and once memory went 913, 1,016 and 1,485 MB. Measured, the load now needed 1.1 to 1.8 cores, depending on how busy the machine was.

| option | why not, or why |
|---|---|
| Raise the load | It would take about 600 workers, and go stale with the next gain in speed. |
| Judge by what gets through under overload | One core published 6 windows in 20 s, which looks like three times capacity. But taking segments in comes first, so that flatters the test. |
| Measure the need, and give a third of it | Chosen. The peers share a core and are stopped for part of every 100 ms. That at most a third gets through is demanded as well. |

Four runs of the new form all passed, and analysed 16 to 19% of the events. With
half the memory for slices the last third peaked at 1,346 and 1,284 MB, and with all of it at 1,377, so that budget is not what bounds it here. As memory
still crept, the overload was held for three minutes: it is flat from the second. A first try at that was void. The shell that had started it in the
background ended, the stopped peers were sent SIGHUP, and all three died at once; a stopped `sleep` did the same.

**A lossy leader misses the 3 s now and then.** `lossy_network` failed at 4.3 s on a busy machine, which was the obvious excuse. Twelve runs on free cores
failed twice. Handing the lead over after a quarter of slow confirmations, not half, left 2 failures in 24, which those numbers cannot tell from no gain. In both
the hand-over never began, and the leader stayed until it was stuck and paused itself. This is open. One pass of a scenario with random loss says little.
With the earlier hand-over, overloaded peers also pass the lead back and forth every 5 or 6 s.

**The peak scenarios ran twice**, and passed both times. At `715f596`, with half the memory for slices, single faults cost 1.3 to 2.2 s and a minute's backlog took 35 and 33 s.
With the memory given back it was 1.0 to 1.5 s, and 21 s. The machine's other work differed too, so the budget's part in that is not cleanly measured.

**The exact rule for drops has a waiver**, for workers with unacknowledged slices, and we suspected that it switched the rule off just where buffers overflow.
It does not: with one drop taken out of real recordings of `rings_overflow` and `buffers_overflow`, the checker failed both.

## Reading a day's changes for ways to break a promise

The scenarios under load all used paced sources, which never let the library's thread sleep, and only one had TLS. None exported during a fault. Four were added.

| aimed at | scenario | result |
|---|---|---|
| The new TLS stream, bundles written slice by slice | `busy_connections_reset` | Held. Of 47 exports 13 broke off, and each said so. |
| Copies made side by side, repair that yields to late reports | `busy_disks_lost_while_reports_are_late` | Held, but the three repairs took 9, 30 and 61 s: about two windows a second. |
| Reports of forgotten jobs | `forgotten_job_outlives_every_disk` | Held. |
| Pins that wait for late reports | `pin_outlives_a_large_job_while_reports_are_late` | An incident was never pinned. |

**A pin waited until its events were gone.** It stopped waiting 5 s before the oldest raw events would reach it, which assumes that they age out at a steady pace.
They go a log at a time, and one log held the whole quiet minute before a large job began. One job whose telemetry was 4 s late kept every pin waiting. With 64
workers in the large job the scenario passed, probably as the 30 s wait ended first; with 96 it failed, and with 96 and no late job it passed. The waiting was taken out,
for repair too, and the scenario then passed unchanged.

**One failure was the checker's.** In `workers_restart_within_a_second` a source crashed 8 ms after a window's close, and its last slice is cut at 11 ms. The report counted
the nine acknowledged slices exactly and listed the workers, and the checker called them alive and on time.

| option | why not, or why |
|---|---|
| Keep the scenario's crashes away from that moment | It is the moment at which a slice could go missing silently. |
| Stop counting such a source as running in that window | That turns off the rules that demand the listing. |
| Excuse one slice from `incomplete` alone, for 31 ms | Chosen: the cut, and one beat to send it. |

The first form of that excuse did not pass the recording, which showed a hole. Slices were counted by worker, so the ten empty segments with which the next process
introduces itself made 19, and the rule that finds one missing slice was off before every quick restart. They are now counted by process.

Two more holes were closed. A peer that crashed was hidden if the scenario killed or restarted it next. And where events age out, any one replayed window was enough; it must now be the newest.

## A second reading of the checker

Both changes above were read again, from the promises alone. Only `incomplete` is looser, by the one slice; counting by process makes `unlisted` and
`wrongly-listed` apply in more cases. Listing the promises afresh then found four things that nothing recorded. The product passed all four.

| promise | what could have passed | now |
|---|---|---|
| The job never waits | A rare, long wait, as the slowdown is a median | The recording thread must never go to sleep, and opening must take under 0.2 s. |
| Reports come in order | A gap or repeat in the stream, which had met only kills and pauses | One `reports --follow` runs through every scenario. |
| A peer catches up before it answers | A stale `/latest` | It is asked too. |
| A fault costs only time | A peer that exits with an error just before it is killed | Any end but the scenario's own is a crash. |

**Two `more_connections_than_files` at once on four cores were over 20 s late.** We first blamed handles that are turned away: each dialled again four times a second, with
a whole TLS handshake, and 28 of them cost the job and the peers about half a core each. That was real, and a back-off took the dials from 419 a second to 69, most of them the recorder's.
But the pair failed just as before. The 400 shipper threads were starving the peers on the same cores; with two of the four cores for the peers, the worst report took 2.8 s.

## The last check

| scenario | finding | outcome |
|---|---|---|
| `one_job_too_many` | It had just passed on twelve cores, and failed twice on six: 256 idle jobs fell behind by 0.8 s a second. 128 jobs were on time, but never made up for a 15 s pause; 64 did in 10 s. Nothing was lost. | Fixed, and the pause is now a scenario. Its limit was set before the fix. |
| 17 minutes on separate machines, before that fix | 51 faults; all 1,041 reports complete, and 2.5 s at worst. But 31 windows were never replayed. | `export` waits 60 to 125 s on a peer that loses power under it, so the recorders fell behind three minutes of retention. Not fixed; the guarantees say so. |
| `busy_connections_reset`, with the new follower | It died silently in 3 runs of 7: OpenSSL wrote to a reset socket, and the command did not ignore SIGPIPE. | Fixed; 12 runs of 12 then passed. |

`--events-age-out` had passed the second, and would have hidden it. The repeat kept 4 GB of events, and was checked without that option.

## Our own mistakes

- The first disks had 600 MB, and peers keep 512 MiB free, so every segment was refused. All reports were honestly
  partial and no promise was broken. Only the rule that a run must have acknowledged something failed it.
- The job's memory seemed to grow by 0 bytes: `getrusage` carries the parent's peak across `exec`. The scenario now
  also demands that it grows by at least the buffer.
- The recorder exported through the founders alone, after all three had been replaced.
- We expected the first of two `give-up` orders for ledger members to succeed. It fails and says to repeat it, which is
  right, and the scenario now demands that.
- A run that gave up on a slow backlog called the awaited windows `lost`. They are now `unreported`, and fail as before.
- We demanded that reports tell of exactly the drops that the library counts. A segment that is dropped after one holder got it is reported whole, as the
  manual says. The rule is now that counted and told add up to what was sent.
- Timing whole runs with and without recording cannot show 2% on a shared machine. The busy job alternates stretches of
  under 3 ms and takes the median ratio. That leaves out the shipper's thread, whose CPU time is given beside it.

## The full run at ee533c9

Of 91 scenarios, 90 passed. In `busy_connections_reset`, `holdup reports --follow` died of SIGPIPE when its TLS connection was reset. eeaded1 fixed that,
and the scenario then passed 12 runs of 12.
