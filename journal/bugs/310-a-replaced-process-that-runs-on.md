# 310: a replaced process that runs on

**Found by** the tester of [the independent check of membership](independent-check-of-membership.md), a model. A later tester showed that it needs no outage.

**How it showed.** A process was cut off, another took its worker, and it worked on. All 11 reports of `library/kb310_replaced_process_unlisted` were `complete` without its events.

**Cause.** One step both ended the wait for a silent source and ended its listing. A source whose workers had moved took that step at once, so that a restarted job's reports would be prompt.

**Fix.** The two are now separate. A replaced source leaves its run, so that nothing waits for it and it has no say in generations, and goes into a list of its own in the table.
Reports list its workers as `refused` with `replaced`, which the judge does not accuse, until it is heard, is dismissed or has been silent for 60 windows.
A process that a replaced launch had vouched for, and that was never heard, is listed in the same way. It used to be written off with its launch.

That alone would make every restart after a crash cost a minute of partial reports. So a source states its process id and its machine, and peers ask the job's other processes on that machine whether it has exited.

**Tests.** `Owing.AReplacedProcessIsListedUntilItExpiresAndIsNotWaitedFor` and the two stories after it, `Coordinated.NorDoesANewRun`, and the fault scenario `replaced_process_runs_on`.
The script and its control pass. The simulation's oracle now lets a replaced process expire early only if it is really dead. The fault checker excused a gap in the reports after any announced expiry, and now does so only after 60 windows of silence.

**Cost.** No report is later. A process that crashes and is replaced on another machine, or in a new container, makes 60 reports partial, and those give no all-clear.
A restart in place costs none, unless the successor cannot reach the peers meanwhile: two scripted stories now have two more partial reports each.

**What failed.**

- The first attempt asked only about sources in the sealed table. A process that died within 7 s of its job's start stayed listed until then, which an existing story caught. Peers now also remember their recent callers.
- Of 300 `--lives` seeds, 22 failed with "a crash is called a handover". The oracle was wrong: it took a process that had died and been replaced for a part of its launch, since it no longer saw an expiry.
  The manifest now names the sources that are replaced. The oracle checks that their workers had really moved, and treats them from then on as it treated expired ones.
