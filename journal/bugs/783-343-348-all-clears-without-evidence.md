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
