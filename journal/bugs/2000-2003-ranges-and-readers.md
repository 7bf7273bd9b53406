# 2000 to 2003: readers that gave an all-clear, or another second's rows

**Found by** a tester of the operator's tools, in 0.6.0. Each takes only plain use.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 2000 | `why` over a range exited with 0, though an objective was breached in it and the job paged. | The range is told by one report, which was chosen by finding, `unknown` and `complete`. The index had no objectives. | A breach ranks after a finding, and an objective that was not measured ranks before an all-clear. | `IncidentLog.ARangeIsToldByItsBreach*` |
| 2001 | It also exited with 0 for a range in which the job was down after a crash, or ran with a refused token. | A gap between two launches always counted as a job that was not running. | The timeline has `down` for a gap that follows a report of a job that is down. A refused job's range is not whole after its last report. Both give 3. | `IncidentLog.TheTimeBetweenACrash*`, `test_a_range_in_which_the_job_was_down_*` |
| 2002 | `workers --at` gave the rows of a saved incident's last second, for any of its seconds. A straggler with 89% of the path had 0%. | Once the raw events are gone, the download is the whole pin, and the command kept the last report that it replayed. | It keeps the one that was asked for. | `test_workers_gives_the_second_*` |
| 2003 | `reports` printed nothing and exited with 0 for a job whose cell was lost. A cut-off peer said that a job has no pins. | Neither told "out of reach" from "nothing there". | The first exits with 2, and the second answers 503. | `test_reports_fails_for_a_job_whose_cell_is_lost`, `Export.APeerThatIsCutOffDoesNotSay*` |

The first fix of 2001 passed its test and failed the tester's script. Peers told of a refusal only beside a report that lacked events, so a job that had ended cleanly and was refused at its next launch read as ended. They now also tell of it while the job is not running (`Refusals.AreToldOfAJobThatHadEnded*`).

That test and the four Python tests were seen to fail without the fixes. The other C++ tests were written with them, and were not run without. The tester's scripts for 2000, 2002 and the refused job now pass.

**Left.** A cut-off peer that has some of a job's pins still lists only those. `incidents` does not list a breach that has no finding.

**Cost.** None that was measured. A row of the index has three more flags.
