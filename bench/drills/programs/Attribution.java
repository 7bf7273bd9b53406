package holdup.jobs;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.ProcessJoinFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.util.Collector;

/** Advertising: clicks are joined to the impressions of the last ten seconds, and each campaign's spend is summed. */
public final class Attribution {
  private static final int USERS = 200_000;
  private static final String BROWSER = "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) ";
  private static final Pattern ROBOT = Pattern.compile("(?i)bot|crawl|spider|slurp|headless|preview|monitor|scrape");

  private Attribution() {}

  public static final class Event {
    public int user;
    public int campaign;
    public long micros;
    public byte[] original;
  }

  static String request(Random random, long timeMs) {
    final int copies = random.nextInt(100) < Drill.setting("long_percent") ? 12 : 1;
    return "https://ads.example/t?u=" + random.nextInt(USERS) + "&c=" + (int) Math.pow(500, random.nextDouble())
        + "&p=" + random.nextInt(4000) + "&ref=https%3A%2F%2Fnews.example%2F" + random.nextInt(9999) + "\t"
        + BROWSER.repeat(copies) + (random.nextInt(50) == 0 ? "Crawler/2.1" : "Chrome/126.0 Safari/537.36");
  }

  static void decode(String line, Collector<Event> out) throws IOException {
    Drill.done(line);
    final String[] columns = line.split("\t");
    if (ROBOT.matcher(columns[1]).find()) {
      return;
    }
    final Event event = new Event();
    for (String pair : URI.create(columns[0]).getRawQuery().split("&")) {
      final String value = URLDecoder.decode(pair.substring(pair.indexOf('=') + 1), StandardCharsets.UTF_8);
      if (pair.startsWith("u=")) {
        event.user = Integer.parseInt(value);
      } else if (pair.startsWith("c=")) {
        event.campaign = Integer.parseInt(value);
      } else if (pair.startsWith("p=")) {
        event.micros = Long.parseLong(value);
      }
    }
    final ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(packed)) {
      gzip.write(line.getBytes(StandardCharsets.UTF_8));
    }
    event.original = packed.toByteArray();
    out.collect(event);
  }

  static final class Attribute extends ProcessJoinFunction<Event, Event, Tuple2<Integer, Long>> {
    @Override
    public void processElement(Event impression, Event click, Context context, Collector<Tuple2<Integer, Long>> out) {
      out.collect(Tuple2.of(impression.campaign, impression.micros));
    }
  }

  static DataStream<Event> events(StreamExecutionEnvironment env, String name, double share) {
    return Partitions.read(env, name, Types.STRING, share, Attribution::request)
        .flatMap(Attribution::decode, Types.POJO(Event.class)).name("decode " + name);
  }

  public static void main(String[] arguments) throws Exception {
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    events(env, "impressions", 0.85).keyBy(impression -> impression.user, Types.INT)
        .intervalJoin(events(env, "clicks", 0.15).keyBy(click -> click.user, Types.INT))
        .between(Duration.ZERO, Duration.ofSeconds(10)).process(new Attribute()).name("attribute")
        .keyBy(spend -> spend.f0, Types.INT).window(TumblingEventTimeWindows.of(Duration.ofSeconds(10)))
        .sum(1).name("per campaign")
        .sinkTo(new DiscardingSink<>()).name("spend");
    env.execute();
  }
}
