# 471: a wrong setting ended a Java job

**Found by** a tester of the clients (a model), with `library/java_wrong_credentials_stop_the_job`. A credentials folder that lacked its files ended the example with an exception.

**Cause.** The library tells a fault in the program's options from one in where it runs, by `errno`. The Java binding ignored that, and threw for both.

**Fix.** For malformed addresses or credentials, `Job.open` returns a job that records nothing, whose `problem()` says why, as in Python. The Spark plugin and the Flink agent still log the reason.

**Test.** `test_a_job_with_a_malformed_setting_runs_as_if_turned_off`. Its command ends with the exception under the released jar. The fix cost nothing.
