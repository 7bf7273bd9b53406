package holdup.jobs;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.DeflaterOutputStream;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichFilterFunction;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;

/** A crawler's pages get a fingerprint. Those that are no near copy of a recent one are compressed for the archive. */
public final class Pages {
  private Pages() {}

  /** Lengths have a long tail, and words follow Zipf's law. */
  static String page(Random random, long timeMs) {
    final StringBuilder text = new StringBuilder();
    for (int words = (int) (400 * Math.exp(0.8 * random.nextGaussian())) + 5; words > 0; words--) {
      text.append(Integer.toString(1300 + (int) Math.pow(50_000, random.nextDouble()), 36)).append(' ');
    }
    return text.toString();
  }

  /** A MinHash of the page's pairs of words. */
  static Tuple2<Integer, String> fingerprint(String page) {
    final long[] least = new long[64 * (100 + Drill.setting("hashes_percent")) / 100];
    final String[] words = page.split(" ");
    Arrays.fill(least, Long.MAX_VALUE);
    for (int word = 1; word < words.length; word++) {
      long hash = (words[word - 1] + words[word]).hashCode();
      for (int band = 0; band < least.length; band++) {
        hash = (hash ^ hash >>> 29) * 0x9E3779B97F4A7C15L + band;
        least[band] = Math.min(least[band], hash);
      }
    }
    return Tuple2.of(Arrays.hashCode(least), page);
  }

  static final class IsNew extends RichFilterFunction<Tuple2<Integer, String>> {
    private transient ValueState<Boolean> seen;

    @Override
    public void open(OpenContext context) {
      final ValueStateDescriptor<Boolean> recent = new ValueStateDescriptor<>("seen", Types.BOOLEAN);
      recent.enableTimeToLive(StateTtlConfig.newBuilder(Duration.ofSeconds(20)).build());
      seen = getRuntimeContext().getState(recent);
    }

    @Override
    public boolean filter(Tuple2<Integer, String> page) throws IOException {
      final boolean isNew = seen.value() == null;
      seen.update(true);
      return Drill.done(isNew);
    }
  }

  static byte[] compress(Tuple2<Integer, String> page) throws IOException {
    final ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (DeflaterOutputStream out = new DeflaterOutputStream(packed)) {
      out.write(page.f1.getBytes(StandardCharsets.UTF_8));
    }
    return packed.toByteArray();
  }

  public static void main(String[] arguments) throws Exception {
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    Partitions.read(env, "crawl", Types.STRING, 1, Pages::page).rebalance()
        .map(Pages::fingerprint, Types.<Tuple2<Integer, String>>TUPLE(Types.INT, Types.STRING)).name("fingerprint")
        .keyBy(page -> page.f0, Types.INT).filter(new IsNew()).name("drop copies")
        .map(Pages::compress).name("compress")
        .sinkTo(new DiscardingSink<>()).name("archive");
    env.execute();
  }
}
