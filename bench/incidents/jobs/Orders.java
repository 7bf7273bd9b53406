package holdup.jobs;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedList;
import java.util.List;
import java.util.Properties;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.ProcessFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.util.Collector;

/**
 * An ordinary job that knows nothing of holdup: orders -hash- look-up, score -hash- totals, log.
 * Its arguments are the benchmark's directory, a JDBC URL, each partition's rate, and the steps of work in a score.
 */
public final class Orders {
  private static final int SHOPS = 24;
  private static final int CACHE_MISS_EVERY = 10;

  private Orders() {}

  public static void main(String[] arguments) throws Exception {
    final Input input = new Input(arguments[0]);
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    final Topic topic = new Topic(input, Integer.parseInt(arguments[2]));
    env.fromSource(topic, WatermarkStrategy.forMonotonousTimestamps(), "orders")
        .keyBy(key -> key, Types.LONG).map(new LookUp(input, arguments[1])).name("look-up")
        .map(new Score(new Input(arguments[0]), Integer.parseInt(arguments[3]))).name("score")
        .keyBy(order -> order.f0, Types.LONG).window(TumblingEventTimeWindows.of(Duration.ofMillis(200))).sum(1)
        .name("totals").process(new Log()).name("log").sinkTo(new DiscardingSink<>()).name("done");
    env.execute();
  }

  static int machine() {
    return Integer.getInteger("machine");
  }

  private static final class LookUp extends RichMapFunction<Long, Long> {
    private static final long serialVersionUID = 1;
    private final Input input;
    private final String url;
    private transient Connection database;
    private transient PreparedStatement query;
    private long seen;

    LookUp(Input input, String url) {
      this.input = input;
      this.url = url;
    }

    @Override
    public void open(OpenContext context) throws SQLException {
      database = new org.postgresql.Driver().connect(url, new Properties());
      query = database.prepareStatement("select look_up(" + machine() + ", ?)");
    }

    @Override
    public Long map(Long customer) throws IOException, SQLException {
      if (seen == 0) {
        input.claim(machine(), customer);
      }
      if (++seen % CACHE_MISS_EVERY == 0) {
        query.setInt(1, customer.intValue());
        query.executeQuery().close();
      }
      return seen;
    }

    @Override
    public void close() throws SQLException {
      database.close();
    }
  }

  private static final class Score extends RichMapFunction<Long, Tuple2<Long, Long>> {
    private static final long serialVersionUID = 1;
    private final Input input;
    private final int steps;
    private int machine;
    private transient List<Object> leak;
    private double[] features;

    Score(Input input, int steps) {
      this.input = input;
      this.steps = steps;
    }

    @Override
    public void open(OpenContext context) {
      machine = machine();
    }

    @Override
    public Tuple2<Long, Long> map(Long order) {
      do {
        score();
      } while (input.get("poison") == machine);
      keepHeapFull(input.get("leak") == machine);
      return Tuple2.of(order % SHOPS, 1L);
    }

    private void score() {
      features = new double[4_000];
      double x = 1;
      for (int i = 0; i < steps; i++) {
        x = x * 0.999 + 0.5;
      }
      features[0] = x;
    }

    /** Keeps small objects until they fill that much of the heap. */
    private void keepHeapFull(boolean full) {
      if (!full) {
        leak = null;
      } else if (leak == null) {
        final int nodeBytes = 24;
        final Runtime runtime = Runtime.getRuntime();
        runtime.gc();
        final long wanted = runtime.maxMemory() / 100 * input.get("heap_percent");
        leak = new LinkedList<>();
        for (long used = runtime.totalMemory() - runtime.freeMemory(); used < wanted; used += nodeBytes) {
          leak.add(null);
        }
      }
    }
  }

  private static final class Log extends ProcessFunction<Tuple2<Long, Long>, Long> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(Tuple2<Long, Long> total, Context context, Collector<Long> out) {
      final long now = System.currentTimeMillis();
      System.out.println("progress " + now + "000000 " + total.f1 + " " + (now - context.timestamp()) * 1_000_000);
      out.collect(total.f1);
    }
  }
}
