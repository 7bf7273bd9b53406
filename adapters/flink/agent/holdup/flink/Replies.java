package holdup.flink;

import java.util.concurrent.atomic.LongAdder;

/** How long outside systems take to answer a subtask's asynchronous requests. Any thread may bring an answer. */
public final class Replies {
  private static final long AVERAGED_OVER_NS = 900_000_000;

  private final LongAdder answered = new LongAdder();
  private final LongAdder tookNs = new LongAdder();
  private long since = System.nanoTime();
  private long meanNs;

  /** The result is to be run when the request has been answered. */
  public Runnable asked() {
    final long began = System.nanoTime();
    return () -> {
      tookNs.add(System.nanoTime() - began);
      answered.increment();
    };
  }

  /** Of about the last whole second, or 0 if that had no answer. One thread at a time may ask. */
  long readMeanNs() {
    final long now = System.nanoTime();
    if (now - since >= AVERAGED_OVER_NS) {
      final long count = answered.sumThenReset();
      meanNs = count == 0 ? 0 : tookNs.sumThenReset() / count;
      since = now;
    }
    return meanNs;
  }
}
