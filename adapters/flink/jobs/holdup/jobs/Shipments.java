package holdup.jobs;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.operators.MailboxExecutor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.streaming.api.datastream.AsyncDataStream;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;

/**
 * A small job of several shapes. Its arguments are the file of {@link Faults}, and any of these words. With none it is
 * one chain, so each subtask fails over by itself.
 *
 * <pre>
 * backfill: a bounded pipeline runs beside it
 * keyed:    parcels -hash- weigh
 * async:    weigh, then the asynchronous calls "customs" and "tariff", then the asynchronous sink "depot"
 * </pre>
 */
public final class Shipments {
  private static final double PARCELS_A_SECOND = 2_000;
  private static final long WEIGH_NS = 200_000;

  private Shipments() {}

  public static void main(String[] arguments) throws Exception {
    final Faults faults = new Faults(arguments[0]);
    final List<String> shape = List.of(arguments);
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    if (shape.contains("backfill")) {
      env.fromSequence(1, 1_000).name("history").sinkTo(new DiscardingSink<>());
    }
    final DataStream<Long> parcels = env.fromSource(
        new DataGeneratorSource<>(i -> i, Long.MAX_VALUE, count -> new Pace(PARCELS_A_SECOND / count), Types.LONG),
        WatermarkStrategy.<Long>forMonotonousTimestamps()
            .withTimestampAssigner((parcel, previous) -> System.currentTimeMillis()),
        "parcels");
    final DataStream<Long> weighed = (shape.contains("keyed") ? parcels.keyBy(parcel -> parcel % 1009) : parcels)
        .map(new Weigh().troubledBy(faults)).name("weigh");
    if (shape.contains("async")) {
      call(call(weighed, "customs", faults), "tariff", faults).sinkTo(new Depot(faults)).name("depot");
    } else {
      weighed.sinkTo(new DiscardingSink<>());
    }
    env.execute();
  }

  private static DataStream<Long> call(DataStream<Long> parcels, String name, Faults faults) {
    return AsyncDataStream.unorderedWait(parcels, faults.call(name, 1), 10, TimeUnit.MINUTES, 20).name(name);
  }

  private static final class Weigh extends Step {
    private static final long serialVersionUID = 1;

    @Override
    public void open(OpenContext context) throws IOException {
      if (faults.get("unopenable_subtask") == subtask()) {
        throw new IOException("the scales are gone");
      }
    }

    @Override
    public Long map(Long parcel) throws IOException {
      if (faults.get("failing_attempt") == getRuntimeContext().getTaskInfo().getAttemptNumber()) {
        throw new IOException("the scales do not answer");
      }
      faults.lookUp(subtask(), WEIGH_NS);
      return parcel;
    }

    // As a client does that flushes to its server, it ignores Flink's interrupts.
    @Override
    public void close() {
      while (faults.get("stuck_close_" + subtask()) > 0) {
        Thread.interrupted();
        LockSupport.parkNanos(50_000_000);
      }
    }
  }

  /** It yields while too many requests are in flight, as Flink's AsyncSinkWriter does. */
  private static final class Depot implements Sink<Long> {
    private static final long serialVersionUID = 1;
    private static final int MOST_IN_FLIGHT = 20;
    private final Faults faults;

    Depot(Faults faults) {
      this.faults = faults;
    }

    @Override
    public SinkWriter<Long> createWriter(WriterInitContext context) {
      final MailboxExecutor mailbox = context.getMailboxExecutor();
      return new SinkWriter<>() {
        private int inFlight;

        @Override
        public void write(Long parcel, Context unused) throws InterruptedException {
          while (inFlight >= MOST_IN_FLIGHT) {
            mailbox.yield();
          }
          inFlight++;
          faults.answer("depot", 1).thenRun(() -> mailbox.execute(() -> inFlight--, "stored"));
        }

        @Override
        public void flush(boolean endOfInput) {}

        @Override
        public void close() {}
      };
    }
  }
}
