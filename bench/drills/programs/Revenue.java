package holdup.jobs;

import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.catalog.GenericInMemoryCatalog;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.LookupTableSource;
import org.apache.flink.table.connector.source.lookup.LookupFunctionProvider;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.factories.Factory;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.table.functions.LookupFunction;

/** A shop's orders in SQL: a look-up join with PostgreSQL's customers, and running totals in mini-batches. */
public final class Revenue {
  private static final int CUSTOMERS = 20_000;

  private Revenue() {}

  static String make(Random random, long timeMs) {
    final StringBuilder lines = new StringBuilder();
    for (int line = 2 + random.nextInt(6); line > 0; line--) {
      lines.append("{\"product\":").append((int) Math.pow(5000, random.nextDouble()));
      lines.append(",\"cents\":").append(random.nextInt(20_000)).append(line > 1 ? "}," : "}");
    }
    final int customer = (int) (CUSTOMERS * Math.pow(random.nextDouble(), 2));
    return "{\"customer\":" + customer + ",\"channel\":\"web-" + random.nextInt(40) + "\",\"lines\":[" + lines + "]}";
  }

  /** One blocking query for each order, as Flink's JDBC connector makes without a cache. */
  public static final class Customer extends LookupFunction {
    private transient PreparedStatement query;

    @Override
    public void open(FunctionContext context) throws SQLException {
      query = Drill.postgres().prepareStatement("select region from accounts where id = ?");
    }

    @Override
    public Collection<RowData> lookup(RowData key) throws IOException {
      try {
        query.setInt(1, key.getInt(0));
        try (ResultSet rows = Drill.done(query.executeQuery())) {
          rows.next();
          return List.of(GenericRowData.of(key.getInt(0), StringData.fromString(rows.getString(1))));
        }
      } catch (SQLException failure) {
        throw new IOException(failure);
      }
    }

    @Override
    public void close() throws SQLException {
      query.getConnection().close();
    }
  }

  static final class Customers implements DynamicTableSourceFactory, LookupTableSource {
    @Override
    public DynamicTableSource createDynamicTableSource(DynamicTableSourceFactory.Context context) {
      return this;
    }

    @Override
    public LookupRuntimeProvider getLookupRuntimeProvider(LookupContext context) {
      return LookupFunctionProvider.of(new Customer());
    }

    @Override
    public DynamicTableSource copy() {
      return this;
    }

    @Override
    public String factoryIdentifier() {
      return "customers";
    }

    @Override
    public String asSummaryString() {
      return factoryIdentifier();
    }

    @Override
    public Set<ConfigOption<?>> requiredOptions() {
      return Set.of();
    }

    @Override
    public Set<ConfigOption<?>> optionalOptions() {
      return Set.of();
    }
  }

  public static void main(String[] arguments) {
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    final StreamTableEnvironment tables = StreamTableEnvironment.create(env);
    tables.registerCatalog("shop", new GenericInMemoryCatalog("shop", "main") {
      @Override
      public Optional<Factory> getFactory() {
        return Optional.of(new Customers());
      }
    });
    tables.createTemporaryView("orders", Partitions.read(env, "orders", Types.STRING, 1, Revenue::make),
        Schema.newBuilder().columnByExpression("arrived", "PROCTIME()").build());
    tables.executeSql("CREATE TABLE shop.main.customers (id INT, region STRING) WITH ('connector' = 'customers')");
    tables.executeSql("CREATE TABLE revenue (region STRING, channel STRING, cents BIGINT, buyers BIGINT)"
        + " WITH ('connector' = 'blackhole')");
    tables.executeSql("""
        INSERT INTO revenue
        SELECT c.region, o.channel, SUM(o.cents), COUNT(DISTINCT o.customer)
        FROM (
          SELECT JSON_VALUE(f0, '$.customer' RETURNING INT) AS customer, JSON_VALUE(f0, '$.channel') AS channel,
            CAST(JSON_VALUE(f0, '$.lines[0].cents' RETURNING INT) AS BIGINT) AS cents, arrived
          FROM orders) AS o
        JOIN shop.main.customers FOR SYSTEM_TIME AS OF o.arrived AS c ON o.customer = c.id
        GROUP BY c.region, o.channel
        """);
  }
}
