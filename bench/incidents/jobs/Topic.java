package holdup.jobs;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.lib.NumberSequenceSource;
import org.apache.flink.core.io.InputStatus;

/** A queue of keys with a partition for each subtask, which fills with time whether or not it is read. */
final class Topic extends NumberSequenceSource {
  static final int KEYS = 3_000;
  private static final long serialVersionUID = 1;
  private static final long FETCH_MS = 10;

  private final Input input;
  private final int rate;

  /** At a rate of 0 there is always more to read. */
  Topic(Input input, int rate) {
    super(0, Long.MAX_VALUE - 1);
    this.input = input;
    this.rate = rate;
  }

  @Override
  public SourceReader<Long, NumberSequenceSplit> createReader(SourceReaderContext context) {
    return new Partition(context);
  }

  private final class Partition implements SourceReader<Long, NumberSequenceSplit> {
    private final int machine = Orders.machine();
    private volatile double readToMs = System.currentTimeMillis();
    private long hotKey = -1;

    Partition(SourceReaderContext context) {
      if (rate > 0) {
        context.metricGroup()
            .setPendingRecordsGauge(() -> (long) (System.currentTimeMillis() - readToMs) * rate / 1000);
      }
    }

    @Override
    public InputStatus pollNext(ReaderOutput<Long> output) throws IOException {
      final long now = System.currentTimeMillis();
      final boolean quiet = input.get("quiet") == machine;
      if (quiet || rate == 0) {
        readToMs = now;
      }
      if (quiet || readToMs > now) {
        return InputStatus.NOTHING_AVAILABLE;
      }
      final ThreadLocalRandom random = ThreadLocalRandom.current();
      final boolean hot = random.nextInt(100) < input.get("hot_percent");
      if (hot && hotKey < 0) {
        hotKey = input.keyOf(input.get("hot"));
      }
      output.collect(hot ? hotKey : random.nextLong(KEYS), (long) readToMs);
      readToMs += rate == 0 ? 0 : 1000.0 / rate * 100 / (100 - input.get("less_percent"));
      return InputStatus.MORE_AVAILABLE;
    }

    @Override
    public CompletableFuture<Void> isAvailable() {
      return new CompletableFuture<Void>().completeOnTimeout(null, FETCH_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public List<NumberSequenceSplit> snapshotState(long checkpoint) {
      return List.of();
    }

    @Override
    public void start() {}

    @Override
    public void addSplits(List<NumberSequenceSplit> splits) {}

    @Override
    public void notifyNoMoreSplits() {}

    @Override
    public void close() {}
  }
}
