# All-clears that had no evidence (783, 343, 344, 348, 961)

They come from the project's own records and from random jobs. A developer, a model, reproduced each.

| how it showed | cause | fix | test |
|---|---|---|---|
| A fault was `standing`, and then got all-clears, in a job whose input has lulls (783). | A habit of waiting for input had no operator, so it excused any slow stage. Each lull also cleared the tests, and made the windows before it the usual. | A wait for input counts as an operator. A habitual lull teaches and clears nothing. | `Lulls.*`, `accuracy_783_*` |
| A straggler got up to nine all-clears after shedding. | An all-clear was what remained while nothing could be measured yet. Steps of several runs also passed for short ones, so their rate was taken from 300 ms. | After windows that could not be judged, an all-clear needs three steps with no suspect. The time between collectives counts as a step. | `Shed.AStragglerThatBegan*`, `Shed.StepsOfSeveralRuns*` |
| A punctual outage was `standing` (348). | Any punctual stop was a habit. | One in the ordinary work stays a lead, unless the workers compute. A pause or a collection is never a habit. | `Lapses.AnOutageThatRepeatsIsNoHabit` |
| Elastic workers that keep dying got all-clears between their deaths (343). | Only a worker that kept its number counted as starting again. | Deaths count, if a new worker begins between each two. | `Elastic.WorkersThatKeepDying*` |
| A fetch that lost a quarter of the input was `fine` (344). | The bound was a third for every job. | It is three times the input's own unrest, between a sixth and a third. | `NoBacklog.AFetchThatLosesAQuarter*` |
| A job was `stopped` at a throughput of 0.9 (961). | The judge compared 0.897, and the report rounded it. | It allows for the rounding. | `accuracy_961_*` |

**Cost.** Steady input that falls by a sixth for good is `unknown` until it is accepted, if its sources tell neither a backlog nor timestamps. So is a checkpoint that blocks and has no operator of its own.
A fault that ends in a lull is released only after it.

**Wrong guesses.** My first lulls ignored sources that receive credits, which left most jobs unchanged. They also began afresh at each window with no record, and excused a quiet source, so false all-clears rose from 110 to 119.
The seed that had stood for 783 has another cause too. Its latency goes from 1 ms to 2 or 3 ms, which is put down to the phase of timers. That stays open as 960 (`accuracy_open_960_*`).

## Before and after

These figures are for this change together with [that for chores](510-515-962-chores-and-larger-batches.md), with `--tell 50`. I read the misses of the first two sets while working. No recorded trace's grade changed.

| jobs | first seed | `none` at twofold harm | healthy windows with a finding | named in 10 s | confirmed in 10 s | wrong machine confirmed |
|---|---|---|---|---|---|---|
| 300 `--interludes` | 99000000 | 110, then 38 | 1,515, then 683 | 169, then 170 of 187 | 139, then 144 | 0, then 0 |
| 500 `--mixed` | 99010000 | 34, then 32 | 27 both times | 317 of 325 both times | 294 both times | 8 both times |
| 150 `--mixed --elastic` | 99020000 | 1 both times | 9 both times | 82 of 85 both times | 77 both times | 0 both times |
| 100 `--everyday` | 99030000 | 0 both times | 17 both times | 66 of 66 both times | 62 both times | 0 both times |
| 80 `--shed 7` | 99040000 | 0 both times | 25 both times | 33 of 51 both times | 30, then 29 | 1 both times |

In the first set, owed windows that are `unknown` or otherwise missed rose from 36 to 86, and other wrong findings fell from 297 to 157. Input that stops for good is `fine` for as long as a usual lull lasts.
