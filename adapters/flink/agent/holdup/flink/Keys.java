package holdup.flink;

import holdup.Worker;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Samples the keys of a subtask's first keyed operator. The operator only counts down for each record, and calls this
 * about a thousand times a second, after a random number of records. It belongs to the task's thread.
 */
public final class Keys {
  private static final boolean PLAIN = "plain".equals(System.getenv("HOLDUP_KEYS"));
  private static final long SAMPLE_EVERY_NS = 1_000_000;
  private static final long ADAPT_EVERY_NS = 100 * SAMPLE_EVERY_NS;
  private static final int LONGEST_STRIDE = 512;  // or it would take long to notice that the records have become few

  private final Worker worker;
  private final int op;
  private Object operator;
  private int stride = 1;
  private int gap = 1;
  private long records;
  private long adaptedAt = System.nanoTime();

  Keys(Worker worker, int op) {
    this.worker = worker;
    this.op = op;
  }

  /** `keyed` has a record with this key. Returns after how many more it should call again. */
  public static int sample(Object keyed, Object selector, Object key) {
    final Subtask subtask = Hooks.current();
    return subtask == null ? Integer.MAX_VALUE : subtask.keys.take(keyed, selector, key);
  }

  private int take(Object keyed, Object selector, Object key) {
    if (operator != null && operator != keyed) {
      return Integer.MAX_VALUE;
    }
    operator = keyed;
    // Flink deals keys out by their hash codes, so it cannot part two that have the same.
    if (PLAIN) {
      worker.key(op, textOf(selector, key), gap);
    } else {
      worker.key(op, key == null ? 0 : key.hashCode(), gap);
    }
    records += gap;
    final long elapsedNs = System.nanoTime() - adaptedAt;
    if (elapsedNs >= ADAPT_EVERY_NS) {
      stride = (int) Math.max(1, Math.min(records * SAMPLE_EVERY_NS / elapsedNs, LONGEST_STRIDE));
      adaptedAt += elapsedNs;
      records = 0;
    }
    gap = 1 + ThreadLocalRandom.current().nextInt(2 * stride - 1);
    return gap;
  }

  // The table runtime may be in the job's own jar, where the agent cannot see it.
  private static String textOf(Object selector, Object key) {
    final boolean ofSql = selector.getClass().getName().startsWith("org.apache.flink.table.runtime.")
        && selector.getClass().getClassLoader() == Keys.class.getClassLoader();
    return ofSql ? SqlKeys.textOf(selector, key) : String.valueOf(key);
  }
}
