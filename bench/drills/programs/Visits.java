package holdup.jobs;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Random;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;

/** Page views: each visitor gets a pseudonym and is counted in Redis, and then the pages are ranked in a window. */
public final class Visits {
  private Visits() {}

  static Tuple2<Integer, String> make(Random random, long timeMs) {
    final int visitor = random.nextInt(100) < Drill.setting("hot_percent") ? 7 : random.nextInt(100_000);
    return Tuple2.of(visitor, "/articles/" + (int) Math.pow(3000, random.nextDouble()) + "?from=newsletter");
  }

  static final class Pseudonymize extends RichMapFunction<Tuple2<Integer, String>, Tuple2<String, Long>> {
    private static final int ROUNDS = 1500;
    private transient Redis redis;
    private transient MessageDigest sha;

    @Override
    public void open(OpenContext context) throws IOException, NoSuchAlgorithmException {
      redis = new Redis();
      sha = MessageDigest.getInstance("SHA-256");
    }

    @Override
    public Tuple2<String, Long> map(Tuple2<Integer, String> view) throws IOException {
      byte[] pseudonym = view.f0.toString().getBytes(StandardCharsets.UTF_8);
      for (int round = ROUNDS * (100 + Drill.setting("dearer_percent")) / 100; round > 0; round--) {
        pseudonym = sha.digest(pseudonym);
      }
      final long visits = Long.parseLong(redis.call("INCR", HexFormat.of().formatHex(pseudonym, 0, 8)));
      return Drill.done(Tuple2.of(view.f1, visits));
    }

    @Override
    public void close() throws IOException {
      redis.close();
    }
  }

  public static void main(String[] arguments) throws Exception {
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    Partitions.read(env, "views", Types.<Tuple2<Integer, String>>TUPLE(Types.INT, Types.STRING), 1, Visits::make)
        .keyBy(view -> view.f0, Types.INT).map(new Pseudonymize()).name("pseudonymize")
        .keyBy(page -> page.f0, Types.STRING)
        .window(SlidingEventTimeWindows.of(Duration.ofSeconds(10), Duration.ofSeconds(2))).sum(1).name("per page")
        .sinkTo(new DiscardingSink<>()).name("ranking");
    env.execute();
  }
}
