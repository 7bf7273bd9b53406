# 1840: certificates that etcd refused stopped the cluster

**Found by** two testers (models), with `authority_file_with_a_revocation_list.py`, `certificate_with_only_a_common_name.py` and `certificate_that_etcd_refuses_is_healthy.py`.

**How it showed.** With a revocation list in `ca.pem`, all three members restarted and died within a minute. With a host only in the common name, the cluster was Healthy until a peer restarted, and stopped at the second restart.

**Cause.** Three TLS libraries read the files, and only OpenSSL's parser was asked. A member that waited 30 s for its turn restarted anyway.

**Fix.** Other libraries get only what holdup has parsed and written again. A reading is taken after real handshakes with OpenSSL, GnuTLS and a scratch etcd, at a peer's start too. A member restarts only while the others vote, or to let one in, and goes back to its earlier authorities if etcd fails. See [the design](../credentials.md#each-library-is-asked).

**Tests.** `test_certificates.py`, with 15 odd and 16 bad kinds of file, `RenewalSteps.*` and `Renewal.FilesThatFailTheirTrial*`.

**Cost.** A start or a new certificate takes about 0.15 s longer. While a member is down, the others keep their earlier authorities, and `status` says so after two minutes. A peer keeps its earlier files only in memory, so it cannot restart until refused files are mended. A peer that has no etcd or no `/dev/shm`, or whose host has over 100 letters, logs that it could not ask etcd, and goes by the other checks.
