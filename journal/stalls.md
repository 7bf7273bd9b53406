# Stalls: which message is lost, and who is really silent

This is about the judge of engine 3, which [a new one](judge.md) has replaced.

## The problem

A stalled job offers many unread messages, and only one of them is lost. The workers behind a dead link stop too, and each
leaves aside whatever it is not ready for. We named the oldest. Three held-out rounds showed no wrong window, so that looked
sound; twelve fresh ones had 101, in 7 of 250 dead links, and a stall's wrong answer lasts as long as the stall.

## Why the oldest was wrong

| case | root |
|---|---|
| A butterfly | A quick partner sends the next round's message before the slow one sends this round's. It is older, and not yet wanted. |
| Credits | The job ran on for over a second after its link died. The audit looked one window behind the waits, so the lost message was out of sight, or tied with others at the edge. |
| A rendezvous | Two workers wait on the same idle one, and the grants are not events. The one that waited longer was merely early. |
| The same, with a lost message | A third worker's wait was older than the message by 0.4 ms. It now yields if the idle worker is due to hear from somebody else. |
| A tree of 100 | No more than 32 receivers were audited, and at a standstill nothing singles out the right one. |

## The design

The audit now notes what got through as well as what did not, and each unread message gets three signs:

- *Next in line:* the receiver has gone longer without this sender than without any other. That finds the turn in any fixed order.
- *Passed over:* it took a later message on a channel of the same number, so it has not shut that channel.
- *Overtaken:* something later between the same two workers arrived, so the link lives.

Neither of the first two will do alone. A worker that has shut its inputs lacks its quietest sender too, and in a halo a
neighbour that is a step ahead is passed over. So they count one each, and age breaks ties. Only a crew's best message is
judged: if it is still too young, the next best must not be named in its place.

When the first audit shows that a stall has begun, a second covers six windows and more receivers. We weighed auditing earlier
instead, at the first small deficit, and did not build it: messages held for a flush timer would set it off in every window.

Dead links, on the same 12 fresh rounds of 22 shapes:

| engine | right | wrong | silent |
|---|---|---|---|
| the oldest message | 94.9% | 101 | 65 |
| signs, the wider audit, and starved receivers | 100.0% | 0 | 0 |

Five new shapes, first run after that change, were right in all 2,332 windows owed for dead links, deadlocks and frozen workers.
Over all faults, eight rounds of them were 97.8% right with 35 wrong, of which 7 came from a clock step. Later rounds had 21 wrong
`stalled` windows, and the last three rows of the next table answer 20.

## Dead or slow

No threshold can tell these apart, so it should at least be in the job's own time.

| false `stalled` | root | now |
|---|---|---|
| A 5 s link in 2.7 s steps | The step is guessed from runs and waits, and came out at 2.1 s. | Two and a half times the gap between the link's own last two messages. It names about one dead link in five in such jobs a window or two late. |
| A message that had arrived | We took "not in the table of links" for "not received", but that table is a sample. | A message is forgotten once its receiver takes more than it is sent. |
| The window after a late message came | Findings outlive their evidence by a window. | A stall does not. |
| A wavefront behind a 1.7 s network | A message waited its turn behind several slow ones. | The whole crew must have been still for two slow flights. |
| An aligned checkpoint | A receiver shuts the input that is ahead, which looks like one dead link. | Not if other receivers hold back the same sender. |
| A frozen worker's stall, after 8 s | The count of its quiet time had reached its cap, so a message seemed older. | A capped count proves nothing. |

## Silent or between turns

A worker without telemetry was accused when nobody had heard from it for 0.8 s, in a job where it spoke every 1.1 s. Each worker's
usual quiet is now in the report's state, and while the job works it must be quiet for twice that and for 1.2 s. With 1.5 s,
one frozen worker in 264 was named a window late.

## Two faults at once

The suite never pairs a stall with a hard condition, so we drew frozen workers, dead links and deadlocks under all of them, by
changing `kFaultsUnderConditions`. That gave 86.6% right and 280 wrong in 9,509 windows, and the changes below 93.3% and 94, of
which 19 were fixed afterwards.

- A stall stands until something moves. Workers that ended a millisecond apart used to turn a deadlock into a dead link.
- A worker that has lost events stays so until it next runs, which in a stall is never. It counted as working, and hid a frozen one.
- Background work no longer hides a frozen worker, if all talk stopped when it did.
- A message that looks lost, and is older than a worker's silence, clears that worker.

## Still missed

- A dead link among workers that never wait. A long computation that leaves its messages for later looks the same.
- Two workers that fall silent as the job stops, on different hosts: nobody is named.
- A worker whose trace ends just as a link dies elsewhere was still blamed in 5 cases, where the message had too few signs.
- The first message on a link that has just become slower than two and a half steps.
- The audit reads every send, and costs 4 to 7 ns an event while receivers have a backlog. It was 3.3 ns before it could cover
  any number of receivers.
