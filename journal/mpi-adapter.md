# The MPI library

The aim was an `LD_PRELOAD` library that tells the truth about waiting, numbers messages so that both ends agree, and cannot
change or hang a program. Figures are from four ranks on a 32-core virtual machine. Development ran at a load average of 45
to 75, where other processes make real stragglers; [docs/mpi.md](../adapters/mpi/README.md) has the current figures.

## Agreeing without messages

Putting a number into each message would change datatypes, counts and probes, and a broadcast at start-up hangs if one rank
lacks the library. Neither was built. Everything is derived:

- **Communicators**: a hash of the parent, the members, and the count of such children. A plain creation counter would not
  do, since `MPI_Comm_create_group` involves only some of the parent's ranks.
- **Messages**: a count for each communicator, peer and tag. Counting at completion is wrong when receives complete out of
  order, and counting at posting is wrong for wildcards and cancelled receives. So a receive is numbered at completion, after
  the earlier postings that took from the same stream; MPI's ordering rule says that those are matched already, and
  `MPI_Request_get_status` says with what. The test sends each message's true number as its payload, and completes 2,400
  receives, two thirds of them wildcards, in random order. Comparing only the *sets* of sends and receives would pass any
  permutation.
- **The run**: a hash of two variables that the launcher gives every rank.

## Whether a call waited

Timing a call and deciding afterwards is cheapest, but a frozen or deadlocked job never returns, and would look busy. So a
wait is recorded before blocking, after one look that says it is needed. That is why blocking sends and receives are split
into a start and a wait. Collectives are not split: the non-blocking ones use other algorithms, and a sum could round
differently.

`MPI_Waitall` does not say which request came last, so the library watches them with `MPI_Request_get_status` and then
makes the real call. **Wrong guess:** that the look would show a failed request. An old version of Open MPI's source copies
the whole status, but with 4.1.4 the test in which one receive is truncated and another never completes hung under the
library, where the plain program returned an error. The watch is now limited to 5 s a request.

## The late receiver

A large message waits at its sender, so a late receiver still blocks for the handshake. Recorded as a waking receive, that
is a message with a delay of 20 ms. The trial was a four-stage pipeline over TCP with 400 KB messages, whose second stage
is three times slower.

| a large message wakes its receiver | right verdicts | `slow_link` | the slow stage's share of the path |
|---|---|---|---|
| whenever it blocked | 0 of 25 | 25 | 32% |
| if the wait exceeded 0.5 ms and 1 ns a byte | 2 of 24 | 20 | 79% |
| if a probe before posting found nothing, and the rank has worked little since | 10 of 12 | 0 | 95% |

The second rule was chosen first, because it needs no probes, and it passed every test. In one run a third of the
handshakes outlasted it on the busy machine, and the waking receives are all that a link is measured by. A first trial, a
ring with `MPI_Waitall`, showed no difference between the first two rules, and nearly got the rule deleted. The probes cost
two progress calls for each large receive. When ranks share cores a failed probe yields, which would count as work, so
`MPI_Irecv` leaves them out there.

## Polling

A failed test may be followed by another, by a sleep or by a minute of work, and nothing says which. So stretches of 50 µs
are judged in retrospect: by the time between polls, and by the thread's CPU time and voluntary context switches.

At first, a polling rank that lost its core stayed waiting. With three rivals on one core, `hpcc`'s RandomAccess was then
reported as a slow link into that rank (1.8 ms against 6 µs). Such a stretch now counts as the rank's own time. This is the
one change made after seeing `hpcc`, so its slow-worker figure is not from an unseen program.

## Rooted collectives

A `group` wait leads to the member that entered last, which is wrong for a leaf that left before that member came. Recording
a broadcast as messages would cost the root an event for every rank, and make a late parent in the tree look like a slow
link. Instead everybody enters the group, and a member that leaves within 20 µs replaces its wait by one of no length in a
group of its own. Others can depend on it, and it depends on nobody. This was reasoned, not compared.

## Read against Open MPI's source

The calls that the library takes apart or looks into were read in 4.1.4. Two assumptions were wrong, and each now has a test.

- **A persistent request keeps its handle.** `mca_pml_ob1_start` makes a new request if the last message has yet to leave, as
  a buffered one may. The library then knew nothing of the handle, and lost 8 of the test's 12 sends. The old test started each
  such request once. Handles are now looked up before the start, and followed.
