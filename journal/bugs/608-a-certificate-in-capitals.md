# 608: A certificate with capitals passed the start's check, and then failed

**Found by** a tester (a model), with `t-ops/certificate_in_capitals_splits_peers`. With credentials for `PEER0.test`, a peer at `peer0.test` was ready, but commands and other peers refused its certificate.

**Cause.** The HTTP client left the host's name to httplib, whose source compares bytes. The check at the start ignores case.

**Fix.** The client has OpenSSL verify the chain, and checks the host with the same function as the start. Writing new certificates in small letters would have helped neither existing ones nor addresses in capitals.

**Cost.** A wildcard must be a whole first label, also in a proxy's certificate.

**Test.** `Client.ChecksTheAuthorityAndTheHostWhateverItsCase` failed before the fix. The script passes, also with `--control`.
