package holdup.jobs;

import java.awt.geom.Path2D;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** Couriers' positions are placed in delivery zones, and Redis has each one's zone, or that it has gone offline. */
public final class Couriers {
  private static final long OFFLINE_MS = 8000;
  private static final int BATCH = 50;

  private Couriers() {}

  static Tuple3<Integer, Double, Double> ping(Random random, long timeMs) {
    final int courier = random.nextInt(100) < Drill.setting("hot_percent") ? 0 : random.nextInt(40_000);
    return Tuple3.of(courier, 10 * random.nextDouble(), 10 * random.nextDouble());
  }

  static final class Locate
      extends KeyedProcessFunction<Integer, Tuple3<Integer, Double, Double>, Tuple2<Integer, String>> {
    private transient List<Path2D> zones;
    private transient ValueState<Long> deadline;

    @Override
    public void open(OpenContext context) {
      deadline = getRuntimeContext().getState(new ValueStateDescriptor<>("deadline", Types.LONG));
      zones = new ArrayList<>();
      for (int zone = 0; zone < 400; zone++) {
        final Path2D outline = new Path2D.Double();
        final double x = zone % 20 / 2.0;
        final double y = zone / 20 / 2.0;
        outline.moveTo(x + 0.4, y);
        for (double angle = 0.1; angle < 2 * Math.PI; angle += 0.1) {
          outline.lineTo(x + 0.4 * Math.cos(angle), y + 0.4 * Math.sin(angle));
        }
        zones.add(outline);
      }
    }

    @Override
    public void processElement(
        Tuple3<Integer, Double, Double> ping, Context context, Collector<Tuple2<Integer, String>> out)
        throws IOException {
      final StringBuilder inside = new StringBuilder("zones");
      for (int zone = 0; zone < zones.size(); zone++) {
        if (zones.get(zone).contains(ping.f1, ping.f2)) {
          inside.append(':').append(zone);
        }
      }
      if (deadline.value() != null) {
        context.timerService().deleteProcessingTimeTimer(deadline.value());
      }
      deadline.update(context.timerService().currentProcessingTime() + OFFLINE_MS);
      context.timerService().registerProcessingTimeTimer(deadline.value());
      out.collect(Drill.done(Tuple2.of(ping.f0, inside.toString())));
    }

    @Override
    public void onTimer(long timeMs, OnTimerContext context, Collector<Tuple2<Integer, String>> out) {
      deadline.clear();
      out.collect(Tuple2.of(context.getCurrentKey(), "offline"));
    }
  }

  static final class Writer implements SinkWriter<Tuple2<Integer, String>> {
    private final Redis redis = new Redis();
    private final List<String> command = new ArrayList<>(List.of("MSET"));

    Writer() throws IOException {}

    @Override
    public void write(Tuple2<Integer, String> place, Context context) throws IOException {
      command.addAll(List.of("courier:" + place.f0, place.f1));
      if (command.size() > 2 * BATCH) {
        flush(false);
      }
    }

    @Override
    public void flush(boolean isLast) throws IOException {
      if (command.size() > 1) {
        redis.call(command.toArray(String[]::new));
        command.subList(1, command.size()).clear();
      }
    }

    @Override
    public void close() throws IOException {
      redis.close();
    }
  }

  public static void main(String[] arguments) throws Exception {
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    final Sink<Tuple2<Integer, String>> toRedis = context -> new Writer();
    Partitions.<Tuple3<Integer, Double, Double>>read(
            env, "pings", Types.TUPLE(Types.INT, Types.DOUBLE, Types.DOUBLE), 1, Couriers::ping)
        .keyBy(ping -> ping.f0, Types.INT).process(new Locate()).name("locate")
        .sinkTo(toRedis).name("redis");
    env.execute();
  }
}
