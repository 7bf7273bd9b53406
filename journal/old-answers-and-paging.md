# When an answer is too old, and when to page

## Overdue reports

Four seconds after a worker froze, `why` still exited 0. A frozen worker holds its window for the 6 s grace, and the last report counted as
fresh for 11 s. So for the first seconds of the worst faults, every view gave the verdict from before them.

| option | a freeze is admitted after | against |
|---|---|---|
| the report's age over 11 s (as it was) | never: the grace ends first | |
| its age over 3 s | 3 s | telemetry that is steadily 5 s late, or 48 one-core peers at 4.3 s, would never get an answer |
| a worker is awaited, and the age is over 3 s | 3 s | the same, as late telemetry is always awaited |
| no new report for 2.25 s | under 3 s | a peer must note when each report reached it |

The last was chosen: however long the pipeline, a report is due every second. At 1,000 workers the time from close to report ranges over
0.7 s, so gaps reach 1.7 s. A test holds telemetry back by 4 s and requires an answer.

The old verdict is not quoted at all while a report is overdue. With a caveat beside it, it was still the only name on the screen.

Only the three peers next in turn poll a window's holders; the rest wait 10 s. Letting all of them poll costs peers × holders messages for
each stalled job, just when the cluster may be overloaded. So a peer that does not know asks the others over HTTP, only when a user asks it, and once a second at most.

## Paging

The alert fired when one incident reached 60 s, and was labelled with its kind and culprit. A fault whose description shifted never reached
60 s, or paged again at each shift. A job that crashed never paged: its generation closes after 60 silent windows, and missing workers alert after 120.

| option | against |
|---|---|
| the age of one `incident` identifier | two faults in turn never page, and a vanished job has no finding |
| `avg_over_time(holdup_health{state="slower"}[1m])` | sees one window in each scrape of 15 s, and flaps at its threshold |
| a count of harmed seconds, kept by the peers | more code than a rule |

The count was chosen. It sees every window, only rises within a spell, and follows from the reports, so a restarted peer has the same one.
A spell that ended only after 30 good seconds would page, in 25 minutes, for one bad second in every 25. So it also ends once under a fifth of it was harmed.
The alert kept its name, since a renamed alert silently misses its route.

`bench/views/paging.py` runs seven jobs against a real Prometheus, and kills a peer on the way. A straggler, a straggler that moved every 25 s, a crashed
job and one that restarted every 6 s each paged once, 65 to 75 s after the onset. A healthy job, one that ended and one with a standing hot key did not.
The first rule took each peer's last sample over two minutes, so the dead peer held a mended job's alert; live samples now come first.

An incident is listed under the description that it had longest. That alone named worker 2 for an ongoing incident that had moved to worker 5,
so lists also give the culprit named last, and the metrics give only that one.

## Files that commands write

`analyze a.jsonl --html a.jsonl` replaced a trace. Refusing every existing file, with a `--force`, would break scripts that export to one name
again and again, and teach everyone to add the flag. So a file is replaced only if its first bytes show it to be holdup's own output of the same kind.
A recorded trace is JSON Lines like an export, but cannot be made again, so it is refused too. Trying every command found two more cases:
`feed --acks` appended to its own trace, and `up --dir` deleted any `cluster.json`.
