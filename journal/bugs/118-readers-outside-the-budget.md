# 118: polling /api/v1/jobs killed a peer

**Found by** the tester of the commands and the API. With a job of 4,000 workers overdue, 300 connections that each asked once a second took a
peer from 345 MB to its limit of 1 GB in 5 s.

**Cause.** To say where the awaited workers ran, each request parsed the whole latest report, with a parser that its connection's thread
then kept. More generally, only the text of reports counted against the readers' memory.

| what was not counted | now |
|---|---|
| The parser | One report is parsed at a time, the parser is freed, and the sentence is kept (`places.cpp`). |
| Making an answer about jobs, timelines, incidents, status or metrics, which takes ten times its size, on up to 512 threads | Two of each kind are made at once. |
| Those answers until they were read, and the server's copy of each | They count, each kind by itself so that stalled readers of timelines cannot keep Prometheus out. The copy is gone. |
| A list of 10,000 incidents, copied and then built as a tree | It is written one incident at a time. |
| The compressed report of a reader who waits for room | It is dropped, and read again. |
| The gzipped copy of a report | It keeps the report's reservation until it is sent. |

**Tests.** `tests/api/readers_test.cpp` measures the heap with idle readers of `/api/v1/jobs` and of a long list of incidents.

**Cost.** Readers of one kind of answer wait for each other, and get 429 after 5 s. The kernel's socket buffers are still not counted.
