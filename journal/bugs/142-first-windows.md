# 142: a job's first windows got no report

**Found by** the testers of histories and of the core: a job that began in an outage of over a minute, whose first process joined second, or whose `run` had been used before.

**Cause.** One Join fixed the first window, under three horizons: 60 s for a generation, 90 s for spans and 300 s for the planner. While a job was closed, a launch that had once been replaced was told to drop all but two seconds.

**Fix.** There is one horizon, of 300 s. Until its first seal, a generation is widened by any source that has earlier events; meanwhile holders answer `retry` for earlier windows, as their mirrors may lag, and restart their grace.
It is not widened while a peer of an older release runs, as that would never start the added windows' grace.

**Tests.** `AGenerationBeginsAsFarBackAsSourcesBuffer`, `TheFirstProcessToJoinDoesNotCutOffThoseThatBeganEarlier` and `ARunThatWasUsedBeforeKeepsItsBacklog` in `tests/peer/lives_test.cpp`.
The fault checker no longer excuses the windows before a first report, or between generations.

**Cost.** The ledger keeps 330 s of spans, not 90.
