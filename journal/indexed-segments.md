# Summaries in segments

**Problem.** A peer decoded every event to total them, and then walked about 2%. So the source now totals its own segment, and the events decode a block or a group at a time. The entry on the lazy engine has the gains
and the trials of the layout, and [the shipper's cost](shipper-speed.md) the price. This entry has the choices that were made when that work met elastic jobs and the new fields of events.

| question | options | chosen, and why |
|---|---|---|
| Tasks, results and named waits | The peer decodes their groups; or the source totals them | The source. A task's time needs the stretches around it, which is a whole decoding. A summary holds a worker's 64 weightiest tasks, and a peer thins them further for jobs of over 512 workers. |
| Workers' numbers | Indexes; or the job's own numbers | The numbers. A source cannot know a window's index of workers. So a send to a number outside the job now counts as a send when a run is judged to be in touch with others. |
| Outputs that tell a count | A further kind of group; or fields for every output | Fields for all, at about 6 bytes a segment. Their labels are not residues, or one kind would scatter over sixteen groups. |
| Rules that change after a release | A new format; or a revision in the summary | A revision. Two such rules changed between the first trial and this port. Another revision takes the path of versions 1 and 2: decode, and encode again. |
| Older peers | Encode twice | No. Peers are upgraded together, so only the readers of versions 1 and 2 remain. |

## A summary that lies

Checking a summary against its events costs the decoding that it is there to spare. A source can record false events anyway, so the aim is only that a peer survives, and that a slip in a summary cannot make a window look complete.
Every field has a bound, the times of runs must fit one worker, and whatever the list of groups and the index know is compared: the end, whether there is a gap, and the numbers of outputs, collectives and waits.
That takes 0.7% of `analyze` on 1,000 small workers.

The first form of that check demanded that a segment with an `end` has ended. But a peer encodes the joined lives of a worker as one segment, in which an `end` may be followed by more.

## Size

| bytes an event | version 2, with its 64 ns | version 3, with 1 µs |
|---|---|---|
| 15,000 events a segment | 3.11 | 2.51 |
| 1,000 | 4.71 | 4.30 |
| 100 | 8.06 | **8.93** |
| a segment of one send, in all | under 80 | **101** |

The limit of a slice rose from 2^25 to 2^26 events, as 16,384 workers at 330M events a second are just at the old one. The trial's 2^28 could not be reached by a test.
