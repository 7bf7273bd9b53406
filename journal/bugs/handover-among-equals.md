# Equal peers with small stores handed over to each other, and stopped all reports

**Found by** CI, in `test_an_export_names_what_it_lacks_and_a_pin_outlives_either_keeper`, after the second round of fixes to handover. 5e0184b does not have it.

**How it showed.** With stores that hold about 17 s, reports stopped after 15 s and the rest of the job's events were lost, under `silent`. It did so in ten runs of ten beside five clean runs of the release.
The first guess, a full disk or a killed job, was wrong: `status` said that the next report waited for room on all three peers.

**Cause.** The first peer to near its limit takes the others for heirs, as they have evicted nothing yet, and so does each of them a moment later. The oldest eighth of so small a store reaches into the
windows that reports still need. Copies of those cannot be evicted, and used up the job's share. A report then waits for room, and only a report frees any.

**First fix.** A peer said in its listing whether over half of its store is needed, and then took no copies from a handover at all.
Before that, holding back only the windows that the sender knew to be needed left two runs of eight stopped, as the sender's view is a moment ahead of the heir's.
The rule was too wide. Beside heirs that hold under about 25 s, a smaller peer's handover never got through, even where nothing had to be copied, and the cluster stayed Degraded while the job ran.

**Fix.** The heir answers for the one window: it is crowded only if its own store still needs that window. Its copies count as before, and it is only left out of those that are sent new ones.
That also removed a special case, and with it the question of whether two peers that hand over could count on each other.

**Tests.** The one that found it, and `SmallStores.*`, which has two such peers too.

**Cost.** One more field in a listing. Equal peers copy a few windows to each other once, as they first fill.

[A store that is too small](stores-too-small.md) has the wait itself.

## Two more that the same check found

- A new field in the middle of the judge's past made three recorded exports unreadable. It is now at the end, where the others were added.
- `Program.AChildThatIsForkedDuringTheExitMayOpenAJob` hung about once in 60 runs under ASan. A debugger showed the child waiting for ASan's own allocator, which has no fork handlers in GCC 12.
  `holdup_close(0)` no longer waits for its thread, which was probably ending at that moment. Under ASan alone, the test's close now waits for it, as every close once did. It then passed 240 runs, and a second model accepted the change.
