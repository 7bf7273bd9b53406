package holdup.jobs;

import java.time.Duration;
import java.util.Random;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.cep.CEP;
import org.apache.flink.cep.nfa.aftermatch.AfterMatchSkipStrategy;
import org.apache.flink.cep.pattern.Pattern;
import org.apache.flink.cep.pattern.conditions.SimpleCondition;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;

/** Finds accounts that may have been taken over: three failed logins in a row, and then one that succeeds. */
public final class Logins {
  private Logins() {}

  /** The account, the address, and whether the password was right. */
  static Tuple3<Integer, String, Boolean> attempt(Random random, long timeMs) {
    final int account = random.nextInt(100) < Drill.setting("hot_percent") ? 1 : random.nextInt(20_000);
    final boolean isRight = random.nextInt(100) >= 10 + Drill.setting("failing_percent");
    return Tuple3.of(account, "172.16." + random.nextInt(256) + "." + random.nextInt(256), isRight);
  }

  public static void main(String[] arguments) throws Exception {
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    final DataStream<Tuple3<Integer, String, Boolean>> attempts =
        Partitions.read(env, "attempts", Types.TUPLE(Types.INT, Types.STRING, Types.BOOLEAN), 1, Logins::attempt);
    // Every attempt is tried once as the start of a match, so the first condition counts it.
    final Pattern<Tuple3<Integer, String, Boolean>, ?> takeover = Pattern
        .<Tuple3<Integer, String, Boolean>>begin("first", AfterMatchSkipStrategy.skipPastLastEvent())
        .where(SimpleCondition.of(attempt -> !Drill.done(attempt).f2))
        .next("more").where(SimpleCondition.of(attempt -> !attempt.f2)).times(2).consecutive()
        .next("success").where(SimpleCondition.of(attempt -> attempt.f2))
        .within(Duration.ofSeconds(5));
    CEP.pattern(attempts.keyBy(attempt -> attempt.f0, Types.INT), takeover).inProcessingTime()
        .select(match -> match.get("success").get(0).toString(), Types.STRING).name("takeover")
        .rebalance().sinkTo(new DiscardingSink<>()).name("cases").setParallelism(1);
    env.execute();
  }
}
