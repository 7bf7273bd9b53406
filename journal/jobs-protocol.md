# One protocol for jobs

Until 0.5.0 one number covered everything on the wire, and it changed with every release. So each upgrade of the peers left every job unwatched until it was restarted, and paged for it (1304).
The library uses three of the requests. All the changes that had needed a new number were in the peers' own calls, or were fields added at an end.

## Options

| option | why not |
|---|---|
| Peers accept the previous release's number too | A job that runs through two upgrades is refused again, and nothing stops a change that breaks it. |
| Protocol Buffers, with numbered fields | Statements are stored as MessagePack, so both would be needed. Arrays that only grow give the same guarantee, if a test holds them to it. |
| Negotiated features | A library can say what it understands in a new last field of a request, which older ones leave out. That needs no mechanism. |
| One greeting with both numbers, and a refusal for each request | Peers of two releases would half talk to each other. |

Chosen: a greeting names one protocol, the jobs' or the peers'. The jobs' is `jobs-1`, and is meant never to change. A test pins each message's fields and the placement that a library works out from a span.
A greeting in the jobs' protocol also makes the caller a source, so a peer without credentials no longer guesses that from the first request.

## What later work needs of it

Each of these is a field at an end, so none needs a new version. They are settled here and built with the feature that uses them, since a field with no reader cannot be tested.

| need | settled as |
|---|---|
| A job's key is its team and its name | The library sends only the name. The peer takes the team from the token in the greeting, which is opaque to the library. So a job cannot claim another team, and a library needs no change for teams. |
| A default name that another program has | A request of its own, `ClaimName`, before any hello. [Default names](default-names.md) says why it did not become a field of `Hello`. |
| Redirects to a cell | `Hello::Reply` and `Locate::Reply` gain `cell`, the addresses of the job's peers, with `retry` and no spans. The library then asks those, and returns to its seeds if none answers. A running job never moves, so no segment is redirected. |
| A job that does not fit | `retry` with `over_limit` and the reason, as for too many workers today. |
| Watermarks by range | `Split` gains a flag that sends each watermark to the shards of its workers. `Locate` gains a flag by which a library says that it can. A job is only split so if all its sources have said it. |
| Objectives and labels | `Statement` gains `settings`, a map of names to text, beside `version`. Peers parse it, so a later objective needs no new library. It is stored and sealed with the window, so replays match. |
| Marks of planned work | They belong to events, so they travel in segments, where readers pass over what they do not know. |

A status that a library does not know means "not now".
