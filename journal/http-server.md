# The HTTP server, and how commands find a peer

## The server's library

The plan was cpp-httplib for both sides. But a peer's port may be exposed, so what one client can make it hold must be bounded.
Debian 12 ships version 0.11.4 as a shared library, whose limits are fixed when it is compiled. A five-line server on it was sent one
request with 4,000 headers of 8 KB. It took them all, and held 56 MB while it waited for more.

| option | for | against |
|---|---|---|
| cpp-httplib | already used | no bound on a request's headers |
| Boost.Beast (not built) | full control; OpenSSL | a second Asio, long compiles, and accepting, time-outs and limits to write ourselves |
| libmicrohttpd | limits on memory a connection, connections in all and by address, and idle time | a C interface, and GnuTLS beside OpenSSL |

libmicrohttpd serves, with a thread for each connection, because routes block on the disk and on the cluster. Of 450 idle
connections from one address it closed 66, as its limit of 384 says. Under `wrk`, 26,000 of 361,000 requests in 8 s got through
the rate limit: the burst, and 2,000 a second.

A wrong guess: that httplib's client would fail in a peer with over 1,024 descriptors, as it does when built on `select`. Debian's
build imports only `poll`, so it stayed as the client, for commands and for relaying pinned bundles.

## Finding a peer

A dead peer refuses at once. A paused one accepts the connection, in the kernel, and then says nothing. Asking all peers at once
would need threads that cannot be cancelled during a TLS handshake. So they are asked in turn, for 250 ms each, and only if none
answers for 1.5 s each. A healthy cluster costs one request.

The first design took any peer that had caught up. But a peer that is cut off must go on serving its history, since it may be the
last one alive, and then it would hide newer reports on the others. So commands prefer a peer that is in touch with the ledger,
and a peer that is not hangs up its streams. `reports --follow` resumes with the last window that it printed. Each stored report
names the one before it, so the next peer can tell a real gap from seconds in which the job did not run, and refuses the first.

## A bug that the fault harness found

When a read meets a damaged file, the store drops the job's reports from there on, for the peer to fetch again. Until the peer
noticed, it still called itself caught up, and answered 200 with no reports for a window that it had already served. The store now
remembers how far each damaged job had reached. Routes check that before answering and again after, because another thread may
find the damage in between.

## A slow link

At 700 kbit/s with a 100 ms round trip, the page of a 1,000-worker job took 4.1 and 6.6 s in two tries and never loaded in two more. A report is 164 KB, or 1.9 s
of that link, and the page gave a request 2.5 s in all while it asked for four other things.

| change | until the verdict |
|---|---|
| gzip at level 3 (25 KB a report), modules preloaded, the report asked for before the rest, and patience that covers only the headers | 1.9 to 2.9 s |
| the culprit named from the list of jobs while the report comes, and the verdict painted before the cards | 1.3 s, and 1.8 s for all of it |

A route for a report without its workers would save about 0.3 s more. It was not built: the page would need two requests a second, and reports are served byte for byte.
