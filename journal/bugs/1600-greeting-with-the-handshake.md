# 1600: no quorum with credentials and a newer OpenSSL

**Found by** a developer (a model), who ran the end-to-end tests on a build with OpenSSL 3.6.

**How it showed.** With credentials, peers waited for each other for good. The Debian packages, with OpenSSL 3.0, did not.

| tried | result |
|---|---|
| A newer etcd alone | A quorum in 2 s. |
| The newer OpenSSL alone | No quorum. |
| A guess: OpenSSL sets aside what it has read ahead as it changes keys | Wrong. A test of that passed with no fix. |
| The same test, with the handshake on another thread as in a peer | It failed with 3.6, and passed with 3.0. |

**Cause.** For a handshake on another thread, the peer reads the socket first and keeps the bytes for OpenSSL. 3.0 takes all of them, but 3.6 takes only the handshake's records. A greeting that came with them stayed in that buffer, while the peer waited for the socket.

**Fix.** `has_bytes` counts the buffer. It costs nothing.

**Test.** `Handshakes.BytesThatComeWithTheirEndAreRead`, which can fail only with a newer OpenSSL, as by `LD_PRELOAD`.
