package holdup.jobs;

import java.util.Random;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.functions.ScalarFunction;
import org.apache.flink.types.Row;

/** Each order is priced as of its own time, by a temporal join with the latest version of its product's price. */
public final class Invoices {
  private static final int PRODUCTS = 2000;

  private Invoices() {}

  static Row order(Random random, long timeMs) {
    final int product = random.nextInt(100) < Drill.setting("hot_percent") ? 11 : random.nextInt(PRODUCTS);
    return Row.of(random.nextLong(), product, 1 + random.nextInt(5), "customer-" + random.nextInt(200_000));
  }

  static Row price(Random random, long timeMs) {
    return Drill.done(Row.of(random.nextInt(PRODUCTS), 100L + random.nextInt(9000)));
  }

  /** Counts a row of the result. */
  public static final class Done extends ScalarFunction {
    public Long eval(Long id) {
      return Drill.done(id);
    }

    @Override
    public boolean isDeterministic() {
      return false;
    }
  }

  public static void main(String[] arguments) {
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    final StreamTableEnvironment tables = StreamTableEnvironment.create(env);
    final Schema timed = Schema.newBuilder().columnByMetadata("rowtime", "TIMESTAMP_LTZ(3)")
        .watermark("rowtime", "SOURCE_WATERMARK()").build();
    final String[] orderFields = {"id", "product", "quantity", "customer"};
    final DataStream<Row> orders = Partitions.read(env, "orders",
        Types.ROW_NAMED(orderFields, Types.LONG, Types.INT, Types.INT, Types.STRING), 0.98, Invoices::order);
    final DataStream<Row> prices = Partitions.read(env, "prices",
        Types.ROW_NAMED(new String[] {"product", "cents"}, Types.INT, Types.LONG), 0.02, Invoices::price);
    tables.createTemporaryView("orders", orders, timed);
    tables.createTemporaryView("price_changes", prices, timed);
    tables.createTemporaryFunction("done", Done.class);
    tables.executeSql("""
        CREATE TEMPORARY VIEW prices AS SELECT product, cents, rowtime FROM (
          SELECT *, ROW_NUMBER() OVER (PARTITION BY product ORDER BY rowtime DESC) AS age FROM price_changes)
        WHERE age = 1""");
    tables.executeSql("CREATE TABLE invoices (id BIGINT, payer STRING, cents BIGINT) WITH ('connector' = 'blackhole')");
    tables.executeSql("""
        INSERT INTO invoices SELECT done(o.id), SHA256(o.customer), o.quantity * p.cents
        FROM orders AS o LEFT JOIN prices FOR SYSTEM_TIME AS OF o.rowtime AS p ON o.product = p.product""");
  }
}
