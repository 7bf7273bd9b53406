# 531, 532, 535 and 536: the page

**Found by** a tester of the page (a model), in a browser. Each test failed without its fix, and the fixes cost nothing. All but one run in Chromium.

| what showed | cause | fix | test |
|---|---|---|---|
| A killed job had "Latency 1× usual". | The told latency stands until the next output is overdue, and a silent worker's output never falls due. | Only a worker whose events are all there keeps it standing. | `Told.AJobThatHasFallenSilentHasNoLatency` |
| Worker 0 had "most of the path" while all were missing. | The card took the first of equal shares. | The card is left out when no events came and nothing is found. | `test_no_worker_has_most_of_the_path_when_all_are_missing` |
| The accused process took "1×" the time of the same work elsewhere. | That was the median of its workers, and unlabelled. | It gives the slowest worker, by name. | `test_a_process_shows_the_pace_of_its_slowest_worker` |
| On a phone, the timeline slid away under a dragging finger. | The verdict above it has another height in each second. | After each drawing of the past, the page scrolls by what the timeline moved. | `test_the_chart_stays_under_a_finger_while_the_verdict_changes` |
| A search in an ended job showed nothing. | The live view of an ended job has no report. | The search goes to the last report. | `test_a_search_in_an_ended_job_reads_its_last_report` |
| An early answer's link said "There is no report". | A second after the last report was treated like one before the first. | It says that the report is still to come, and shows it when it does. | `test_the_second_of_an_early_answer_says_that_its_report_is_coming` |

The header of a killed job still says "Live" while its reports go on, since that word describes the view. Bugs 533 and 534 were not attempted.

**The page's bytes.** 2a8abeb7 took 119,400 of the 120,000 bytes that `test_the_verdict_of_a_thousand_workers_needs_few_bytes` allows, and the report's size varies from run to run.
These fixes added about 450 bytes, and the test failed once. Responses are now compressed at gzip's level 4, not 3, which took 115,800. Its cost in CPU was not measured.
