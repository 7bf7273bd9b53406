package holdup.jobs;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Random;
import java.util.UUID;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichFilterFunction;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** Video players' heartbeats: duplicates are dropped, timers close the sessions, and PostgreSQL stores them. */
public final class Sessions {
  private static final long GAP_MS = 3000;

  private Sessions() {}

  public static final class Beat {
    public String id;
    public int viewer;
    public int stalledMs;
  }

  public static final class Session {
    public int viewer;
    public int beats;
    public long stalledMs;
    public long endMs;
  }

  static Beat make(Random random, long timeMs) {
    final Beat beat = new Beat();
    beat.id = new UUID(timeMs, random.nextInt(2000)).toString();
    beat.viewer = random.nextInt(40_000);
    beat.stalledMs = random.nextInt(20) == 0 ? random.nextInt(900) : 0;
    return beat;
  }

  static final class FirstSeen extends RichFilterFunction<Beat> {
    private transient ValueState<Boolean> seen;

    @Override
    public void open(OpenContext context) {
      final ValueStateDescriptor<Boolean> descriptor = new ValueStateDescriptor<>("seen", Types.BOOLEAN);
      descriptor.enableTimeToLive(StateTtlConfig.newBuilder(Duration.ofMinutes(1)).build());
      seen = getRuntimeContext().getState(descriptor);
    }

    @Override
    public boolean filter(Beat beat) throws IOException {
      final boolean first = seen.value() == null;
      if (first) {
        seen.update(true);
      }
      return Drill.done(first);
    }
  }

  static final class Sessionize extends KeyedProcessFunction<Integer, Beat, Session> {
    private transient ValueState<Session> current;

    @Override
    public void open(OpenContext context) {
      current = getRuntimeContext().getState(new ValueStateDescriptor<>("session", Session.class));
    }

    @Override
    public void processElement(Beat beat, Context context, Collector<Session> out) throws IOException {
      final Session known = current.value();
      final Session session = known == null ? new Session() : known;
      if (known != null) {
        context.timerService().deleteEventTimeTimer(session.endMs);
      }
      session.viewer = beat.viewer;
      session.beats++;
      session.stalledMs += beat.stalledMs;
      session.endMs = Math.max(session.endMs, context.timestamp() + GAP_MS);
      context.timerService().registerEventTimeTimer(session.endMs);
      current.update(session);
    }

    @Override
    public void onTimer(long timeMs, OnTimerContext context, Collector<Session> out) throws IOException {
      out.collect(current.value());
      current.clear();
    }
  }

  /** Writes in batches, and before each checkpoint, as Flink's JDBC connector does. */
  static final class Store implements SinkWriter<Session> {
    private static final int BATCH = 500;
    private final Connection database;
    private final PreparedStatement insert;
    private long written;

    Store() throws IOException {
      try {
        database = Drill.postgres();
        insert = database.prepareStatement("insert into sessions values (?, ?, ?, ?)");
      } catch (SQLException failure) {
        throw new IOException(failure);
      }
    }

    @Override
    public void write(Session session, Context context) throws IOException {
      try {
        insert.setInt(1, session.viewer);
        insert.setInt(2, session.beats);
        insert.setLong(3, session.stalledMs);
        insert.setLong(4, session.endMs);
        insert.addBatch();
      } catch (SQLException failure) {
        throw new IOException(failure);
      }
      if (++written % BATCH == 0) {
        flush(false);
      }
    }

    @Override
    public void flush(boolean atEnd) throws IOException {
      try {
        insert.executeBatch();
      } catch (SQLException failure) {
        throw new IOException(failure);
      }
    }

    @Override
    public void close() throws SQLException {
      database.close();
    }
  }

  public static void main(String[] arguments) throws Exception {
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    final Sink<Session> store = context -> new Store();
    Partitions.read(env, "heartbeats", Types.POJO(Beat.class), 1, Sessions::make)
        .keyBy(beat -> beat.id, Types.STRING).filter(new FirstSeen()).name("deduplicate")
        .keyBy(beat -> beat.viewer, Types.INT).process(new Sessionize()).name("sessionize")
        .sinkTo(store).name("store sessions");
    env.execute();
  }
}
