package holdup.flink;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * How long a channel's output has waited for its reader. A buffer is a message only once it leaves, and small records
 * can fill the buffers for minutes before anything is back-pressured. Any thread may call this.
 */
final class Outbox {
  private final LongSupplier clock;
  private final ArrayDeque<Long> begunAtNs = new ArrayDeque<>();  // of the buffers that are queued
  private boolean waits;
  private long readyAtNs;  // nothing that waits is older
  private long leftAtNs;
  private long leftAfterNs;

  Outbox(LongSupplier clock) {
    this.clock = clock;
    readyAtNs = clock.getAsLong();
  }

  synchronized void begun() {
    begunAtNs.add(clock.getAsLong());
  }

  /** The time before this is the flush timer's. */
  synchronized void offered() {
    if (!waits) {
      waits = true;
      readyAtNs = clock.getAsLong();
    }
  }

  /** The reader has come. So many buffers are still `queued`, of which the last may have nothing new. */
  synchronized void polled(int queued, boolean hasMore) {
    leftAtNs = clock.getAsLong();
    leftAfterNs = waitedNs(leftAtNs);
    while (begunAtNs.size() > queued) {
      begunAtNs.remove();
    }
    waits = hasMore;
    readyAtNs = hasMore ? readyAtNs : leftAtNs;
  }

  /** The buffer that left last is in the reader's hands, and is taken to last as long as it had waited. */
  synchronized long heldNs() {
    final long now = clock.getAsLong();
    return Math.max(waitedNs(now), now - leftAtNs < leftAfterNs ? leftAfterNs : 0);
  }

  private long waitedNs(long now) {
    return waits && !begunAtNs.isEmpty() ? Math.min(now - readyAtNs, now - begunAtNs.element()) : 0;
  }
}
