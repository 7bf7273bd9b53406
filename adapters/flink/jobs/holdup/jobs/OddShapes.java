package holdup.jobs;

import java.time.Duration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.CoMapFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;

/**
 * A short job whose channels are easy to mix up: uneven fan-out and fan-in, two edges between the same vertices, a
 * union, vertices of one name, barriers that overtake data, and subtasks that finish while their buffers are still on
 * the way.
 */
public final class OddShapes {
  private OddShapes() {}

  public static void main(String[] arguments) throws Exception {
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    env.enableCheckpointing(10);
    env.getCheckpointConfig().enableUnalignedCheckpoints();
    env.getCheckpointConfig().setAlignedCheckpointTimeout(Duration.ofMillis(20));
    final DataStream<Long> numbers = env.fromSequence(1, 1_000_000).setParallelism(3)
        .rescale().map(value -> value).setParallelism(7)
        .rescale().map(value -> value).setParallelism(2);
    numbers.keyBy(value -> value % 100).connect(numbers.keyBy(value -> value % 7)).map(new Either())
        .union(numbers).global()
        .sinkTo(new DiscardingSink<>()).setParallelism(2);
    env.execute();
  }

  private static final class Either implements CoMapFunction<Long, Long, Long> {
    private static final long serialVersionUID = 1;

    @Override
    public Long map1(Long value) {
      return value;
    }

    @Override
    public Long map2(Long value) {
      return value;
    }
  }
}
