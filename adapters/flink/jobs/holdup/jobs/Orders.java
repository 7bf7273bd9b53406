package holdup.jobs;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.streaming.api.datastream.AsyncDataStream;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.operators.OperatorSnapshotFutures;
import org.apache.flink.streaming.api.operators.StreamMap;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.util.Collector;

/**
 * A job that knows nothing of holdup, and can have the troubles of one in production. Its arguments are the file of
 * {@link Faults}, the milliseconds between a partition's records, and "aligned" to align the sources' watermarks or
 * "bare" for sources with neither watermarks nor a gauge of pending records.
 *
 * <pre>
 * orders -hash- (validate, expand, look up, score) -rebalance- stock -hash- (totals, archive, sink)
 * </pre>
 */
public final class Orders {
  private Orders() {}

  public static void main(String[] arguments) throws Exception {
    final Faults faults = new Faults(arguments[0]);
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    final boolean bare = List.of(arguments).contains("bare");
    WatermarkStrategy<Long> watermarks =
        bare ? WatermarkStrategy.noWatermarks() : WatermarkStrategy.forMonotonousTimestamps();
    if (List.of(arguments).contains("aligned")) {
      watermarks = watermarks.withWatermarkAlignment("orders", Duration.ofSeconds(2), Duration.ofMillis(200));
    }
    final DataStream<Long> scored = env
        .fromSource(new Topic(faults, Integer.parseInt(arguments[1]), !bare), watermarks, "orders", Types.LONG)
        .keyBy(order -> order % 1009)
        .map(new Validate().troubledBy(faults)).name("validate")
        .flatMap((Long order, Collector<Long> out) -> expand(order, faults, out), Types.LONG).name("expand")
        .map(new LookUp().troubledBy(faults)).name("look up")
        .map(order -> hash(order, faults.get("dear_score") > 0 ? 2_000_000 : 2_000)).name("score")
        .rebalance();
    AsyncDataStream.unorderedWait(scored, faults.call("stock", 2), 1, TimeUnit.MINUTES, 100).name("stock")
        .keyBy(order -> order % 101).window(TumblingEventTimeWindows.of(Duration.ofSeconds(1)))
        .reduce(Long::sum).name("totals")
        .transform("archive", Types.LONG, new Archive(faults))
        .sinkTo(new DiscardingSink<>());
    env.execute();
  }

  private static long hash(long order, int rounds) {
    return FlatOut.hash(order, rounds) >>> 1;
  }

  private static void expand(long order, Faults faults, Collector<Long> out) {
    for (int item = Math.max(faults.get("items"), 1); item > 0; item--) {
      out.collect(order + item);
    }
  }

  private static final class Validate extends Step {
    private static final long serialVersionUID = 1;
    private static final Pattern BACKTRACKS = Pattern.compile("(.*a){12}b");
    private static final int LEAK_BYTES = 1 << 16;
    private final ArrayList<byte[]> leak = new ArrayList<>();

    @Override
    public Long map(Long order) {
      final int subtask = subtask();
      if (faults.get("failing_subtask") == subtask) {
        throw new IllegalArgumentException("order " + order + " is malformed");
      }
      while (faults.get("poisoned_subtask") == subtask) {
        BACKTRACKS.matcher("a".repeat(22)).matches();
      }
      if (faults.get("leaking_subtask") == subtask) {
        churn();
      } else {
        leak.clear();
      }
      return order;
    }

    // Keeps the heap all but full of a cache, and replaces an entry for each record.
    private void churn() {
      final Runtime heap = Runtime.getRuntime();
      final long wanted = heap.maxMemory() * faults.get("leak_percent") / 100 / LEAK_BYTES;
      while (leak.size() < wanted) {
        leak.add(new byte[LEAK_BYTES]);
      }
      for (int i = 0; i < 16; i++) {
        leak.set(ThreadLocalRandom.current().nextInt(leak.size()), new byte[LEAK_BYTES]);
      }
    }
  }

  private static final class LookUp extends Step {
    private static final long serialVersionUID = 1;

    @Override
    public Long map(Long order) {
      faults.lookUp(subtask(), faults.get("slow_database") > 0 ? 2_400_000 : 400_000);
      return order;
    }
  }

  /** Its part of a checkpoint is not stored for as long as the fault lasts. */
  private static final class Archive extends StreamMap<Long, Long> {
    private static final long serialVersionUID = 1;
    private final String file;

    Archive(Faults faults) {
      super(total -> total);
      file = faults.file;
    }

    @Override
    public OperatorSnapshotFutures snapshotState(
        long id, long time, CheckpointOptions options, CheckpointStreamFactory storage) throws Exception {
      final int subtask = getRuntimeContext().getTaskInfo().getIndexOfThisSubtask();
      final OperatorSnapshotFutures parts = super.snapshotState(id, time, options, storage);
      parts.setOperatorStateRawFuture(new FutureTask<>(() -> {
        for (Faults faults = new Faults(file); faults.get("stuck_upload") == subtask;) {
          Thread.sleep(100);
        }
        if (new Faults(file).get("failing_upload") == subtask) {
          throw new IOException("No space left on device");
        }
        return SnapshotResult.empty();
      }));
      return parts;
    }
  }
}
