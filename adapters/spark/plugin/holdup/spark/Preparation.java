package holdup.spark;

/**
 * How long a streaming query has waited for an outside system before a batch. A query with no input does that at every
 * trigger, so a wait counts only once it is far longer than the query's earlier ones.
 */
final class Preparation {
  private static final long LEAST_OVERDUE_MS = 10_000;
  private static final int OVERDUE_TIMES = 3;
  private static final int FADES_BY_ONE_IN = 16;

  private Object step;
  private String system;
  private long sinceMs;
  private long seenMs;
  private long usualMs;

  /** Spark makes a new object for each `step`. `awaited` is null if that is no wait for an outside system. */
  synchronized void seen(Object now, String awaited, long nowMs) {
    if (now != step) {
      usualMs = system == null ? usualMs : Math.max(seenMs - sinceMs, usualMs - usualMs / FADES_BY_ONE_IN);
      step = now;
      system = awaited;
      sinceMs = nowMs;
    }
    seenMs = nowMs;
  }

  /** The length of the present wait if it is overdue, and otherwise 0. */
  synchronized long overdueMs() {
    final long waitedMs = system == null ? 0 : seenMs - sinceMs;
    return waitedMs >= Math.max(LEAST_OVERDUE_MS, OVERDUE_TIMES * usualMs) ? waitedMs : 0;
  }

  /** The system of such a wait, or null. */
  synchronized String overdueSystem() {
    return overdueMs() > 0 ? system : null;
  }
}
