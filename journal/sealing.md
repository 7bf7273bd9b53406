# Sealing a window

**Problem.** An acknowledged event must be in its window's report although any peer may crash, pause or come back with
an old disk, and a report can never be revised. So there has to be a moment after which nothing more is acknowledged
for a window, and a way to list all that was.

## The rules, and the looser ones that failed

We model-checked one slice with three holders, two assemblers, any number of restarts and one lost disk: 1.1M states
and no violation. The model assumes a correct ledger and leaves out spans and grace. Looser readings of these rules
lost an acknowledged segment or left a window that could never be sealed:

- A fence must wait for the syncs under way before it lists.
- A fenced holder must not acknowledge even a retry of a segment that it has.
- A restarted holder must neither take writes for its old spans nor count as one of the two fences.
- Answers from all three holders must be enough whatever their boots, or a power cut blocks the window for ever.
- What is listed must be on two disks before the manifest is committed, and that commit must be a compare-and-swap.

The price was that if two holders of a span restarted, sources could not deliver to its remaining slices. A restarted holder now [takes writes again](inherited-seats.md), and still has no vote.

## Where the build left the first design

**No range for each job.** The first design kept a range of windows for each job in the ledger and extended it every
few seconds, so that holders never acknowledged a window that nobody would seal. But spans already bound what a holder
takes, and each peer's mirror is a consistent prefix of the ledger. So an open generation simply takes every window
that has a span, and closing it records where the spans end, in a transaction that fails if one was appended
meanwhile. That removes a periodic transaction for each job, and a race between extending and sealing the same record.

**Spans reach 1 to 2 s ahead, not 5.** A source needs a slice's span only when the slice ends, so the lead has only to
hide a ledger election (0.6 s measured). Every window named in advance is one that two restarted holders cannot take.

**Sealing is serial for a job, and analysis is not.** Whom to expect in a window depends on who left or was silent in
the one before. A seal is two round trips and a commit, so doing them in turn costs little and keeps all of a job's
state in one record.

**"All in" means on two holders.** Fencing as soon as the union of the holders has every segment is safe, but it
refuses the second copy that is milliseconds behind, and the source then counts as refused an event that is in the
report. One copy is enough only when a holder is away and nothing has arrived for 400 ms.

**A damaged holder loses its vote.** A holder that finds a corrupt segment and forgets it would give a fence a list
without something that it acknowledged. For that slice it now counts like a restarted one.

**Sealing does not wait for disk space.** Only publishing frees a full disk, so insisting on the second copy could
deadlock. With three votes, a segment on one disk was provably never acknowledged and is left out. With two it is
kept, because its twin may be on the holder that is away.

**Pings, not leases, say who is live.** A lease in the ledger says that a peer can reach the ledger, not that it will
answer. A resumed etcd leader also revoked a live lease in 1 of 6 trials. Pings give clock offsets as well.

## Grace

Grace is counted on each holder, on a clock that stops while the holder is paused or has no span, and while sources are
still delivering the backlog of such an outage. Our first rule for "backlog" was any segment whose wall-clock age was
over a second more than its grace age. On paper, one hiccup followed by a worker that is steadily 3 s late freezes that
clock for ever, and a dead worker then blocks every report. Backlog is now a fixed set: the windows that had closed
when the outage ended. Under overload the clock runs at a quarter speed and does not stop, for the same reason.

## Two histories

A ledger restored from backups publishes other reports for windows that a peer may already hold. We compared only the ledger's head with the
peer's last window, once, at the start. So a peer that restarted after the new history had overtaken its own served one followed by the other.
Each report names its predecessor's digest, and a peer now checks that link for every report that it saves. Remembering the refusal on disk would
have been less work, but would miss a peer that was down all along, and would outlast putting the right ledger back.

A job that the ledger has forgotten used to begin a new chain, and a store holds one chain for each job, so its earlier reports were dropped.
The peer that registers it now asks the others for its last report, and puts that back in the ledger. Its own copy would not do: it may have been
away for the job's last windows, and the new chain would then contradict every other peer's. [The ledger's notes](ledger.md#a-forgotten-job)
say how those reports keep their copies.
