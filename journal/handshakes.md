# Handshakes for a thousand sources

With 1,000 sources and 12 peers on one machine, reports took 7.9 s with TLS and 0.24 s without. The 12,000 handshakes ran on the peers' main threads, with P-384, which that machine's OpenSSL prefers.

These are microseconds of CPU for one handshake in memory, with OpenSSL 3.0.19, in three runs of 150 on a busy machine.

| each on top of the last | the caller | the peer |
|---|---|---|
| P-384 | 3,536 to 3,902 | 2,984 to 3,314 |
| X25519 | 575 to 797 | 233 to 325 |
| and the peer issues a ticket | 645 to 865 | 288 to 364 |
| and the caller resumes | 278 to 299 | 299 to 323 |

So those handshakes took about 80 s of CPU in all, and should now take 8.

**The curve is most of it.** The groups that a machine allows are its administrator's choice, so holdup only reorders them, and only if P-384 or P-521 comes first. A post-quantum group that comes first stays there.
OpenSSL 3.0 has no call that lists them, so holdup reads them from a hello made in memory, which costs 2 ms once.

**Resuming gains the peer nothing.** We had expected it to. A P-256 signature is as cheap as reading and writing a ticket. It does spare the job the certificate, which is over half of its cost. A source seldom
calls one peer twice, so a ticket is useful only if every peer takes it. Its key is therefore derived from the peers' private key, whose holder could already pose as a peer.

**Threads.** Both of the peer's steps run on threads of their own. An earlier trial gave the first step to the analysis threads, where a window's short steps would queue behind it.

**Dialling is not staggered.** Each source already asks its own three peers for the time, chosen at random. It calls a holder only when it has segments for it, so a random delay would only postpone those. The queue
of the handshake threads spreads the work as far as is needed and no further: 0.3 s of CPU for 1,000 callers.

**The run of 1,000 sources has not been repeated successfully.** Our one attempt had 12 peers and 1,000 sending threads on eight cores that other work already filled. The peers lost touch with the ledger, and the run gave no figures.
With 400 sources, three peers and 5,000 events a second from each worker, on the same cores, the median report took 0.9 s against 5.0 s before, in one run each. Both had the new library, and so X25519.
