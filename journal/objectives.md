# Objectives and labels

## The problem

A job paged when it was markedly slower than its own past. That is wrong in both directions: a job at half its pace may be good enough, and one that was never good enough has no better past. A platform team also could not route a page, because it had only the job's name.

## Where the settings live

| option | why not |
|---|---|
| With each process in the table of sources, as the version is | 16,384 processes with 2 KB each are 32 MB, and a transaction holds 9 MiB. |
| Only in each window's statements | A driver that is silent for a second, or a job that has crashed, would have no objectives and no labels, just when it pages. |
| Parsed by the library | A new objective would need new libraries, and a bad value would have to fail in the job. |

Chosen: the table keeps one text for each setting, with the process that gave it. The newest process of the generation wins. The operator's text has a key of its own in the ledger. The manifest copies both, and the engine parses them, so a replay needs nothing else.

The command replaces the whole set, and does not merge by name. A merge never drops an objective by accident, but then what holds depends on the history of commands, and removing one needs more syntax. The command prints what it replaced.

## What pages

The rule used to be `harmed_seconds >= 60`. I first meant to export each job's threshold and keep that rule. That fails with `for=10m`: a job that is down is forgotten after ten minutes, so a crash would never page. Lowering the threshold during a stop fails too, as two minutes of breach and one stopped second would page at once.
So there are two clocks. Reports time each breach, and the peers time all other trouble against the lesser of `for` and a minute. The peers export the result as `holdup_paging_seconds`.

- The page's `kind` and `host` are fixed when it becomes due. Live labels would page again whenever the verdict changed.
- Users' labels cannot be named in a rule, so they are copied from a series by `group_right`, after `max without (instance, pod)`. Any other label that differs among peers then repeats the alert. My first draft put everything on the paging series, which would have done that to jobs with no labels too. Now only jobs with labels are exposed to it.
- An objective that was never measured does not page by itself: `backlog` on a training job is a mistake, and no incident. The judge's harm stands in, and a warning says so. One that was measured and no longer is counts as breached.
- `throughput` is a floor whatever the input. To excuse a job that does all it is given would make the objective blind to a dry topic, which is what such floors are for. Only a dispatcher at rest is excused.
- Failing checkpoints are no harm while all objectives are met, so they got a warning of their own.

## The measures, and what real recordings corrected

The judge's rates are lenient on purpose, and it forgets its past in a dozen places. So the objectives have a small past of their own, and read only the totals and the flow. I ran the first version over 24 recorded drills before landing it. It would have paged for healthy jobs in the first way below, and was wrong in three more.

| found | why | now |
|---|---|---|
| Healthy paced Flink jobs had a latency in only 20 to 71% of their seconds. | Flink tells no input times, and paths have no length when the outputs come from a timer. | The greater of the last path's length, fading, and the queue over the rate. It is there in 100% of those seconds. |
| That estimate then had a median of 1 to 3 ms. | I had used 1 ms where a path had no length. | Medians of 16 to 169 ms. |
| A Dask job never had a throughput. | Its workers passed for readers in the first window, and that choice was kept. | The choice ends when no reader is left. |
| A Spark job's latency fell from 3 s to 23 ms between long queries. | A short query was the latest result. | A worse value stands for its own length, or the job's cycle if that is shorter. It still dips in a few seconds. |

On the Flink recordings other than `leaders-rocksdb`, the median of `throughput` in healthy seconds is within about 1% of the job's own counter. Flat-out Flink jobs that tell no backlog have no latency. The estimate was never compared with a true latency on Flink.

## On real jobs

Each job had two faults of 75 s, from `bench/drills`, and `for=20s`. I chose the limits from earlier recordings, before these runs.

| job and objective | fault | seconds `slower` or `stopped`, of 74 | median value | page |
|---|---|---|---|---|
| Flink `meters`, `throughput=22000` in Flink's configuration | loses 48% | 73 | 33,012 | none, and no harm |
| | loses 82% | 73 | 12,351 | after 24 s, `slow_worker` on the right host |
| Spark `margins`, `latency=4.8s` in Spark's | loses 16% | 60 | 3.4 s | none, and no harm |
| | loses 65% | 71 | 5.5 s | after 26 s, likewise |
| PyTorch `ranker`, `throughput=30000` in the environment | loses 45% | 74 | 37,786 | none, and no harm |
| | loses 68% | 74 | 20,275 | after 23 s, likewise |

"Page" is the peers' gauge, which had the job's labels beside it. Each page ended 5 or 6 s after its fault. The Spark job also paged for 15 s while it warmed up, when its queries really took up to 15 s. `test_objectives.py` follows a synthetic job through a real Prometheus.

## Tests that changed

| old | new |
|---|---|
| `test_commands.py` checked that every metric in the rules is in a scrape. | `test_objectives.py` does the same, on a job that is paging and has objectives and labels, since some series exist only then. |
| `AJobHasAtMost72Series` wanted exactly 72. | It wants 69 to 72, with and without objectives, as operators now take what is left in fours. |

## Open

- Objectives cannot be set for a job that has never run, and go when the cluster forgets the job.
- The command needs the peer token, until there are teams.
- While events are lacking, a Flink job's latency is not estimated, so that objective pages as lost.
- There is no objective on checkpoints, and the dashboard has no panel for the new series.
