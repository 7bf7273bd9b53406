package holdup.jobs;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiter;

/** Lets records in as a queue's consumer sees them: in small batches, with a backlog of a second at most. */
@SuppressWarnings("rawtypes")  // the interface has a type parameter, and counts records, only from Flink 2.2 on
final class Pace implements RateLimiter {
  private static final long SECOND = 1_000_000_000;
  private static final long BATCH_NS = SECOND / 100;

  private final long gapNs;
  private long dueNs = System.nanoTime();

  Pace(double recordsPerSecond) {
    gapNs = (long) (SECOND / recordsPerSecond);
  }

  @Override
  public CompletionStage<Void> acquire() {
    return acquire(1);
  }

  public CompletionStage<Void> acquire(int records) {
    final long now = System.nanoTime();
    dueNs = Math.max(dueNs, now - SECOND) + records * gapNs;
    return dueNs <= now
        ? CompletableFuture.completedFuture(null)
        : new CompletableFuture<Void>().completeOnTimeout(null, dueNs - now + BATCH_NS, TimeUnit.NANOSECONDS);
  }
}
