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

## One token in a file

Outside programs present all of a file (1805), and the chart gives Prometheus the peers' own Secret.

| option | why not, or why |
|---|---|
| One token in `reader/`, and two lines in `peer/` | It mends the manual's setup, and not the chart's. |
| Give the chart a second Secret | Every installed chart would need a step, and `curl` reads `peer.token` too. |
| Both tokens on one line, which peers split | It is no token, and a reader would present the new one before all peers had it. |
| Further tokens in `ROLE.accepted` | Chosen. |

That file has both tokens at steps 1 and 2, so the files of a step may arrive in any order. Step 3 empties it and does not delete it, because a copy over the old directory deletes nothing, and the old token would then stay good.

## Each library is asked

Twice a rule was added for what etcd cannot read (1400, 1401), and then two more cases stopped the cluster (1840). So I tried 47 kinds of file on the three libraries: OpenSSL 3.0, GnuTLS and etcd 3.4. Of those that OpenSSL's parser and chain check pass:

| refused by | kinds |
|---|---|
| OpenSSL's handshake | an intermediate for clients only, keys on secp256k1 or Ed448 |
| GnuTLS | a key that may not sign, an intermediate on a Brainpool curve, a key with a compressed point, an expired intermediate before its renewed copy in `peer.pem` |
| Go | an intermediate for servers only, SHA-224, an RSA-PSS key, a PSS signature with a long salt, a critical constraint on directory names, an unrelated authority on secp256k1 |

I would have guessed fewer than half. I had listed the compressed point as harmless, since the key is written again, but OpenSSL keeps the form that it read unless it is told.

| option | why not, or why |
|---|---|
| Write Go's rules again | The table shows how many there are, and they change with the Go that built etcd. |
| Try the files on the running member | It has one certificate for all its connections, and reads authorities only as it starts. |
| Two scratch members | They need ports, a name that resolves here, and 64 MB of log each. |
| One scratch etcd that is told to join a member which the peer plays | Chosen. It called after 35 ms, and never makes a log. On Unix sockets Go still checks the host's name, with no look-up. |

A trial that cannot be held refuses nothing: a certificate that expires for want of `/dev/shm` would be the worse outage. For the same reason a peer whose certificate is out of date still starts, and takes its renewal.

### The order of restarts

A member used to restart after 30 s whether or not it could be spared. That was for an authority replaced in one step, where the first to restart is shut out by the others. Removing the rule alone would have left that cluster short of a member for good. Now the members tell each other what their etcd trusts and shows, and make the overlap themselves: both authorities, then the new certificate, then the new authority alone. A wait with a limit remains for one case, in which a restart is known to help: another member shows a certificate that only the new authorities cover, as when it was down through a rotation.

## A job that distrusts the peers

Its handshake fails before its greeting, so it paged as crashed (1811).

| option | why not, or why |
|---|---|
| Excuse the jobs of a host whose handshakes fail | It would help old libraries too. But one forgotten process would hide the crash of any other job behind that address, and restarted peers do not know which jobs those are. |
| Keep serving the old certificate | A peer cannot tell which to serve, and the old key may be why it was replaced. |
| The job's name in the handshake's first message | Anyone who listens would learn the source's id, which is the proof that the caller is that job. |
| A second connection that checks nothing, and carries only the name and source | Chosen. Only someone who poses as a peer learns them, and the peer's handling of a wrong token does the rest. |
