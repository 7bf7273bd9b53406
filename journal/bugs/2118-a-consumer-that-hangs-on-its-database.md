# 2118: a consumer that hung on its database did not page

**Found by** a model tester, with `streams.py only=db-chained` in [second-look.tar.gz](../unlanded/second-look.tar.gz). 0.6.0 paged.

**How it showed.** One worker read a record, told its true backlog of 0, and hung in `wait_for(enrich, database)`. Its harm was 0 for 85 s, and `latency` and `backlog` were met.

**Cause.** Every outside wait of a source that had caught up was taken for a wait for input, and the fix of 1815 excuses those. But the hung thread was the one that told the backlog.

## Which wait is the fetch

| option | why not, or why |
|---|---|
| Count a long run as work in `only_lacks_input` | Tried earlier. The wait is no run by then. |
| Distrust a backlog that is not told again | A source that blocks for its input tells none either, so 1815 would be back. |
| The operator that counts the records | A consumer with one operator calls its database in that one, and a fetch may have an operator that counts none. |
| The order of events: a fetch follows a result | It needs the blocks decoded, and fails for a filter, and for a commit after the output. Not built. |
| **Learn where the source rests** | Chosen. |

A source that has caught up must wait for its input somewhere. If it has plain waits, that is there, and its outside waits are work. If it has none, it is the longest of its outside waits. Each window is a vote by the wait's name, so instances share what is learnt, and it outlasts a relaunch. An outside wait that recurs between plain waits with no record read is a poll.

Flink does both: it waits plainly with no input, and for the topic while `pendingRecords` is above 0, and that wait can outlast the backlog. But its backlog comes from a sampler. So a source whose other signs go on in the wait is *watched*, and its backlog is believed as before. A Flink job that is one chain had no such sign, so its sink now tells a `held_ns` of 0. A first version did not learn from watched sources, which would have missed a consumer that tells `input_ms` itself, until it hangs.

## What real processes then showed

- The lone consumer paged only after 92 s, if the call that hung was its first. A first stop in a new operator may be a chore, except in a stream, and a stream was known only by a source that sends. A reader that tells a backlog now counts too. It pages after 62 s, or 22 s with `for=20s`.
- One sink of three ended, and its lane stayed blocked for good, with `latency` met at 2.5 ms. That is a form of 1804, which the tester had left as a lead. A worker that is held back now counts its wait as the age of what it holds, and a source that is stuck so makes `backlog` unseen. With only `progress` it still did not page, as the judge named a worker that has ended only if its crew's outputs were overdue, and that crew had no marker left. A long wait on such a worker is now a stall by itself.

Of 26 further cases on real processes, all 18 hangs page, and none of the 8 pauses of input does.

**Tests.** `InputWaits.*` and `UnfinishedWork.APartitionThatIsHeldBackForGood*`.

**What is left.** A source that never uses `wait`, and whose calls to its database are longer than its waits for its broker, has the two mixed up. That is 2200.

The further cases, and the scripts for [2093](2093-2095-spark-queries-that-hang.md) and for shared links, are in [streams-scripts.tar.gz](../unlanded/streams-scripts.tar.gz). They need the files of the tester's archive beside them.
