The work that this entry describes is not in the product.

# From a window's close to its seal

**Problem.** Close to report should be 0.2 s at 400 workers and 0.4 s at 1,000. The seal took 53 and 70 ms of that, and its cost grew with the workers: a poll, a list and a manifest each have an entry for every one.

We timed the sealer's four steps with one process of nearly idle workers, so that only the number of segments counts. Three peers and the job shared three cores of a busy machine. These are medians of 15 windows, in ms, from two alternating runs each.

| workers | | until all is in | fence | manifest | commit | in all |
|---|---|---|---|---|---|---|
| 400 | before | 39, 38 | 4.4, 3.8 | 0.9 | 10, 9 | 54, 52 |
| | now | 21, 22 | 0.9, 1.0 | 0.1 | 5, 7 | 27, 31 |
| 1,000 | before | 48, 47 | 8.9, 7.4 | 2.3, 2.0 | 13, 9 | 72, 69 |
| | now | 37, **52** | 1.6, 2.0 | 0.3 | 9, 12 | 51, **70** |
| 10,000, one run | before | | 153 | 40 | 61 | |
| | now | | 31 | 2 | 20 | |

At 4,000 and 10,000 workers the one source could not keep up on those cores, so the first column says nothing there. The later build also has changes to the ledger's client, which may be part of the commit's gain.

**The floor** is the library's cut 11 ms after the close, the time to encode and send the last slice, one sync, two round trips, and etcd's sync: about 20 ms and the encoding.

## What changed

- **A long poll.** A holder answers when it has every slice for which it is one of the first two, instead of being asked every 10 to 100 ms. That is the first column. A holder that sources have passed over never has them all, so it answers after 60 ms.
  A *push* would save nothing more, and the holder would have to know which peer is sealing.
- **Lists as bytes.** A fence's list was seven MessagePack objects for each segment, and was then put in a tree with the names of its peers. It is now a run of bytes, merged into one sorted vector, and segments that are on the same peers share one
  record of that. Those are the second and third columns.
- **Keys as runs.** A process's workers share an incarnation, so a manifest tells each run of them once. The manifest is also stored with the report, and a tenth of it travels with every question.

| a seal's bytes, at 10,000 workers | before | now |
|---|---|---|
| one process | 104 kB | 14 kB |
| a process for each worker (computed) | 104 kB | 64 kB |

Four of the five bytes that are left for a process are its random incarnation. Referring to the previous manifest would save them, but a stored report must describe its window alone.

## Not done

- **Fencing in the poll.** A holder that has its share could fence itself and answer with its list. That saves a round trip, under 1 ms. But it would then refuse the third copy that a source sends when another holder is slow.
- **Analysing while the seal is being committed.** We built it: the sealer hands over its draft, and the report waits until the ledger has those very bytes. It is the commit "Begin a window's analysis while its seal is being committed".
  The most that it can save is the commit, 5 to 12 ms, since the scout has already overlapped the surveys. At 400 idle workers the median from close to a followed report was 51 and 50 ms without it, and 43 and 62 ms with it, in alternating runs on a busy
  machine. That shows no gain, and it gives the publisher a second way to begin, so we took it out. It would be worth another try where etcd's members are tens of milliseconds apart.
