# The library's side of stated membership

[membership.md](membership.md) says why sources now state what they recorded. This is how the library makes those statements true.

**Problem.** The courier was one class over five files. Beside delivery it kept introductions, repeated ends and three kinds of
news of losses, each with its own rule for when to say it again. All of that served the peers' guesses.

**Choice.** One class with no clock and no I/O, `Source`, keeps the account of lives and segments. Statements are made from it at the
last moment. Delivery knows nothing of lives: a watermark is one more parcel. The library grew from 4,925 lines to 5,633, which
include the new event fields and SIGTERM, so this made it simpler to reason about and not shorter.

## Options

| question | choice | why not the others |
|---|---|---|
| When is a watermark made? | When its segments are settled, from changes filed by slice. | A snapshot at each close costs 35 kB a second for 1,000 workers through any outage, even if all rest. Filed by window, the changes could not be moved by a clock jump, which is in slices. |
| When is a hello repeated? | While the last watermark that was given up is not before the window of the last hello. | Counting reasons and the hellos that serve them needs more state, and says the same. |
| How is a goodbye sent? | Always through a peer, like a hello. | Putting it first and falling back is a second path for the rarest message. A paused peer costs 300 ms in place of 200. |
| What shows the events that a failing life never cut? | Its watermark names the open slice, which never comes. | With only the state `failed`, a new life in the same window hides them. |
| How is an end taken back after a close? | The shipper fills in the life's times for the doubt, and a new source states them. | Only the shipper knows cluster time, and a clock jump changes a life's name. |
| Does a clock jump begin a new source, as first designed? | No. The source skips those windows, never states a window twice, and says hello. | The old source would need a goodbye, and that would vouch for the true time of the events that were dropped. |
| Does each paced worker get a source? | No. A handle is as far as its slowest worker. Only a life that begins behind the watermark gets a new source. | A virtual job of 4,000 workers would send 4,000 watermarks a second. |
| What of a paced worker that stalls? | After 3 s, and 5 s after the close, the watermark names the segments that it owes. | Holding the watermark lists all its siblings. Moving it to a new source needs lives that change their source. |
| How far is a paced handle with no open worker? | It goes on from its last end at the pace of the clock. | At the present, a feed of the past would have its next life's windows sealed. Saying goodbye would lose the listing of a worker that is reopened in an outage. |

## SIGTERM

A stopped job paged as a crashed one, and only the process can tell the two apart. The handler sets a flag and waits; the shipper sees the flag in
its next round, at most 120 ms later. Waking it would need a descriptor that survives forks, to save a tenth of a second. The wait was first 0.5 s at most. A job on a crowded host was then once stopped and read as crashed, and a goodbye that
peers defer for 0.5 s shows the same. So it is now the 2 s that an exit gets. A healthy cluster still takes milliseconds, and a hung one is left after 0.75 s.

Python's `with` and the Flink agent abandon their workers and close the job before the status 143 is known. That is the problem of ends in doubt again, so
a failure is now a doubt too, and the same code states it again as `terminated`.

The first version installed the handler at the open. Of 15 programs that were run with the library and without, two then changed. One installed its own handler only if it found
the default action, and so lost its clean exit. The other passed the signal on if there was an earlier handler and otherwise died of it, and so ignored SIGTERM for good. Dying when the
signal is passed on would kill the programs that mean to go on. Nothing can watch a signal without showing in its action, so the shipper now installs the handler after 3 s, when programs have set
up theirs. Those two idioms still change if they run later than that.

## Cost

Three real peers on loopback, one Python process, three alternating runs on a machine with a load of 90 on 32 cores. Each figure is a run's median.

| | before | after |
|---|---|---|
| open, one event and close, ms | 16, 22, 20 | 26, 20, 19 |
| close of a running job, ms | 7, 6, 4 | 14, 8, 5 |
| 100 open workers that record nothing, ms of CPU a second | 11.9, 12.2, 12.1 | 11.7, 11.8, 11.2 |

A close takes one more round trip, for the goodbye. By its encoding a watermark takes about 35 bytes a worker, and not the 12 that the design expected, as a life has two times.

## Wrong guesses

- **A loss is not always a segment's fate.** `unacknowledged_from` first followed only the segments that were refused or dropped. The simulation found a life that was abandoned
  while its source was cut off: no segment was lost, as none was cut, and no report said `missed`.
- **A watermark that waits for its segments waits too long on a full holder.** Whole processes were listed on small stores. Hence the provisional watermark.
- **Two processes do not show an old end hiding a dead successor.** The first test of it passed on the old code. It needs a third process, whose introduction made the gap look complete.

## The earlier reproductions

Of the 52 scripts about lives, the client, histories and the core, 43 passed unchanged at the first run, with one core each. The others:

| script | what happened |
|---|---|
| `client/close_gives_up_with_one_peer_paused`, `core/hung_disk_fills_ledger` | They need the three cores that they are meant to have, and pass with them. On one crowded core, 7 of 180 short jobs gave up after 3 s with no hello filed. |
| `history/replaced_run_never_returns`, `history/follower_quits_before_first_job`, `core/damage_in_forgotten_job` | Each reads the reports too early for a window that now waits the grace. They pass with 4 to 6 s more. |
| `core/damaged_ledger_database` | It looks for the bytes of the old job record. It passes when it looks for the new ones. |
| `history/kb9_quick_restarts` | It objects to a worker that is listed though all its events were acknowledged. In a second that two launches share, the later one's events are now acknowledged and set aside, so the report is rightly partial. No second with one launch was listed. |
| `history/campaign` | It objects to that too, to first and last reports that take 6.3 s, and to a worker that is listed before it has started. |
| both campaigns | Where a larger launch began in a smaller one's last second, the events of its further workers were counted only under `missing`. [The larger launch now has that window](../src/assembler/README.md#launches). |

With that change and three cores, `lives/campaign` made 17 faults under 287 processes, and found no lost event and no false `complete` in 2,794 reports. It still objects to one: a job's
first report lists a worker that was opened just after that window's close. The old introductions excused such a worker. Excusing it again would need the seal to read the statements of
later windows, which are not fenced yet, and the promise that every declared worker of a complete report has started would have to go.
