The work that this entry describes is not in the product.

# Credentials that can change

The certificate had to name every peer that the cluster would ever have, since the authority's key was thrown away. Any change stopped the cluster. It lasted
ten years, which Apple's systems refuse, and `*.example` did not match `a.example`, because OpenSSL wants two labels after a wildcard.

## Names

Three kinds of caller checked names: holdup's HTTPS client, etcd, and browsers. The first now checks only the authority, as the first port always did.
etcd has no flag to skip the name of a member that it calls.

| option for etcd | why not, or why |
|---|---|
| Every peer has the authority's key, and signs for itself | Simplest, and it would renew by itself. But readers put that authority in their browsers, so one stolen peer could pose as any site. |
| A second authority for the ledger, among the peers' files | Credentials from 0.3.0 have none. |
| An authority derived from the peer token | etcd reads its authorities once, so changing tokens would need restarts. |
| A fixed name, through a local proxy | One more hop under every commit. |
| The peers' key is also an authority that only members trust | Chosen. Whoever has that key could already join, and old credentials work as they are. |

A member shows the shared certificate wherever that names it, because a member of 0.3.0 trusts nothing else. That test follows Go's rule for wildcards, not
OpenSSL's, or a cluster with `*.example` would have split in an upgrade. Browsers and `curl` still refuse so short a wildcard, and nothing here can change that.

## Renewal

The authority's key is now kept, in a directory that no machine needs. A renewal keeps the peers' key, so etcd, which reads its certificate at each
handshake, needs no restart. libmicrohttpd cannot change a certificate without a GnuTLS callback, so a second daemon takes over the listening socket.

Tokens take three steps. With two, a peer that had the last would refuse one that still sent the old token, for as long as the copying took.
Jobs cannot be signalled, and polling the files would cost every job for a rare event, so a job reads them again when it is refused.
