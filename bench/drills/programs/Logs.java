package holdup.jobs;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.BroadcastProcessFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.windowing.assigners.TumblingProcessingTimeWindows;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;

/** Access logs are checked against security rules, which are broadcast. Hits are counted, and the rest is archived. */
public final class Logs {
  private static final String[] RULES = {
    "(?i)union\\s+select", "(?i)<script[^>]*>", "\\.\\./\\.\\./", "(?i)(sqlmap|nikto|masscan)", "\" 5\\d\\d \\d+",
    "(?i)/(wp-admin|phpmyadmin)", "\\b\\d{4}-\\d{4}-\\d{4}-\\d{4}\\b", "(?i)passw(or)?d=\\w+", "[\\w.]+@\\w+\\.\\w+",
  };
  private static final MapStateDescriptor<Integer, String> ACTIVE =
      new MapStateDescriptor<>("rules", Types.INT, Types.STRING);
  private static final OutputTag<Tuple2<Integer, Long>> HITS =
      new OutputTag<>("hits", Types.TUPLE(Types.INT, Types.LONG));

  private Logs() {}

  static String line(Random random, long timeMs) {
    final boolean isPoison = random.nextInt(1000) < Drill.setting("poison_per_mille");
    final String token = Long.toHexString(random.nextLong()).repeat(isPoison ? 60 : 1);
    return "10." + random.nextInt(256) + "." + random.nextInt(256) + ".7 - - [" + timeMs + "] \"GET /shop/items/"
        + random.nextInt(50_000) + "?session=" + token + " HTTP/1.1\" " + (random.nextInt(50) == 0 ? 503 : 200) + " "
        + random.nextInt(90_000) + " \"Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 Chrome/126.0 Safari/537.36\"";
  }

  /** The rules are published again and again. A careless edit puts a wildcard before the first. */
  static Tuple2<Integer, String> rule(long turn) {
    final int number = turn % 2 == 0 ? 0 : (int) (turn / 2 % RULES.length);
    return Tuple2.of(number, (number == 0 && Drill.setting("careless") > 0 ? ".*" : "") + RULES[number]);
  }

  static final class Check extends BroadcastProcessFunction<String, Tuple2<Integer, String>, String> {
    private transient Map<String, Pattern> compiled;

    @Override
    public void open(OpenContext context) {
      compiled = new HashMap<>();
    }

    @Override
    public void processElement(String line, ReadOnlyContext context, Collector<String> out) throws Exception {
      for (Map.Entry<Integer, String> rule : context.getBroadcastState(ACTIVE).immutableEntries()) {
        if (compiled.computeIfAbsent(rule.getValue(), Pattern::compile).matcher(line).find()) {
          context.output(HITS, Tuple2.of(rule.getKey(), 1L));
        }
      }
      out.collect(Drill.done(line));
    }

    @Override
    public void processBroadcastElement(Tuple2<Integer, String> rule, Context context, Collector<String> out)
        throws Exception {
      context.getBroadcastState(ACTIVE).put(rule.f0, rule.f1);
    }
  }

  public static void main(String[] arguments) throws Exception {
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    final DataGeneratorSource<Tuple2<Integer, String>> published = new DataGeneratorSource<>(
        Logs::rule, Long.MAX_VALUE, RateLimiterStrategy.perSecond(4), Types.TUPLE(Types.INT, Types.STRING));
    final DataStream<Tuple2<Integer, String>> rules =
        env.fromSource(published, WatermarkStrategy.noWatermarks(), "rules").setParallelism(1);
    final SingleOutputStreamOperator<String> checked = Partitions.read(env, "access log", Types.STRING, 1, Logs::line)
        .rebalance().connect(rules.broadcast(ACTIVE)).process(new Check()).name("check");
    checked.sinkTo(new DiscardingSink<>()).name("archive");
    checked.getSideOutput(HITS).keyBy(hit -> hit.f0, Types.INT)
        .window(TumblingProcessingTimeWindows.of(Duration.ofSeconds(10))).sum(1).name("hits by rule")
        .sinkTo(new DiscardingSink<>()).name("alerts");
    env.execute();
  }
}
