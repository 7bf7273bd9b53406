# 183: peers with the same reports listed different incidents

**Found by** the tester of the commands and the API.

**How it showed.** Once an incident's first reports had aged out, a restarted peer gave it a later beginning, fewer findings and another peak than its neighbours did.

**Cause.** A running peer kept the sums that it had made, and a restarted one made them from what was left.

**Fix.** When reports age out from under an incident, the index reads the job's saved summaries again, from the first report that is left. The beginning comes from the incident's identifier,
which is the window in which it began. Clipping the beginning too was the simpler choice, but a standing finding would then have begun "a day ago" for ever, and looked like a new onset to the pinner.
Subtracting the forgotten reports in place does not work for the peak, as the log keeps no verdicts but the peaks'. The harm clock is carried over, or a short retention would have reset the alert.

**Test.** `Index.AnIncidentThatOutlivesItsFirstReportsIsTheSameAfterARestart`.

**Cost.** A job with an incident as old as its retention has its summaries read again each time that a file of its reports is evicted.
