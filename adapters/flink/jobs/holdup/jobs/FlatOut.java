package holdup.jobs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;

/**
 * A job that runs as fast as it can through two shuffles, to measure overhead. Its arguments are the rounds of hashing
 * for each record, and a file, to which it appends "UNIX_MS RECORDS" as it gets through more records.
 */
public final class FlatOut {
  private static final int RECORDS_PER_LINE = 1 << 14;

  private FlatOut() {}

  public static void main(String[] arguments) throws Exception {
    final int rounds = Integer.parseInt(arguments[0]);
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    env.fromSequence(0, Long.MAX_VALUE)
        .keyBy(value -> (int) (value & 1023)).map(value -> hash(value, rounds)).name("hash")
        .rebalance().map(new Count(arguments[1])).name("count")
        .sinkTo(new DiscardingSink<>());
    env.execute();
  }

  static long hash(long value, int rounds) {
    long mixed = value;
    for (int i = 0; i < rounds; i++) {
      mixed = (mixed ^ mixed >>> 31) * 0x9E3779B97F4A7C15L;
    }
    return mixed;
  }

  private static final class Count extends RichMapFunction<Long, Long> {
    private static final long serialVersionUID = 1;
    private final String file;
    private int records;

    Count(String file) {
      this.file = file;
    }

    @Override
    public Long map(Long value) throws IOException {
      if (++records == RECORDS_PER_LINE) {
        Files.writeString(Path.of(file), System.currentTimeMillis() + " " + records + "\n",
            StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        records = 0;
      }
      return value;
    }
  }
}
