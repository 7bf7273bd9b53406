# Drawing a job's shape

The page joined operators by their messages. In the demo job every worker runs all the operators, and an `exchange` operator does the sending, so half of them were joined to nothing.

| option | verdict |
|---|---|
| Join each run to the next run of its worker | It gives a star around `exchange`. Records are also held until their epoch closes, so the run after a receive is not the one that uses it. |
| Have the demo job send from its real operators | It would change the runs that every benchmark's verdicts rest on, and help no other job. |
| **Let a job declare its flows** | Written, and not yet tested or part of the product. An engine knows its graph, and the declaration has no say in any verdict. |

The first two were judged by reading the job's code, and were not built. In [the third](job-shape-flows.patch), flows ride in one worker's segment in each window, so each report, export and replay has them with no state.
Until then every job is drawn by its messages, and the demo job's operators are still not all joined.

Arrows also changed each second, since a second's messages are a sample. The page now keeps an edge or an operator if it is in over half of the nearby seconds that it has shown.
