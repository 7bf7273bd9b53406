# Relaunches, and what was left of a false `complete`

This follows [the rule for `complete`](one-rule-for-complete.md).

## A successor that no event shows

A process ends cleanly, and its successor cannot reach the cluster and sends nothing (1301).

| option | why not |
|---|---|
| Count a collective's members | `holdup_wait_group` has a group and a sequence number, and no size. A group's members may change, so a size would need a new call in every adapter, and a program of one's own would not make it. |
| Take a collective that ends late for a hidden member | A slow network looks exactly the same. |
| List an ended worker that is sent to | A send does not show that anybody ran. A consumer that restarts behind a queue would make reports partial, which it did not in 0.5.0. |
| **Say what is known** | Chosen. |

The report counts the workers that `had_ended`, and `why` says "complete: 6 of 8 workers delivered, and 2 had ended". While the job sends to such a worker there is no all-clear, as a slow receiver behind a queue would show in nothing else.
Beside a collective the all-clear stays, because a slow hidden member slows every other. A finding about the network then stays unconfirmed, and names the other explanation.

## A launch that passes while a job is cut off

A new launch took the old one's members off the roster, and they were forgotten (1302). When some returned, the rest were not listed.

| option | why not |
|---|---|
| Never let a new launch take members off | Every relaunch in another container would need an operator. |
| Keep reports partial once a forgotten source returns | It needs no memory, but they would stay partial when all have returned. |
| **Keep them in the table, unlisted** | Chosen. Each has the window in which it was outlived, so a return brings back its own launch and no earlier one. |

In a declared job the passing launch had also ended the workers, which made it their successor. A return now drops those lives.
The memory is bounded at four launches and 1,024 processes, since a job in a crash loop would otherwise carry all its past in the ledger.

## An end that is taken back late

A worker's latest life stayed that of a double which had ended first, so the older process's later failure looked stale (1352). An end that is newly heard and later by the clocks now becomes the latest life, as a failure already did. Taking it back then touches that life.
