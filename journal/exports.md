# Exports that broke off

**Problem.** At 400 workers with 42 readers, up to 8 of 9 exports of the last three seconds failed with "no peer can answer". And one whose peer lost power stalled for two minutes, and then began again.

We suspected the limit of two bundles at once, and time-outs on busy peers. The peers' logs said otherwise: "the events of window … have aged out". Such an export has 13 windows with its horizon,
2 GB. It moved at about 110 MB/s while the job wrote 153, into stores that held 19 s. It was overtaken. Before its first byte the peer also loaded two whole windows, only to learn that they existed.

| option | verdict |
|---|---|
| Make exports faster, by reading ahead | Not built. A slow client would fail all the same, and it takes CPU from the analysis. |
| Protect the slices as those of unpublished windows are | No. A reader could then fill the store, and the job would lose events. |
| Let held slices overdraw the budget | No. That room is for the copies that sealing needs. |
| Evict held slices last | Built. An export finishes if the store has room for it beside what reports need, and new events always win. |

A hold is a lease of 30 s on every live peer, and shrinks as the export goes. It leaves holes in the retained time, so a new export also checks the window that each peer evicted last. That check
now uses the peers' lists, and reads no events.

The same load, single runs on seven shared cores: 4 of 6 exports finished before, and 6 of 6 and 3 of 3 after. In the last the cores were so full that each took 30 s.

## Overtaken in spite of the hold

On a fuller machine the same load failed 3 of 3 exports, each after about 30 s. We suspected that a hold ran out while the export rested. But a rest is at most 1 s, a lease is 30 s, and each slice renews it.
The likelier cause is room: 13 windows, beside the 12 or more that reports need, do not fit in stores of 19 s unless the export nearly keeps up with the job.

The load itself did not fail again in one run on six cores: 3 of 3 exports finished, but the generator fell 9 s behind and reports were partial. So we scaled it down to 40 workers, and read
`--last 3s` through a throttle. These are single runs.

| the stores held | throttle, as a part of the job's rate | result |
|---|---|---|
| 18 s | 1.0 | finished in 14 s |
| 17 s | 0.3 | overtaken after 10 s, and twice more; failed after 21 s |
| 21 and 22 s | 0.4 | finished in 32 and 29 s |
| 26 s | 0.3 | finished in 43 s, which is longer than a lease |

The failure also showed a fault in the client. `--last` has no end, so having lost 2 windows it asked for 6 and then for 5, all later than those that the user meant. A range now ends where its first
attempt did. The second case then fails after 11 s, and the message names `--segment-bytes`. It still fails.

Not built: each segment is held on both of its peers, though the export needs one. Peers that gave up different parts of a hold would need less room, but they evict whole logs, whose bounds differ between peers.

## Going on

A bundle's checksums form a chain, so a byte offset alone would make the next peer read and hash all that came before, which may be gone. The client instead notes where each slice
begins, and sends that slice and the checksum there. A pin is continued by offset, and the chain shows whether it is the same bundle. An older peer ignores the request and sends the whole.

Since going on is cheap, the client can take 2 s of silence for a failure. It doubles that whenever no peer gets any further, in case they are only slow.
