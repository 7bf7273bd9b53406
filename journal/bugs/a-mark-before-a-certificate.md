# A byte-order mark before a peer's certificate

**Found by** the tester of files and answers, who saved `ca.pem`, `peer.pem` and `peer.key` as some editors do.

**How it showed.** The peer started, lost its vote in the ledger and restarted etcd for ever. No message named the file.

**Cause.** Two readers share these files. OpenSSL skips the mark, so the peer's own check passed. Go's reader wants `-----BEGIN` at the start of a line, so etcd found nothing.

**Fix.** A peer refuses such a file by name before it starts its member. Jobs and readers use only OpenSSL, and still accept a mark in `ca.pem`.
Giving etcd clean copies would have put the key in the data directory, and so in backups.

**Test.** `Credentials.APeerRefusesAFileThatItsLedgerMemberCouldNotRead`, seen failing. In the tester's script the peer now exits with that message, and comes back whole with the clean file.

**Cost.** None.

The same tester saved a token as UTF-16. It was taken for a wrong token, and is now refused by name (`Credentials.FaultsAreNamed`, seen failing). A trace in xz, bzip2 or zip is still refused, now with the words that only gzip is read.

A later tester of the operator's tools found the same with line ends that had been converted twice, to CR CR LF. Such a file is refused too (`Credentials.APeerRefusesLineEndsThatWereConvertedTwice`, seen failing).

That tester also put a mark, or a blank line, before an export of 8,000 workers. Its first line may be over 1 MiB, but that was allowed only if the file's very first bytes were an export's, so it was refused as too long.
The reader now looks in the first KiB. The first try still failed on the blank line, which was a chunk by itself and used up the allowance. `Bundle.IsReadBackAsJsonLinesPastTheLimitsOfAPlainTrace` was seen failing, and the script passes.
