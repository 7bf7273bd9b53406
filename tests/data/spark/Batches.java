package holdup.spark;

import java.io.IOException;

/**
 * Prints a query's lag in ms, at the end of each of 600 batches and after a rest. Its log of two partitions gets
 * a record in each ms. Usage: Batches TRIGGER_MS BATCH_MS MOST_RECORDS
 */
public final class Batches {
  private Batches() {}

  public static void main(String[] arguments) throws IOException {
    final Lag lag = new Lag();
    final long batchMs = Long.parseLong(arguments[1]);
    long ms = 0;
    long read = 0;
    for (int batch = 0; batch < 600; batch++, ms += Math.max(batchMs, Long.parseLong(arguments[0]))) {
      read = Math.min(ms, read + Long.parseLong(arguments[2]));
      lag.begun(ms);
      lag.committed(ms, ms + batchMs, offsets(read), offsets(ms));
      System.out.println(lag.ms(ms + batchMs));
    }
    System.out.println(lag.ms(ms + 10_000));
  }

  private static Offsets offsets(long place) throws IOException {
    final Offsets offsets = new Offsets();
    offsets.add(0, "{\"orders\":{\"0\":7,\"1\":" + place + "}}");
    offsets.add(1, "not JSON");
    return offsets;
  }
}
