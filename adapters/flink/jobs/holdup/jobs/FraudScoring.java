package holdup.jobs;

import java.util.concurrent.ThreadLocalRandom;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.connector.datagen.source.GeneratorFunction;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.BroadcastProcessFunction;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.util.Collector;

/**
 * An ordinary job that knows nothing of holdup, with every kind of edge. Its argument is the file of {@link Faults}.
 *
 * <pre>
 * payments -hash- enrich -hash- join -rebalance- score -forward- alerts
 *               merchants -hash-'   rules -broadcast-'
 * </pre>
 */
public final class FraudScoring {
  private static final int ACCOUNTS = 50_000;
  private static final int MERCHANTS = 5_000;
  private static final long LOOK_UP_NS = 200_000;
  private static final MapStateDescriptor<String, Long> RULES =
      new MapStateDescriptor<>("rules", Types.STRING, Types.LONG);

  private FraudScoring() {}

  /** Also stands for a merchant's risk and for a rule's threshold, each in `score`. */
  public static final class Event {
    public int account;
    public int merchant;
    public long score;
  }

  public static void main(String[] arguments) throws Exception {
    final Faults faults = new Faults(arguments[0]);
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    final DataStream<Event> payments = source(env, "payments", 2, 8_000, index -> event(faults.hotPercent()));
    final DataStream<Event> merchants = source(env, "merchants", 1, 500, index -> event(0));
    final DataStream<Event> rules = source(env, "rules", 1, 20, index -> event(0));

    payments.keyBy(event -> event.account).map(new Enrich(faults)).name("enrich")
        .keyBy(event -> event.merchant).connect(merchants.keyBy(event -> event.merchant)).process(new Join())
        .name("join")
        .rebalance().connect(rules.broadcast(RULES)).process(new Score()).name("score")
        .sinkTo(new DiscardingSink<>()).name("alerts").disableChaining();
    env.execute();
  }

  private static DataStream<Event> source(
      StreamExecutionEnvironment env, String name, int subtasks, double rate, GeneratorFunction<Long, Event> make) {
    final DataGeneratorSource<Event> generator =
        new DataGeneratorSource<>(make, Long.MAX_VALUE, count -> new Pace(rate / count), Types.POJO(Event.class));
    final WatermarkStrategy<Event> arrival = WatermarkStrategy.<Event>forMonotonousTimestamps()
        .withTimestampAssigner((event, previous) -> System.currentTimeMillis());
    return env.fromSource(generator, arrival, name).setParallelism(subtasks);
  }

  private static Event event(int hotPercent) {
    final ThreadLocalRandom random = ThreadLocalRandom.current();
    final Event event = new Event();
    event.account = random.nextInt(100) < hotPercent ? 0 : random.nextInt(ACCOUNTS);
    event.merchant = random.nextInt(MERCHANTS);
    event.score = random.nextInt(1_000);
    return event;
  }

  private static final class Enrich extends RichMapFunction<Event, Event> {
    private static final long serialVersionUID = 1;
    private final Faults faults;
    private transient ValueState<Long> previous;
    private int subtask;

    Enrich(Faults faults) {
      this.faults = faults;
    }

    @Override
    public void open(OpenContext context) throws InterruptedException {
      subtask = getRuntimeContext().getTaskInfo().getIndexOfThisSubtask();
      previous = getRuntimeContext().getState(new ValueStateDescriptor<>("previous", Types.LONG));
      faults.restore(subtask);
    }

    @Override
    public Event map(Event payment) throws Exception {
      faults.lookUp(subtask, LOOK_UP_NS);
      final Long last = previous.value();
      previous.update(payment.score);
      payment.score = Math.abs(payment.score - (last == null ? 0 : last));
      return payment;
    }
  }

  private static final class Join extends KeyedCoProcessFunction<Integer, Event, Event, Event> {
    private static final long serialVersionUID = 1;
    private transient ValueState<Long> risk;

    @Override
    public void open(OpenContext context) {
      risk = getRuntimeContext().getState(new ValueStateDescriptor<>("risk", Types.LONG));
    }

    @Override
    public void processElement1(Event payment, Context context, Collector<Event> out) throws Exception {
      final Long known = risk.value();
      payment.score += known == null ? 0 : known;
      out.collect(payment);
    }

    @Override
    public void processElement2(Event merchant, Context context, Collector<Event> out) throws Exception {
      risk.update(merchant.score);
    }
  }

  private static final class Score extends BroadcastProcessFunction<Event, Event, Event> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(Event payment, ReadOnlyContext context, Collector<Event> out) throws Exception {
      final Long threshold = context.getBroadcastState(RULES).get("threshold");
      if (threshold != null && payment.score > 500 + threshold) {
        out.collect(payment);
      }
    }

    @Override
    public void processBroadcastElement(Event rule, Context context, Collector<Event> out) throws Exception {
      context.getBroadcastState(RULES).put("threshold", rule.score);
    }
  }
}