- **Yielding is `OMPI_MCA_mpi_yield_when_idle=1`.** It may be `true`, or come from a file. `MPI_T` is the standard way to ask,
  but starting it registers every framework's components. The library reads the exported flag that the progress loop tests,
  which 5.0 has too.

These held: `MPI_Request_get_status` makes progress once and copies no error; `MPI_Sendrecv` posts its receive first;
`MPI_Bsend` is an `Ibsend` and a wait; sends that finish at once share one handle; and 4,000 bytes is below the eager limits of
shared memory (4,096 with the header) and TCP.

## What MPI cannot tell

There are no records, so more work and a slower machine look alike. Counting CPU time as records would separate a crowded
core from a larger share of atoms, but would call a throttled CPU skew, and costs a system call for each MPI call. It was
not built. The same blindness makes `hpcc`'s one-rank phases look like a slow worker.

Interposing `PMPI_*` as well would catch Fortran, but every operator would be named after Open MPI's binding, and the
library's own inner calls would be seen. Fortran programs get one line that says why nothing was recorded.

## Overhead

A `Sendrecv` to oneself went from 170 to 330 ns under the library, which suggested about 0.1% for LAMMPS.
Alternating runs gave 3.3%. The estimate left out the shipper: it inherits the rank's binding, woke 158 times a second, and
took 0.68% of the core. Four ranks in lock step each pay for all four shippers, which would make 2.7%. So all shippers now
[wake at the same instants](client-library.md#waking-on-a-common-beat), and less often.

With the default ring a shipper wakes once a slice instead of five times. Both were timed alternately, on a busy machine:

| job | rounds | lost with a sized ring | lost with the default | complete reports, sized and default |
|---|---|---|---|---|
| LAMMPS | 30 | 1.8% ± 2.3 | 3.1% ± 2.4 | all, and all |
| a ring with 20 µs of work | 15 | 3.6% ± 0.3 | 3.2% ± 0.6 | all, and all |
| a ring with no work | 6 | 47% ± 2 | 47% ± 2 | 34 of 34, and 1 of 36 |

No gain showed, and the default of that time dropped events at 3 million a second, so the library kept its own size. The default
has grown since. In four runs at 3.4 million a second it left 20 of 21 reports complete, all but the very first; the sized ring
left 71 of 71 at 4.5 million. The size stays.

On a quiet machine, at commit 449b2ef, LAMMPS lost 1.8% ± 0.4 in 28 rounds. The later runs, on a busy one, agree but resolve far less.

## Accusations in healthy jobs

Ten healthy minutes of LAMMPS accused a rank in 16 of 599 windows. That the virtual cores really differ was a guess, so the
runs were repeated beside two witnesses that owe nothing to holdup: each rank's time in the run queue, from
`/proc/PID/schedstat`, and the CPU time of a fixed 0.1 ms loop, run ten times a second on each rank's core. Builds kept the
machine's other cores busy.

| ranks | accused windows | bursts | the rank's time over its like's | the loop's, on that core | after spells were learned |
|---|---|---|---|---|---|
| 8 | 109 of 599 | 32, on 7 ranks | 1.2 to 1.6 | 1.1 to 2.0 at each burst's start | 8 |
| 4 | 104 of 599 | 20, on all 4 | 1.2 to 1.8 | 1.1 to 1.9 at each burst's start | 54 |

On four ranks the run queue took under 2% of a second, and there was next to no stolen time: the core itself ran slower, as a
hyperthread does when its sibling is busy. On eight the analyzer shared the ranks' cores, and took up to 10% of one. So the library
and the measurement were right. The advice was wrong, since nobody should restart a host for a spell that passes in seconds and
moves on. The analysis now learns how large a job's passing spells are. The rule was made on the first recording; the second was
kept from it, and shows that it only halves the accusations where spells are larger and longer.

The rule was then [tuned on both](rare-verdicts.md#slow-spells), to 2 and 8 windows. **That did not carry over.** Two fresh runs at
commit 99994be, at a load average of 35 to 50, accused a rank in 108 of 599 windows on four ranks and 198 of 598 on six. This time the
spells did not move about: 91 and 192 of those windows named the rank on the machine's last core, and the rule wants spells on two
other ranks first. Beside the six ranks the fixed loop's median was 243 µs on that core and 198 to 215 on the others, and 1.06 to 1.63
times the others' on the named core at the start of each of the 16 bursts. A core that is slower for minutes is what `slow_worker` is
for, so nothing was changed, and the manual says what to expect.
