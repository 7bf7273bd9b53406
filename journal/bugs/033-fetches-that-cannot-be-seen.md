# 33: a slow fetch was said to be a lack of input

**Found by** the author of the Flink agent, who documented it as a limit.

| how it showed | now |
|---|---|
| A source with no backlog gauge fetched three times slower. The report said "it keeps up with its input. There is nothing to fix." | While throughput is a third or more below its usual and some source tells no backlog, it says that the sources give less, and that slow fetches would look the same. |
| A fetch hung, and left the gauge at 0. The report said that the sources "have had nothing to send", and that a restart will not help. | It says that they have given nothing, and that a restart may help if input is waiting. |
| Once the lower rate had become the usual, the report said again that the job keeps up with its input. | For any job with a source that tells no backlog, it says that the job keeps up with what its sources give, and that a slow fetch would not show. |

**Cause.** The words claimed to know the input, and the events show only what the sources read.

**Tests.** `NoBacklog.*`, which failed before.

**What stays.** The kinds are still `none` and `starved`. Only a new measurement could tell the two cases apart: a fetcher sits in `fetch()` either way, and a legacy source's thread
in `run()`. `NoBacklog.ASlowFetchThatHasBecomeUsual*` holds the expected failure. An overdue checkpoint became a finding with the work on backlogs;
a job's very first is still only a note, as there is nothing to compare it with.
