# 807 and 808: wrong dates

**Found by** a tester of the core, which is a model. Both scripts and their controls pass now, and both tests failed before their fixes.

## 807: Healthy after the date went back

**How it showed** (`date_set_back_before_a_job_is_healthy`). The peers booted two hours ahead, and were then set right. A job that started afterwards had all its events refused, yet `status` said Healthy, and the report's age was negative.

**Cause.** The check of the clocks looked only at a job's last report, and this job had none.

**Fix.** `set_back_by` also looks at the job's next window. A paced job may begin ahead of the clock, so that counts only as far as the planned windows are ahead too.
The test is `JobStates.AJobThatBeginsAfterTheDateWentBackIsAProblem`.

**What is left.** The job still has no report until the clocks have caught up. Windows are planned and fenced in one direction, and the promises cover one wrong clock, not all of them.

## 808: no connection with a date that is behind

**How it showed** (`tls_with_a_date_behind_records_nothing`). A machine whose date was over two days before the making of the credentials never connected.

**Fix.** Certificates are valid from 1970. That start protected nothing, as the authority's key is thrown away. Existing credentials keep their dates.
The test is `Certificate.IsValidOnAMachineThatHasLostItsDate`.

Neither fix costs anything.
