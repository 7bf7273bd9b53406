# 1811: a job that missed a new authority paged as crashed

**Found by** a tester (a model), with `job_that_misses_a_rotation_pages.py`.

**How it showed.** One machine was forgotten in `--rotate all`. When its connections ended, its healthy job paged, and `why` told of no refusal.

**Cause.** A refusal is filed from a greeting, and a failed handshake has none.

**Fix.** A job that distrusts a certificate connects once more without checking it, and greets with its name and source, and no token. The peer files that as it does a wrong token. See [the design](../credentials.md#a-job-that-distrusts-the-peers).

**Tests.** `Tls.AJobThatDistrustsThePeerSaysWhoItIsAndNothingElse` and `test_a_job_that_misses_a_new_authority_does_not_page_and_why_says_so`.

**Cost.** Such a job makes two handshakes for each try. Whoever poses as a peer learns its name and source, and can turn its page into a warning. A job with a 0.6.0 library still pages.
