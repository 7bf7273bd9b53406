# Incidents and timelines over a day of reports

A day of a 1,000-worker job is 86,400 reports, 1.6 GiB when compressed. The page wants a timeline of all of it within a second,
and `why` should answer within 100 ms. Decompressing and parsing that day took 41 s on one thread (`bench/views/run.py day`, on a
machine with twice as many busy threads as cores). So nothing that a request does may depend on reading many reports.

| option | after a restart | against |
|---|---|---|
| summaries in memory only | 41 s without incidents or a timeline | a restart is just when someone is looking |
| summaries in the ledger or the report store (not built) | at once | a format for views inside the protocol, to version and repair |
| summaries in memory, saved as a cache | 0.2 s | a lost cache still costs the 41 s |

The cache was chosen. Reports are never revised, so a file of 256 summaries can be damaged or absent but never wrong. It needs no
sync and no repair: a checksum and the window before its first decide whether it is used. While the index is behind, the routes
that need it answer 503, and commands go to another peer. A short list of incidents would look like a quiet night. Plain `why`
needs no index, and took 47 ms with none.

With it, `why --last 24h` takes 52 ms against 30 ms for `why`, and the page is drawn in 340 ms. A timeline simply scans its rows.

## What a column stands for

Over a day, one column of the timeline is four minutes. A mean would turn a ten-second incident into nothing, so each column
carries its *most telling* report, and `why` over a range uses the same rule. Ranking findings by share would let a one-second blip
beat an hour's incident, so the incident with most findings wins, and then its peak. For healthy stretches the first rule was the
last report. That made `analyze --html` open a healthy trace on its last, nearly empty second, so it is now the busiest.

## The page polls

It asks for the small list of jobs twice a second, and for a report only when there is a new one. A stream would save about a
quarter of a second, but browsers allow six connections to a host across all tabs, and a poll that times out is also how the page learns
that its peer is paused. Fifty pages' requests, all on one peer, moved the median delay of a 1,000-worker job's reports by +18, -33 and
-1 ms in three alternating runs. The requests were replayed by a script, since fifty real tabs would have competed for the same cores.

## What screenshots showed

- With a slow way from one host to another, the report's chain of heaviest waits ran over a link in the *healthy* direction, and
  the page marked that link as slow. A chain is now shown only if it ends at the culprit, and a link's is taken from the path.
- The same incident painted every worker of both hosts red, which invites a restart. A link's ends are now only outlined.
- A partial report with no finding showed the advice for a healthy job in bold. It no longer gives advice.
- A browser test pressed keys faster than the address changed, and steps were lost. The view now moves first, and the address follows.
