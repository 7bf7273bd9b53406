# Keeping an incident's events until morning

At 400 workers a window is 150 to 210 MB of segments, so raw events last about a minute on a default disk. Reports last a day. To
replay an incident later, its onset must be copied aside, and that must not delay the reports of the incident itself.

## What to keep

A report can depend on the ten windows before its own. Keeping that horizon for one window would be 11 windows, about 2 GB, and a
default quota would hold four incidents. But the analysis rarely asks about most of it.

| a bundle of one window at 400 workers | size | cost |
|---|---|---|
| with its whole horizon | about 1.7 GB (11 times a window; not run) | reading and writing it, on two peers |
| with only the slices that the analysis asks about | 172 MB (measured) | analysing the window again, on two peers |
| back to the earliest slice that its publisher asked about | the same, as look-ups go back slice by slice | one number stored with each report |

The second ran the engine on two peers during the very incident, so it gave way to the third, which is used beside
the first. A small job gets the whole horizon and five windows before the onset, since it is cheap and a later engine may ask
about other slices. A large one gets the asked slices, and fewer windows, to stay near a sixteenth of the quota.

## Who keeps it

Incidents follow from reports, so every peer sees the same ones. The two ready peers that rank highest by a hash of peer, job and
onset pin it, with no message and no entry in the ledger. If peers disagree about who is ready there may be one copy or three.
Any peer finds a pin by asking the others, and relays it.

At first pins were not repaired. On separate machines a peer that came back empty logged that it could not pin incidents whose raw events had aged
out, and those were left on one disk. A keeper now copies what it lacks from whoever has it, 10 s after the peers change and once a minute. It
skips a bundle that its own quota would evict first, or two full peers would trade old pins for ever.

Evicting the oldest would let one flapping job erase every other's evidence. The job with the most bytes loses its oldest instead.
Room used to be made while a bundle was written, so one that proved larger than the quota evicted all others and then failed. It is now made afterwards.

## What it costs

The thread runs at the lowest priority, writes at most 100 MiB/s, and syncs every 4 MiB, so that dirty pages do not pile up in front
of the syncs that acknowledge events. `bench/views/run.py pins --workers 120` (18M events/s) gave these delays from a window's close
to its report, over the 14 s from the onset. The runs alternated, on 32 cores with a load average of 60 to 100 from other work.

| pinning | medians, ms | worst, ms |
|---|---|---|
| off | 490, 536, 444, 355, 617, 730 | 1,117 |
| on | 693, 644, 379, 629, 514, 962 | 2,038 |

Every report was complete. Pinning was slower in four pairs of six, by 110 ms on average, which this noise cannot tell from nothing.
A pin of 250 MB took 8 to 31 s: low priority means that a machine with no idle core starves it, and its events could age out first.
Such a failure is logged and counted. At 400 workers the machine was too busy for the load to keep its pace even with pinning off, so the
cost there is not known yet.
