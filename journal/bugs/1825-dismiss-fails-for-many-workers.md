# 1825: `holdup dismiss` failed for some hundreds of workers

**Found by** two testers, each with a `dismiss_fails_for_many_workers.py`. With 600 silent workers the command exited with "a request's body may have at most 4096 bytes". Its errors also printed the escape codes in a job's name.

**Cause.** It sent every number in one order, and put the name into two messages as it was.

**Fix.** It sends orders of 128 workers, and escapes the name. An order can be repeated, so a command that fails halfway can be run again.

**Test.** `test_many_workers_are_dismissed_at_once_and_the_name_stays_text`.

**Cost.** One commit for each 128 workers.
