# Frames, and what a peer does when it has too much

**Problem.** Up to a thousand sources send to each peer in bursts, and the peers' own pings, fences and copies share its port. A
paused peer must not grow its callers' memory, and a flood of segments must not make a healthy peer look dead. The same code
runs inside users' processes.

## Refuse, do not pause

The usual back-pressure is to stop reading a connection when memory is used up. We rejected it on paper. A peer's connection
carries pings behind bulk copies, so pausing it starves exactly the small messages. A paused source learns nothing until a
time-out, when it should turn to the third holder now. And requests that hold memory while they wait for other requests can
deadlock. So a request that does not fit is read, thrown away, and answered "busy". That wastes the bandwidth of what is
refused, and nothing ever waits.

The pools are split by the request's type as well as by the caller's role, because on loopback every caller is a peer.

**A wrong guess.** The first bound on a caller's queue applied to every request. The test with a paused peer then showed a ping being
refused because 64 MiB of segments were waiting. Small frames now have room of their own, and overtake the bulk.

## When to drop a connection

Dropping it at the first time-out is simple, but one impatient call then fails the patient ones beside it, and a handshake over a long
way may never finish. It is dropped when a call times out *and* nothing has arrived for 2 s. A write that the kernel takes whole
does not count as life, as a black hole takes those too. A look-up in DNS is never abandoned, and runs on a detached thread, so a slow
resolver costs one thread an address and never holds up a job's exit.

The greeting is answered before anything else is sent. Sending straight after it would save a round trip, but a peer that closes on
unread data resets the connection, and the caller may lose the message that says why.

## What a byte costs

`build/delivery_bench`, loopback, CPU of the loop's thread, on a shared 32-core EPYC virtual machine under heavy load. Two runs:

| nanoseconds a byte | peer | source |
|---|---|---|
| TCP, one 45 kB segment a request | 0.57, 0.63 | 0.68, 0.88 |
| TCP, sixteen | 0.29, 0.30 | 0.56, 0.49 |
| TLS, one | 1.93, 1.70 | 2.99, 2.25 |
| TLS, sixteen | 1.41, 1.65 | 1.85, 2.09 |

Half of the plain cost with small requests is for each request, not each byte. TLS cost more than its cipher: Asio's stream copies each
16 KiB record through a pair of buffers, with a system call and a turn of the loop for each, and every connection keeps its own four.

`TlsStream` drives OpenSSL itself. It gathers up to seven records into one write, and lets OpenSSL read four ahead into a buffer that
is freed when empty, so that a peer's connections share a few warm ones. OpenSSL gets one `recv` for each turn of the loop. Otherwise
a caller could hold the thread with records that carry no data. Kernel TLS was not tried: the test machines' kernel lacks it, as users' may.

| TLS, ns a byte; three alternating runs on a busy machine | Asio's stream | `TlsStream` |
|---|---|---|
| source, 45 kB | 1.07 to 1.14 | 0.75 to 0.90 |
| peer, 45 kB | 0.88 to 0.96 | 0.69 to 0.78 |
| source, 721 kB | 0.73 to 0.90 | 0.67 to 0.68 |
| peer, 721 kB | 0.70 to 0.85 | 0.63 to 0.76 |
| peer, 45 kB from each of 200 sources | 1.60 to 2.04 | 0.89 to 1.20 |

In a real peer with 20 sources, OpenSSL is now 18% of the loop's thread, the kernel 40% and the allocator 12%. Keeping a source's
buffers, and not clearing OpenSSL's queue of errors before each call, changed nothing that could be measured.

**Asio's allocator depends on the order of includes.** One file got memory from `aligned_alloc` and another freed it with `operator
delete`. AddressSanitizer found it, and the choice is now fixed in the build.
