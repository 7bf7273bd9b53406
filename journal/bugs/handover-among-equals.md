# Equal peers with small stores handed over to each other, and stopped all reports

**Found by** CI, in `test_an_export_names_what_it_lacks_and_a_pin_outlives_either_keeper`, after the second round of fixes to handover. 5e0184b does not have it.

**How it showed.** With stores that hold about 17 s, reports stopped after 15 s and the rest of the job's events were lost, under `silent`. It did so in ten runs of ten beside five clean runs of the release.
The first guess, a full disk or a killed job, was wrong: `status` said that the next report waited for room on all three peers.

**Cause.** The first peer to near its limit takes the others for heirs, as they have evicted nothing yet, and so does each of them a moment later. The oldest eighth of so small a store reaches into the
windows that reports still need. Copies of those cannot be evicted, and used up the job's share. A report then waits for room, and only a report frees any.

**Fix.** A peer says in its listing whether over half of its store is needed. Such a peer takes no copies from a handover, which waits and tries again.
The first attempt held back only the windows that the sender knew to be needed, and two runs of eight still stopped. A margin of two windows mended that, but left the useless copying of older ones,
and took `Backlog.ASegmentIsNotSentAgainAndAgainToPeersThatAreFull` to 90.9 s against its limit of 90. That time varies from 64 to 91 s with the moment at which the job starts, whichever the fix, so the limit has little room.

**Test.** The test that found it. With the fix, six runs of its job were whole, with no copy made and never Degraded, and 200 seeds of upkeep passed. No tester has tried it.
A model that read the fix found that with four peers, two that hand over could count on each other once a crowded heir was left out. Crowded peers are now left out after those two. That has no test.

**Cost.** One more field in a listing. A small peer's last copies are not saved to peers that are themselves crowded, as in a long backlog. Beside an heir that holds under about 30 s, a smaller peer can keep the cluster Degraded while the job runs.

**Left.** The wait itself can still last as long as the job, with a store that cannot hold the horizon. Letting the oldest open window pass the share would end it, but could take the room that is kept for small jobs.
`test_a_store_that_is_too_small_still_lets_reports_go_on` is expected to fail.

## Two more that the same check found

- A new field in the middle of the judge's past made three recorded exports unreadable. It is now at the end, where the others were added.
- `Program.AChildThatIsForkedDuringTheExitMayOpenAJob` hung about once in 60 runs under ASan. A debugger showed the child waiting for ASan's own allocator, which has no fork handlers in GCC 12.
  `holdup_close(0)` no longer waits for its thread, which was probably ending at that moment. Under ASan alone, the test's close now waits for it, as every close once did. It then passed 240 runs, and a second model accepted the change.
