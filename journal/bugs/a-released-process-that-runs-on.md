# A process that ran on after its coordinator closed was absent from `complete` reports

**Found by** a tester (a model) as a lead, and reproduced by a developer in a scripted simulation.

**How it showed.** A coordinator closed the job, and two processes ran on. All peers went down, and one process was killed 4 s into the outage. It was listed for one window, and the next reports were `complete` without the events that it had recorded. A cut did the same.

**Cause.** Closing dismisses every process as stopped, and a dismissed process expires in its first silent window. But a coordinator that closes does not know that its processes have stopped.

**Fix.** Such a process is now kept among the replaced. Nothing waits for it or accuses it, and it is listed until it is heard, is proved dead, or has been silent for 60 windows. It expires at once when no other process is left, so a job ends as promptly as before.

**Tests.** `Coordinated.OneThatRunsOnUnheardIsListedWhileAnyOtherRuns` and `SoIsOneThatIsKilledInAnOutage` failed before the fix. The simulation's oracle no longer excuses the early expiry.

**Cost.** A process that gets SIGKILL after its coordinator closed makes up to 60 reports partial, if other processes go on and none of them shares its machine.
