# 1811, in part: shedding breached a healthy job's objectives

**Found by** a review of the code, and shown with `shedding_breaches_objectives.sh`.

**How it showed.** A job that did each second's work in the part that the cluster shed had "no progress for 70 s", and lost its `latency` and `throughput`. It paged.

**Cause.** The objectives had one word, `missing`, for events that the job had lost and for those that holdup had passed over. An objective that is lost so is breached, and the clock of progress ran on through both.

**Fix.** holdup's own gaps have the note `unobserved`: shed slices, the events that are late beside them, windows that are not analysed, and windows with no report. That is no breach, and a breach's clock stands still. After a gap the time since progress has two bounds. The objective is met if the greater is within it, and breached if the lesser is not. No rate spans a gap. What the kept slices do show, such as a late result or a run that does not return, still breaches.

**Tests.** `OwnGaps.*`.

**Cost.** A shed job whose steps do not fit in the kept slices has no throughput, so it pages on the harm that holdup measures. A real breach of `throughput` is timed again only five seconds after a gap.
