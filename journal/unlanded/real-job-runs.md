The work that this entry describes is not in the product.

# Runs of the real job on separate machines

Every run of the [framed job](../framed-job.md), in order. Each worker has a one-core AMD EPYC virtual machine, whose network is a user-space tunnel on that core. Speeds differ by
up to twice. All runs used TLS, `--rate 150000 --load 0.2`, a new cluster, and `bench/load/real_run.py`. The known answers are model-labelled, from the injected fault. *Harm* is
the job's own latency, as a multiple of the usual.

## 1. Fifty machines, three 2-core peers, at `7950fe2`

Eight minutes at 7.5M events/s, with epochs of 100 ms. The median machine was 62% idle. Reports took 0.08 s at the median, and 0.7 s when a peer lost power. The verdicts were poor.

| fault | harm | onset to the lasting answer with its cause |
|---|---|---|
| stragglers of 3x, 2x, and 3x while a peer lost power | 1.5, 1.3, 1.6 | 2.1 s; 0.8 s, as it was already accused; 2.2 s |
| hot keys of 4x and 2.5x | 1.9, 1.2 | never: `slow_worker`, and `none` |
| links 200 and 60 ms slower | 4.7, 1.7 | 1.7 s; 11 s, as one window gave the cause `bandwidth` |
| two rivals, and one | 8.0, 1.1 | 1.9 s, 3.1 s |
| a machine's network 30 ms slower, and losing 2% and 10% of packets | 1.4, 1.3, 7.1 | never: an ill machine stayed the verdict |
| a machine cut off, and one losing power | stopped | about 7 s, and 6.7 s |

In 30 of the first 59 windows, with no fault, a machine was accused. Most such machines did lose 7 to 20% of their time to their hosts, but the job's latency was as usual: behind a
barrier the slowest of fifty always holds the path, however little it is ahead of the next. The cause given was `cpu_contention` or `bandwidth`, and never the steal. Worse, one of them
hid three real faults.

## 2. Fifty machines, three 2-core peers, at `ee8c6c1`

Under seven minutes, with epochs of 250 ms as in a large job. Reports took 0.08 s at the median and 1.5 s at worst, and none lacked a living worker. Eight of the 14 faults were named in time.

| fault | harm | onset to the lasting answer with its cause |
|---|---|---|
| stragglers of 3x, 2x, and 3x while a peer lost power | 1.9, 1.3, 2.1 | 0.7 s, **9.2 s**, 1.0 s |
| hot keys of 4x and 2.5x | 6.7, 1.6 | **never**: `slow_worker` |
| links 200 and 60 ms slower | 2.8, 1.4 | 2.1 s; **never**, as ill machines displaced it |
| two rivals, and one | 2.2, 1.6 | 2.7 s, 1.6 s |
| a machine's network 40 ms slower | 1.3 | named in 1.4 s, but as **`bandwidth`** |
| losing 2% and 10% of packets | 1.2, 3.4 | **for four windows only**; 1.5 s |
| a machine cut off, and one losing power | stopped | 1.7 s, 2.1 s |

There were 42 stretches of other accusations, 12 of them of machines in which the job's log shows nothing. The judge was then changed to leave a mildly ill machine in a crowd of them as a note.

## 3. Four hundred machines, three 4-core peers, at `b1e9731`

Fifteen minutes at 60.0M events/s, of which the first five had no fault. The manual in `work.patch.xz` has the figures. The cluster did well: at 0.3.0 this
case began 10 s late, and never recovered from a peer's loss. Two exports of about 1 GB ran during it, at seconds 421 to 457 and 772 to 810.

All 15 faults were named, with their causes. Seven missed the goal for a lasting answer, in three ways:

- **An ill machine took the verdict for a window or two**, in five faults that were still going on. Each such machine really was 1.6 to 3 times slow in that second, but the fault had not ended, and an
  engineer would rather that the verdict stayed. In one of the five the cause also went from `latency` to `bandwidth` and back.
- **The 4x hot key was `unexplained` for four windows.** It saturated its worker, which stood in the short last row.
- **2% packet loss took 8.5 s.** It cost the job just a fifth.

Of 27 other accusations the job's log bore every machine out, but in 17 the job's latency was under 1.2 times the usual. They fill 51 of the first 299 windows. Our test of illness is
lenient: one symptom in any of the last four seconds will do.

The cut took about two seconds to reach all the machines. The peers lost the worker first, so two reports lacked a worker that the job still had, and the answer came about 4 s after that first loss.

## 4. 992 machines, six 4-core peers, at `bc11098`

This was to have five healthy minutes. Starting the machines took twice as long as we had allowed, so it was cut to 335 s, with one healthy minute and a fault every 17 s. That is too
close for a job that is slow to recover. We kept the reports and logs, but had no time to export a bundle. The manual in `work.patch.xz` has the figures. **It failed.**

- **Reports were late from the start**, 1.7 s at the median against 0.15 at 400, and the cluster skipped and shed five times. The peers were not short of CPU: each machine used 1.7 to 2.0 of its four cores, and holdup half a core of that.
  The sizing rule asks for six cores in all and some for TLS, and we gave 24. The peers logged connections to each other that timed out, and slow ledger members; two peers lost up to half a core and more to their hosts in single seconds.
  Late in the run our own commands to the machines failed too. So the network may have been stalling, but we did not log a window's steps, and **have not shown the cause**. 150M events/s from seven machines took 1.5 s on 48 one-core peers.
- **Shedding cost answers.** It dropped 6.7G events. Two faults that were never named fell in shed windows, and a third partly. A lost machine took 8 s.
- **The job was noisier.** Its usual latency was 175 ms against 125, as the slowest of 992 sets it. Six faults so cost it under a fifth, and four of those were never named.
- **A saturating hot key flickered** among `skew`, `slow_worker` and `none`, in whole reports. With the run of 400, that is a fault of the judge's and not of the load.
- We also tried to cut a machine off at the end, but the cut did not take hold, so it is not counted. The packet loss and the slow network began and ended at times that we know only to several seconds.

No healthy machine was accused, and the reports came in order throughout.
