# Jobs with credentials, in a program that used OpenSSL first

Such a program has OpenSSL shut down as it exits, and the library cannot prevent that. **Found by** the author of the library.

| how it showed | cause | fix | test |
|---|---|---|---|
| A job that exited before its first handshakes were done lost all its events. A new test of ends in doubt failed, but only with TLS. | The library finished its jobs from OpenSSL's own exit handler. By then OpenSSL counts as stopped: connections last, but a handshake fails. | As soon as the exit's status is known, it waits for the first delivery of each job that has had none. That counts towards the exit's 2 s. | `ExitsBeforeItsFirstHandshakeAndLosesNothing` |
| The kernel's log had a child of `AChildThatIsForkedDuringTheExitMayOpenAJob` dying in libssl now and then. The test passed, as it only looked for children that hung. | After the shutdown `SSL_CTX_new` fails and leaves no error, so Asio threw nothing and used the null context. | The library checks the result of `OPENSSL_init_ssl`, and opens no job. | `OpensNoJobOnceOpenSslHasBeenShutDown`; the older test now fails for a crash too |

**Cost.** Such a short job's exit takes up to a slice longer. **Left.** A connection that is down at the exit is not made again in such a program, unless the job is closed first.
