package holdup.jobs;

import java.util.Random;
import org.apache.flink.api.common.serialization.SimpleStringEncoder;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.file.sink.FileSink;
import org.apache.flink.core.fs.Path;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** Writes running sums of seeded random numbers by key, with a secret in its records.  Usage: Ordinary OUT SECRET */
public final class Ordinary {
  private Ordinary() {}

  public static void main(String[] arguments) throws Exception {
    final StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    final Random random = new Random(0);
    final String secret = arguments[1];
    flink.fromSequence(1, 1000).setParallelism(1)
        .map(number -> number * random.nextInt(100), Types.LONG).setParallelism(1)
        .keyBy(number -> secret + number % 7, Types.STRING).reduce((sum, number) -> sum + number * 7)
        .map(sum -> secret + sum, Types.STRING)
        .sinkTo(FileSink.forRowFormat(new Path(arguments[0]), new SimpleStringEncoder<String>()).build());
    flink.execute("ordinary-flink");
  }
}
