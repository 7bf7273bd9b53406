# 75 and 193: two tests left no room for what they waited for

**Found by** the model that ran the end-to-end stage on the released code (193), and by a run on work that never landed (75).

**193.** `test_an_incident_outlives_its_raw_events` ran a job for 13 s with a fault until 10 s, and then waited for the window two after the incident's last to age out.
Was the job or the judge slow to recover? Both, by design. In twelve seeds the job always spent window 10 on its backlog, at 1.5 to 5.3 times its usual latency. The verdict
then lingered for one window in eleven seeds and for two in one, which is the documented bound. In that seed the incident ended at window 12, and window 14 never existed.
The job now runs for 16 s, and the test also demands that the incident ends by window 12, which it did not check before.

**75.** `test_retention` needs some windows after the pin to have aged out. The pin ends at 10 to 13 s, a store holds about 12 s, and the job ran for 24 s. It now runs for 36 s. No assertion changed.

**Cost.** 15 s of test time. The product did not change.
