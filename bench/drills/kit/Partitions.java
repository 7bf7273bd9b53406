package holdup.jobs;

import java.io.Serializable;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.connector.source.lib.NumberSequenceSource;
import org.apache.flink.api.connector.source.lib.NumberSequenceSource.NumberSequenceSplit;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * A stand-in for a Kafka topic, with a partition for each subtask. It fills at the drill's rate whether or not it is
 * read, and tells its records' times and its pendingRecords as Kafka's connector does. Flat out, it always has more.
 */
public final class Partitions<T> implements Source<T, NumberSequenceSplit, Collection<NumberSequenceSplit>> {
  private static final long serialVersionUID = 1;
  private static final long FETCH_MS = 10;
  private static final double WAVE_HEIGHT = 0.4;

  /** Makes the record that arrived at that time. */
  public interface Maker<T> extends Serializable {
    T make(Random random, long timeMs);
  }

  private final NumberSequenceSource splits = new NumberSequenceSource(0, 1000);
  private final Maker<T> maker;
  private final double share;

  private Partitions(Maker<T> maker, double share) {
    this.maker = maker;
    this.share = share;
  }

  /** A stream with timestamps and watermarks, which carries that share of the drill's rate. */
  public static <T> DataStream<T> read(
      StreamExecutionEnvironment env, String name, TypeInformation<T> type, double share, Maker<T> maker) {
    final WatermarkStrategy<T> time = WatermarkStrategy.forBoundedOutOfOrderness(Duration.ofMillis(500));
    return env.fromSource(new Partitions<>(maker, share), time, name, type);
  }

  @Override
  public Boundedness getBoundedness() {
    return Boundedness.CONTINUOUS_UNBOUNDED;
  }

  @Override
  public SplitEnumerator<NumberSequenceSplit, Collection<NumberSequenceSplit>> createEnumerator(
      SplitEnumeratorContext<NumberSequenceSplit> context) {
    return splits.createEnumerator(context);
  }

  @Override
  public SplitEnumerator<NumberSequenceSplit, Collection<NumberSequenceSplit>> restoreEnumerator(
      SplitEnumeratorContext<NumberSequenceSplit> context, Collection<NumberSequenceSplit> state) {
    return splits.restoreEnumerator(context, state);
  }

  @Override
  public SimpleVersionedSerializer<NumberSequenceSplit> getSplitSerializer() {
    return splits.getSplitSerializer();
  }

  @Override
  public SimpleVersionedSerializer<Collection<NumberSequenceSplit>> getEnumeratorCheckpointSerializer() {
    return splits.getEnumeratorCheckpointSerializer();
  }

  @Override
  public SourceReader<T, NumberSequenceSplit> createReader(SourceReaderContext context) {
    return new Partition(context);
  }

  private static long number(String variable) {
    return Long.parseLong(System.getenv(variable));
  }

  private record Batch(long timeMs, int records) {}

  private final class Partition implements SourceReader<T, NumberSequenceSplit> {
    private final Random random = new Random();
    private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();
    private final AtomicLong pending = new AtomicLong();
    private final long waveMs = 1000 * number("DRILL_WAVE_S");
    private final double rate;
    private long filledToMs = System.currentTimeMillis() - 1000 * number("DRILL_BACKLOG_S");
    private double due;
    private int taken;
    private Future<?> filling;

    Partition(SourceReaderContext context) {
      rate = share * number("DRILL_RATE") / context.currentParallelism();
      if (rate > 0) {
        context.metricGroup().setPendingRecordsGauge(pending::get);
        filling = Drill.TIMER.scheduleWithFixedDelay(this::fill, 0, FETCH_MS, TimeUnit.MILLISECONDS);
      }
    }

    private void fill() {
      for (; filledToMs + FETCH_MS <= System.currentTimeMillis(); filledToMs += FETCH_MS) {
        final double wave = waveMs == 0 ? 0 : WAVE_HEIGHT * Math.sin(2 * Math.PI * (filledToMs % waveMs) / waveMs);
        due += rate * (1 + wave) * (1 + Drill.setting("more_percent") / 100.0) * FETCH_MS / 1000;
        final int records = (int) due;
        if (records > 0) {
          due -= records;
          pending.addAndGet(records);
          batches.add(new Batch(filledToMs, records));
          Drill.count("offered", records);
        }
      }
    }

    @Override
    public InputStatus pollNext(ReaderOutput<T> output) {
      final Batch batch = batches.peek();
      if (rate > 0 && batch == null) {
        return InputStatus.NOTHING_AVAILABLE;
      }
      final long timeMs = rate > 0 ? batch.timeMs() : System.currentTimeMillis();
      if (rate > 0 && ++taken == batch.records()) {
        taken = 0;
        pending.addAndGet(-batches.remove().records());
      }
      output.collect(maker.make(random, timeMs), timeMs);
      Drill.count("read", 1);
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
    public void addSplits(List<NumberSequenceSplit> added) {}

    @Override
    public void notifyNoMoreSplits() {}

    @Override
    public void close() {
      if (filling != null) {
        filling.cancel(false);
      }
    }
  }
}
