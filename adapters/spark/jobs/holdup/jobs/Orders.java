package holdup.jobs;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.sum;
import static org.apache.spark.sql.functions.udf;

import holdup.spark.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;

/**
 * Reads orders, shuffles them by customer and scores them, as a query that is repeated or as a stream. Scoring either
 * computes, or sleeps as if it called a service. Usage: Orders FAULTS_FILE batch|stream compute|sleep
 *
 * <p>The file has a word on each line: hot-key, slow-input, slow-driver, slow-ID or garbage-ID for an executor,
 * retries, rest or stop. With count-keys it tells the plugin its keys, and so needs the plugin's jar.
 */
public final class Orders {
  private static final int PARTITIONS = 12;
  private static final int ORDERS = 24_000;  // in a query, or in two seconds
  private static final int CUSTOMERS = 5_003;
  private static final int ORDERS_PER_CALL = 200;

  private static volatile List<String> faults = List.of();
  private static volatile long faultsReadMs;
  private static final ThreadLocal<int[]> SCORED = ThreadLocal.withInitial(() -> new int[1]);

  private Orders() {}

  public static void main(String[] arguments) throws IOException, InterruptedException, TimeoutException {
    final String file = arguments[0];
    final boolean computes = arguments[2].equals("compute");
    final SparkSession spark = SparkSession.builder().getOrCreate();
    if (arguments[1].equals("stream")) {
      final Dataset<Row> orders = spark.readStream().format("rate").option("rowsPerSecond", ORDERS / 2)
          .option("numPartitions", PARTITIONS / 2).load().select(col("value").as("id"));
      final StreamingQuery query =
          scores(orders, file, computes).writeStream().format("noop").trigger(Trigger.ProcessingTime(1_000)).start();
      while (!has(file, "stop") && query.isActive()) {
        Thread.sleep(100);
      }
      query.stop();
    }
    while (arguments[1].equals("batch")) {
      final Dataset<Row> orders = spark.range(0, ORDERS, 1, PARTITIONS / 2).toDF();
      System.out.println("total " + scores(orders, file, computes).agg(sum("score")).first().getLong(0));
      if (has(file, "stop")) {
        break;
      }
      if (has(file, "slow-driver")) {
        System.out.println("audit " + hash(1, 700_000_000));
      }
      while (has(file, "rest")) {
        Thread.sleep(100);
      }
    }
    spark.stop();
  }

  private static Dataset<Row> scores(Dataset<Row> orders, String file, boolean computes) {
    return orders.select(call(id -> read(id, file), "id").as("customer")).repartition(PARTITIONS, col("customer"))
        .select(call(customer -> score(customer, file, computes), "customer").as("score"));
  }

  private static Column call(UDF1<Long, Long> function, String column) {
    return udf(function, DataTypes.LongType).asNondeterministic().apply(col(column));
  }

  private static long read(long id, String file) throws IOException, InterruptedException {
    if (id % ORDERS_PER_CALL == 0 && has(file, "slow-input")) {
      Thread.sleep(30);
    }
    return id % 10 < 6 && has(file, "hot-key") ? 0 : id % CUSTOMERS;
  }

  private static long score(long customer, String file, boolean computes) throws IOException, InterruptedException {
    if (faults.contains("count-keys")) {
      Keys.count(customer, 1);
    }
    if (++SCORED.get()[0] % ORDERS_PER_CALL == 0) {
      final String executor = SparkEnv.get().executorId();
      if (has(file, "retries") && TaskContext.get().partitionId() == 0 && TaskContext.get().attemptNumber() == 0) {
        throw new IOException("customer " + customer + " is locked");
      }
      if (has(file, "garbage-" + executor)) {
        System.gc();
      }
      final int sleepMs = has(file, "slow-" + executor) ? 60 : computes ? 0 : 10;
      if (sleepMs > 0) {
        Thread.sleep(sleepMs);
      }
    }
    return hash(customer, computes ? 30_000 : 1);
  }

  private static long hash(long seed, int rounds) {
    long state = seed;
    for (long round = 0; round < rounds; round++) {
      state = state * 6364136223846793005L + 1442695040888963407L;
      state ^= state >>> 29;
    }
    return state & 0xffff;
  }

  private static boolean has(String file, String fault) throws IOException {
    if (System.currentTimeMillis() - faultsReadMs > 50) {
      faults = Files.readAllLines(Path.of(file));
      faultsReadMs = System.currentTimeMillis();
    }
    return faults.contains(fault);
  }
}
