package holdup.jobs;

import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichFlatMapFunction;
import org.apache.flink.api.common.state.v2.ValueState;
import org.apache.flink.api.common.state.v2.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.streaming.api.datastream.AsyncDataStream;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.runtime.operators.TableKeyedAsyncWaitOperatorFactory;
import org.apache.flink.util.Collector;

/**
 * A job for Flink 2.1 and later, which runs flat out. Its arguments are the file of {@link Faults}, and what its stage
 * "profile" does with each visit.
 *
 * <pre>
 * state:       counts it in state
 * async-state: the same, asynchronously
 * look-up:     asks an outside system, in the order of each key, as SQL's keyed look-up join does
 * call:        asks an outside system, in any order
 * work:        hashes it, and takes "profile_ms" longer
 * </pre>
 */
public final class Profiles {
  private static final long TIMEOUT_MS = 600_000;

  private Profiles() {}

  public static void main(String[] arguments) throws Exception {
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment().setParallelism(1);
    final DataStream<Long> visits = env.fromSource(
        new DataGeneratorSource<>(i -> i, Long.MAX_VALUE, Types.LONG), WatermarkStrategy.noWatermarks(), "visits");
    profile(visits, new Faults(arguments[0]), arguments[1]).name("profile").sinkTo(new DiscardingSink<>());
    env.execute();
  }

  private static SingleOutputStreamOperator<Long> profile(DataStream<Long> visits, Faults faults, String how) {
    final KeySelector<Long, Long> visitor = visit -> visit % 100_003;
    final KeyedStream<Long, Long> keyed = visits.keyBy(visitor, Types.LONG);
    switch (how) {
        case "state":
          return keyed.reduce(Long::sum);
        case "async-state":
          return keyed.enableAsyncState().flatMap(new Count());
        case "look-up":
          return keyed.transform(how, Types.LONG,
              new TableKeyedAsyncWaitOperatorFactory<>(faults.call("profile", 1), visitor, TIMEOUT_MS, 10));
        case "call":
          return AsyncDataStream.unorderedWait(
              visits.rebalance(), faults.call("profile", 1), TIMEOUT_MS, TimeUnit.MILLISECONDS, 1_000_000);
        default:
          return visits.rebalance().map(visit -> {
            Thread.sleep(Math.max(faults.get("profile_ms"), 0));
            return FlatOut.hash(visit, 2_000);
          });
    }
  }

  private static final class Count extends RichFlatMapFunction<Long, Long> {
    private static final long serialVersionUID = 1;
    private transient ValueState<Long> visits;

    @Override
    public void open(OpenContext context) {
      visits = getRuntimeContext().getState(new ValueStateDescriptor<>("visits", Types.LONG));
    }

    @Override
    public void flatMap(Long visit, Collector<Long> out) {
      visits.asyncValue().thenCompose(count -> visits.asyncUpdate(count == null ? 1 : count + 1))
          .thenAccept(stored -> out.collect(visit));
    }
  }
}
