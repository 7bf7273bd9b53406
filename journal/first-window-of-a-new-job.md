# The first window of a new job

**Problem.** `forgotten_job_outlives_every_disk` opens a thousand jobs of one event, eight at a time, over TLS. On a busy machine it failed in three runs of three: a
batch lost its events as "sealed before the events arrived", though no peer had sealed anything of those jobs. 0.3.0 passed, and so did 400 such jobs without TLS.

**Cause.** The library now joins as soon as a worker opens, before it has a segment, and gave the current window as its first. But a Join waits for the cluster's clock,
which takes a handshake and two round trips. If a window closed meanwhile, the generation began after the job's first events. TLS and load only made that wait longer.

**Choice.** The Join names the window in which the earliest worker opened. Waiting for a first segment, as 0.3.0 did, would undo what the early Join gains for relaunches.
Starting every generation a window early would give most jobs an empty first report. `CourierTest.JoinsFromTheWindowInWhichItsFirstWorkerOpened` fails without the change.

**Wrong guess.** That the ledger's mark of forgotten jobs had overtaken the new ones. It cannot have: the ninth job failed, long before any is forgotten.
