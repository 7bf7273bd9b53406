# A micro-batch source with a backlog was `stopped` for good

**Found by** the tester of the judge's fixes, as a lead: such a source drew "Fetches are slow".

**How it showed.** It was worse than the lead. A source that takes all its input every 10, 20 or 30 s, and tells its backlog, was harmed in most windows of every cycle, so it paged.
Without the backlog the same job was `fine` from its third batch.

**Cause.** Each wait for the next batch was a backlog that keeps growing. That finding cannot be a habitual stop, so the gap was never learnt.

**Fix.** A backlog that the sources leave unread and then take within a window is a batch. The next is no harm until it is twice as large. A job that has yet to do anything gets 32 s for its first.
A wait that is still open now counts as a wait for input, so a source that reads nothing is no longer told to add workers.

**Test.** `Batches.ABacklogThatIsTakenAllAtOnceIsNoHarm`. The tester's generator was run at five periods and three phases, with a source that hangs at the end.

**Cost.** A source that hung once and caught up in one window is taken for a batch reader for some seconds afterwards. The first gap between batches is still a finding, as it is without a backlog.
