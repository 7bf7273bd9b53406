# 2116 and 2094: a bad item took its neighbour, and signals that only the witness got

**Found by** a tester (a model), with `one_bad_item_*.py` and `launcher_loses_a_sigterm.py` in [second-look.tar.gz](../unlanded/second-look.tar.gz). The author of the witness had recorded 2094.

## Labels and objectives

**Cause.** For 1806, every word without `=` was joined to the value before it.

**Fix.** A comma ends a label unless it is within quotes or a number. It ends an objective unless a digit follows, or a unit follows a bare number. `lag<100` begins an item after a blank too.

**Cost.** `owner=payments,billing` routes to `payments` and names `billing`, as in 0.6.0. Nothing tells it from `owner=payments,critical`, and a page with one owner is better than one with none.

**Tests.** `ObjectiveTerms.AMalformedItemLeavesTheOneBeforeIt` and `NoPartOfALabelTakesEffect`.

## The witness

**Causes.** It was newer than the command and had its words, so `pkill -n -f` found it. It had the launcher's executable, so `kill $(pidof holdup)` reached both, and the launcher took that for a sweep that had reached the command.

**Fix.** It starts before the command, and then runs the program again through the dynamic loader, which is its executable from then on. It is the reporter's child. As the launcher's it passed for the command with a tester's script, which looks for the child that has another executable.

| other option for the executable | why not |
|---|---|
| `PR_SET_DUMPABLE` | It hides the executable only from users other than root. |
| `PR_SET_MM_EXE_FILE` | It needs privileges. |
| A copy in a memfd | It copies the program for each rank. |
| Pass a signal on if the command has survived it | That does nothing for a command with a handler. |

**Cost.** On a busy machine, 30 runs of `holdup run -- true` took 0.73 s against 0.40 s, and of `holdup-run` 0.22 s against 0.17 s. That was timed once. Under `holdup run` the witness has 2.3 MB of its own.

**Tests.** `test_the_command_is_the_newest_process_with_its_words` and `test_a_signal_by_the_launchers_executable_arrives_once`.

**Left of 2094.** A sweep that takes over 0.2 s still doubles a signal. Waiting longer would delay every signal to the launcher alone, which already leaves a handler only 50 of YARN's 250 ms.
