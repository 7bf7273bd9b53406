package holdup.spark;

import java.util.ArrayList;
import java.util.List;

/**
 * The age of the oldest input that one streaming query has not finished with.
 *
 * <p>A batch's input came after the trigger before it, or earlier if that one left some unread. The wait for a trigger
 * does not count if the query had time to rest, so one that keeps up is as late as its batch is long.
 */
final class Lag {
  private static final long LEAST_REST_MS = 50;
  private static final long NEXT_BATCH_WITHIN_MS = 2_000;
  private static final int MOST_SIGHTINGS = 256;
  private static final long NEVER = Long.MAX_VALUE;

  // What a trigger found and has left unread. That came after `sinceMs`.
  private static final class Sighting {
    long sinceMs;
    Offsets latest;
  }

  final Preparation preparation = new Preparation();
  private final List<Sighting> unread = new ArrayList<>();
  private long filesLeftSinceMs = NEVER;
  private long oldestFileMs = NEVER;
  private boolean leavesFiles;
  private boolean leftFiles;  // the batch before
  private boolean runs;  // a batch, which is not yet committed
  private long begunMs;
  private long triggeredMs = NEVER;
  private long endedMs;
  private long periodMs;
  private long waitedMs;  // the last batch's oldest input, before its trigger
  private long tookMs;

  synchronized void begun(long ms) {
    if (!runs) {
      filesLeftSinceMs = hasLapsed(ms) && periodMs > 0 ? NEVER : filesLeftSinceMs;
      waitedMs = hasLapsed(ms) ? 0 : waitedMs;
      runs = true;
      begunMs = ms;
    }
  }

  synchronized void readFiles(long oldestMs, boolean mayLeaveMore) {
    oldestFileMs = Math.min(oldestFileMs, oldestMs);
    leavesFiles |= mayLeaveMore;
  }

  /** The end of a trigger, which has `read` its sources so far, and found them to go on to `latest`. */
  synchronized void committed(long triggerMs, long endMs, Offsets read, Offsets latest) {
    if (!runs) {
      return;
    }
    periodMs = triggerMs - Math.min(triggeredMs, triggerMs);
    final long sinceMs = periodMs - tookMs >= LEAST_REST_MS ? triggerMs : triggerMs - periodMs;
    // A file may be older than its arrival, so its time counts only while the query is known to have left some.
    waitedMs = triggerMs - Math.min(Math.min(sinceMs, Math.max(oldestFileMs, filesLeftSinceMs)),
        unread.isEmpty() ? NEVER : unread.get(0).sinceMs);
    tookMs = endMs - triggerMs;
    triggeredMs = triggerMs;
    endedMs = endMs;
    // Spark takes several batches from one listing, and the last of them is short though newer files wait.
    filesLeftSinceMs = leavesFiles || leftFiles ? Math.min(filesLeftSinceMs, sinceMs) : NEVER;
    leftFiles = leavesFiles;
    oldestFileMs = NEVER;
    leavesFiles = false;
    runs = false;
    note(sinceMs, latest);
    unread.removeIf(sighting -> !sighting.latest.isBeyond(read));
  }

  /** That of the last batch stands while input was left waiting, until the query is seen to have none. */
  synchronized long ms(long nowMs) {
    final long standingMs = waitedMs == 0 || (!runs && hasLapsed(nowMs)) ? 0 : waitedMs + tookMs;
    return Math.max(standingMs, runs ? waitedMs + nowMs - begunMs : preparation.overdueMs());
  }

  /** For how long the query has been at a batch, or overdue to begin one. */
  synchronized long stuckMs(long nowMs) {
    return runs ? Math.max(0, nowMs - begunMs) : preparation.overdueMs();
  }

  private boolean hasLapsed(long ms) {
    return ms - endedMs > Math.max(0, periodMs - tookMs) + NEXT_BATCH_WITHIN_MS;
  }

  // The two sightings that are nearest in time become one when there are too many.
  private void note(long sinceMs, Offsets latest) {
    final Sighting sighting = new Sighting();
    sighting.sinceMs = sinceMs;
    sighting.latest = latest;
    unread.add(sighting);
    if (unread.size() > MOST_SIGHTINGS) {
      int nearest = 0;
      for (int i = 1; i + 2 < unread.size(); i++) {
        nearest = spanOfTwo(i) < spanOfTwo(nearest) ? i : nearest;
      }
      unread.get(nearest).latest = unread.remove(nearest + 1).latest;
    }
  }

  private long spanOfTwo(int first) {
    return unread.get(first + 2).sinceMs - unread.get(first).sinceMs;
  }
}
