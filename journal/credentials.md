# Credentials that change while everything runs

In 0.5.0 the certificate had to name every peer that the cluster would ever have, because the authority's key was thrown away. A new token blinded every job until it restarted (1304). A certificate that was renewed in place was ignored until it expired, with no warning (1336).

## Who reads the files, and when

| option | why not, or why |
|---|---|
| A signal | Jobs cannot be signalled, and Kubernetes sends none when a Secret changes. |
| inotify | A Secret is swapped through links, and network file systems give no events. |
| Every process polls | It would cost every rank of every job for a rare event. |
| A peer polls on a thread of its own, and a job reads as it dials | Chosen. Only a new connection needs credentials, and a disk that hangs stops no loop. |

A reading replaces the last only if it is usable as a whole: the key is the certificate's, and the certificate is from an authority in `ca.pem`. So files that are copied one at a time do no harm, and a bad copy shows in `status`.

libmicrohttpd reads its certificate once. Its callback for certificates has no argument for the caller's state, and an earlier design started a second daemon on the same socket. Its notice of a new connection does have one, and comes before the handshake, so the peer sets that connection's certificate there.

## Overlap

A rotation has three steps: accept the new, use the new, drop the old. With two, a caller would have to try each token in turn, on both ports, and could not do that for an authority. `--rotate` keeps both sets in one record and writes each step from it, so an interrupted step can be taken again.

A token that is replaced in one step still costs a running job nothing, because open connections outlast their token by five minutes. Closing them at once would blind jobs for as long as their copy of a Secret lags the peers', and never closing them would revoke nothing.

## etcd

etcd reads its own certificate at each handshake, but its authorities only as it starts.

| option | why not, or why |
|---|---|
| Tell the operator to restart the peers | A peer's restart is a failure that the cluster must repair, and it is easily forgotten until the next handshake. |
| An authority for etcd that is derived from the peer token | Every change of token would restart etcd, and a weak token could be guessed from the certificate. |
| The peers' key as an authority that only members trust | A renewal could then never change the key, and a firm's tools do. |
| The member restarts in place when `ca.pem` changes, once the others can spare it | Chosen. It takes turns as defragmenting does, and hands over first if it leads. |

## A firm's authority

Callers on the first port check the authority and not the host, and etcd admits any client that the authority has signed. So a firm-wide authority would let any of the firm's servers pose as a peer. etcd can require one common name, but certificates for single hosts differ in it or have none, so that would split ordinary clusters. Instead `ca.pem` may hold an intermediate alone, which OpenSSL needed a flag for, and the manual says to use one.

A fixed notice of 30 days would warn for good about certificates that live for a day, so it is the last fifth of a life that is shorter. I first made that a problem of the cluster, which is then Degraded. But scripts wait for Healthy between restarts, and would have been stuck for a month, so it is a warning beside Healthy.
