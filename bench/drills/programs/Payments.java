package holdup.jobs;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.flink.streaming.api.datastream.AsyncDataStream;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.async.ResultFuture;
import org.apache.flink.streaming.api.functions.async.RichAsyncFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.util.Collector;

/** Card payments: JSON, keyed state and a model, an asynchronous look-up, a window and a PostgreSQL sink. */
public final class Payments {
  private static final ObjectMapper JSON = new ObjectMapper();

  private Payments() {}

  public static final class Payment {
    public long cents;
    public int card;
    public int merchant;
    public int count = 1;
    public double score;
    public String category = "";
  }

  static String make(Random random, long timeMs) {
    final int card = random.nextInt(100) < Drill.setting("hot_percent") ? 4242 : random.nextInt(50_000);
    final int count = random.nextInt(100) < Drill.setting("fat_percent") ? 400 : 1 + random.nextInt(5);
    final StringBuilder items = new StringBuilder();
    for (int i = 0; i < count; i++) {
      items.append(i > 0 ? "," : "").append("{\"sku\":\"S").append(random.nextInt(99_999));
      items.append("\",\"cents\":").append(random.nextInt(9000)).append('}');
    }
    return "{\"card\":" + card + ",\"merchant\":" + random.nextInt(2000) + ",\"items\":[" + items + "]}";
  }

  static Payment parse(String text) throws IOException {
    final JsonNode json = JSON.readTree(text);
    final Payment payment = new Payment();
    payment.card = json.get("card").asInt();
    payment.merchant = json.get("merchant").asInt();
    for (JsonNode item : json.get("items")) {
      payment.cents += item.get("sku").asText().matches("S\\d+") ? item.get("cents").asLong() : 0;
    }
    return payment;
  }

  static Payment add(Payment total, Payment payment) {
    total.cents += payment.cents;
    total.count += payment.count;
    return total;
  }

  static final class Score extends KeyedProcessFunction<Integer, Payment, Payment> {
    private static final int INPUTS = 32;
    private static final int UNITS = 3000;
    private transient ValueState<double[]> history;
    private transient double[] weights;

    @Override
    public void open(OpenContext context) {
      history = getRuntimeContext().getState(new ValueStateDescriptor<>("history", double[].class));
      weights = new Random(1).doubles(INPUTS * UNITS, -0.05, 0.05).toArray();
    }

    @Override
    public void processElement(Payment payment, Context context, Collector<Payment> out) throws IOException {
      final double[] known = history.value();
      final double[] amounts = known == null ? new double[INPUTS] : known;
      System.arraycopy(amounts, 0, amounts, 1, INPUTS - 1);
      amounts[0] = Math.log1p(payment.cents);
      history.update(amounts);
      for (int unit = 0; unit < UNITS; unit++) {
        double sum = 0;
        for (int i = 0; i < INPUTS; i++) {
          sum += amounts[i] * weights[unit * INPUTS + i];
        }
        payment.score += sum / (1 + Math.abs(sum));
      }
      out.collect(payment);
    }
  }

  /** Three look-ups in four are answered at once, as from a cache. */
  static final class MerchantLookup extends RichAsyncFunction<Payment, Payment> {
    private static final int CONNECTIONS = 4;
    private transient ExecutorService pool;
    private transient BlockingQueue<PreparedStatement> queries;

    @Override
    public void open(OpenContext context) throws SQLException {
      pool = Executors.newFixedThreadPool(CONNECTIONS);
      queries = new ArrayBlockingQueue<>(CONNECTIONS);
      for (int i = 0; i < CONNECTIONS; i++) {
        queries.add(Drill.postgres().prepareStatement("select category from merchants where id = ?"));
      }
    }

    @Override
    public void asyncInvoke(Payment payment, ResultFuture<Payment> result) {
      if (payment.cents % 4 == 0) {
        pool.execute(() -> lookUp(payment, result));
      } else {
        result.complete(List.of(payment));
      }
    }

    private void lookUp(Payment payment, ResultFuture<Payment> result) {
      final PreparedStatement query = queries.remove();
      try {
        query.setInt(1, payment.merchant);
        try (ResultSet rows = query.executeQuery()) {
          payment.category = rows.next() ? rows.getString(1) : "?";
        }
        result.complete(List.of(payment));
      } catch (SQLException failure) {
        result.completeExceptionally(failure);
      } finally {
        queries.add(query);
      }
    }

    @Override
    public void close() {
      pool.shutdownNow();
    }
  }

  static final class Totals implements SinkWriter<Payment> {
    private final Connection database;
    private final PreparedStatement upsert;
    private int pending;

    Totals() throws IOException {
      try {
        database = Drill.postgres();
        upsert = database.prepareStatement("insert into totals values (?, ?, ?)"
            + " on conflict (merchant) do update set n = excluded.n, cents = excluded.cents");
      } catch (SQLException failure) {
        throw new IOException(failure);
      }
    }

    @Override
    public void write(Payment total, Context context) throws IOException {
      try {
        upsert.setInt(1, total.merchant);
        upsert.setInt(2, total.count);
        upsert.setLong(3, total.cents);
        upsert.addBatch();
      } catch (SQLException failure) {
        throw new IOException(failure);
      }
      if (++pending >= 200) {
        flush(false);
      }
    }

    @Override
    public void flush(boolean atEnd) throws IOException {
      try {
        upsert.executeBatch();
        pending = 0;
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
    final DataStream<Payment> scored = Partitions.read(env, "payments", Types.STRING, 1, Payments::make)
        .map(Payments::parse).name("parse")
        .keyBy(payment -> payment.card).process(new Score()).name("score");
    final Sink<Payment> totals = context -> new Totals();
    AsyncDataStream.unorderedWait(scored, new MerchantLookup(), 60, TimeUnit.SECONDS, 100).name("merchant lookup")
        .map(Drill::done).returns(Payment.class).name("count")
        .keyBy(payment -> payment.merchant).window(TumblingEventTimeWindows.of(Duration.ofSeconds(5)))
        .reduce(Payments::add).name("per merchant")
        .sinkTo(totals).name("totals");
    env.execute();
  }
}
