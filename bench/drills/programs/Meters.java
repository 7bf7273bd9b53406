package holdup.jobs;

import java.util.Arrays;
import java.util.Random;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichFlatMapFunction;
import org.apache.flink.api.common.state.v2.ValueState;
import org.apache.flink.api.common.state.v2.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.util.Collector;

/** Power meters: each upload is compared with the meter's recent readings, which are in asynchronous state. */
public final class Meters {
  private static final int READINGS = 16;
  private static final int REMEMBERED = 256;

  private Meters() {}

  public static final class Upload {
    public int meter;
    public float[] watts;
  }

  static String make(Random random, long timeMs) {
    final StringBuilder line = new StringBuilder();
    line.append(random.nextInt(100) < Drill.setting("hot_percent") ? 0 : random.nextInt(6000));
    for (int i = 0; i < READINGS; i++) {
      line.append(',').append(300 + random.nextInt(400)).append('.').append(random.nextInt(10));
    }
    return line.toString();
  }

  static Upload parse(String line) {
    final String[] columns = line.split(",");
    final Upload upload = new Upload();
    upload.meter = Integer.parseInt(columns[0]);
    upload.watts = new float[columns.length - 1];
    for (int i = 1; i < columns.length; i++) {
      upload.watts[i - 1] = Float.parseFloat(columns[i]);
    }
    return upload;
  }

  static float median(float[] values) {
    final float[] sorted = values.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length / 2];
  }

  static final class Detect extends RichFlatMapFunction<Upload, String> {
    private transient ValueState<float[]> history;

    @Override
    public void open(OpenContext context) {
      history = getRuntimeContext().getState(
          new ValueStateDescriptor<>("history", PrimitiveArrayTypeInfo.FLOAT_PRIMITIVE_ARRAY_TYPE_INFO));
    }

    @Override
    public void flatMap(Upload upload, Collector<String> out) {
      history.asyncValue().thenAccept(known -> {
        final float[] recent = Arrays.copyOf(upload.watts, REMEMBERED);
        if (known != null) {
          System.arraycopy(known, 0, recent, READINGS, REMEMBERED - READINGS);
        }
        final float usual = median(recent);
        final float[] deviations = new float[REMEMBERED];
        for (int i = 0; i < REMEMBERED; i++) {
          deviations[i] = Math.abs(recent[i] - usual);
        }
        if (Math.abs(median(upload.watts) - usual) > median(deviations)) {
          out.collect("meter " + upload.meter + " has left its usual " + usual + " W");
        }
        history.asyncUpdate(Drill.done(recent));
      });
    }
  }

  public static void main(String[] arguments) throws Exception {
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    Partitions.read(env, "uploads", Types.STRING, 1, Meters::make).map(Meters::parse).name("parse")
        .keyBy(upload -> upload.meter, Types.INT).enableAsyncState().flatMap(new Detect()).name("detect")
        .rebalance().sinkTo(new DiscardingSink<>()).name("alerts");
    env.execute();
  }
}
