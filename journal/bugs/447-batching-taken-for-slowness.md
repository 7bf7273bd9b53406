# 447: a fleet's job never stopped shedding

**Found by** a tester, with `stalls/grouped_job_sheds_again_with_no_overload`, and in a fifth of the seeds of `simulate --fleet --overload`.

**Cause.** A grouped job holds its slices back for up to 400 ms, to send five in one request. Peers timed the delivery from the moment of the cut, and 400 ms is just what counts as slow. A split job's spreading of its sends was counted too.

**Fix.** A source adds whatever it holds a lot back for to the time that it reports.

**Tests.** `Overload.EndsForAJobOfAFleetThoughItSendsItsSlicesInBatches`, which failed before. The 50 seeds from 411000000, of which the tester saw ten fail, pass. CI now plays that mode.

**Cost.** None.

**A fault of the simulation.** Three of 60 further seeds then failed. A grouped job's large request, sent during the overload, kept its simulated link blocked for 30 to 43 s after the overload had ended. The links' queues now end with the overload.
