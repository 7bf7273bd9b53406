# Segment format 2

Vital signs and the names of outside systems had to travel with events, and the planned lazy analysis needs totals, a time index and
events in blocks. A change of format costs users a one-way upgrade, so it should be made once.

## Sections

| option | for | against |
|---|---|---|
| More fields after the events, in version 1's manner | no framing | reaching them means decoding the events; an old peer counts such a segment as dropped |
| A fixed table of offsets | one load to reach any part | 4 bytes for each possible section, on segments that are often under 100 bytes |
| Tag and size before each section (chosen) | 2 to 4 bytes for each that is there; any may be left out | a reader steps over up to five sizes; the writer moves each section by 2 to 4 bytes once it knows its size |

An empty segment went from 52 bytes to 40. Totals, samples of messages and an index only add, so they can be new tags with no new
version, and old readers pass over them. Events in blocks would *replace* a section. I considered a "must understand" bit in the tag,
and left it out: a peer that cannot read the events must never be sent them, which takes a negotiated number in any case.

Version 1 turned out to be the same sections with no tags. So `Sections` finds their bounds by skipping, and nothing else knows that
there was a version 1. To keep that true, a wait for an outside system is a new code for a *group* of events, written only if some wait
in the group names one. It adds no kind for the analysis to handle, and costs jobs that do not use it nothing.

A first test demanded that converting back give the very bytes of the stored sample. It failed, although both decode alike: the sample
is older than several changes to the packer. The test now compares contents, and the real release checks that it can read them.

## When a source may use it

| option | why not |
|---|---|
| Each holder says what it reads, and the source converts for it | One segment would have two checksums, and a third peer may have to fetch either. |
| Try version 2, and fall back when it is refused | Two new holders acknowledge it, and the old third cannot repair or analyse the slice. |
| The peers that answer pings agree | A peer that is down comes back old. |
| Peers note their format in the ledger, and each span carries the least (chosen) | |

Spans never change, so every copy of a segment has the same bytes. Every boot rewrites `plan`, which the span's transaction compares
against, so a boot cannot slip between the count and the commit. The same transaction raises the ledger's `format`, which 0.3.0
already refuses by name. Without that, a peer that was rolled back would take its own version 2 segments for damaged ones.

The cutter always writes version 2, and the courier converts by decoding and encoding again. That adds those two steps to the
shipper's work during an upgrade, and keeps the old format out of the cutter. An old peer that drains or gives up another rewrites that
one's record without the new field, which holds the cluster at version 1 until that peer restarts or is removed: late, but safe.

The test builds 0.3.0 from history. Unoptimised and in unity batches, that takes 8 CPU-minutes, beside the other builds.
