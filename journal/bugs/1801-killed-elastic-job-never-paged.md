# 1801: a killed elastic job never paged

**Found by** two testers (models), with `crashed_elastic_job_never_pages` and `killed_spark_like_job_never_pages`. Harm counted to 59 s and fell to 0, and `why` said that the job had ended. A job whose token was refused read the same, and raised no warning.

**Cause.** Whether a job was down was inferred from its last report's lists. An elastic job's silent workers are written off after 60 windows, so that report had none left. The tests stopped watching at 10 s of harm.

**Fix.** The seal [decides the job's fate](../whether-to-page.md), and keeps it until somebody is heard. That also covers a coordinator that is killed while its workers live on. A refused job warns, and now does so with objectives too.

**Test.** `Ending.*` and `ElasticEnding.*` in `tests/api/endings_test.cpp` follow each ending for 15 minutes of simulated time.

**Cost.** A few bytes in each job's record.
