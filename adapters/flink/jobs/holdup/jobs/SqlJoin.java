package holdup.jobs;

import java.util.concurrent.ThreadLocalRandom;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.table.functions.ScalarFunction;

/**
 * A Flink SQL join and aggregation, whose plan is the planner's. It has legacy sources, of which one soon finishes, and
 * no watermarks. Its argument is the file of {@link Faults}.
 */
public final class SqlJoin {
  private static final long LOOK_UP_NS = 200_000;

  private SqlJoin() {}

  public static void main(String[] arguments) {
    final TableEnvironment tables = TableEnvironment.create(EnvironmentSettings.inStreamingMode());
    tables.getConfig().set("table.exec.state.ttl", "5 min");
    tables.createTemporaryFunction("buyer", new Buyer(new Faults(arguments[0])));
    tables.createTemporaryFunction("taxed", new Taxed(new Faults(arguments[0])));
    tables.executeSql("CREATE TABLE orders (customer INT, amount INT) WITH ('connector' = 'datagen',"
        + " 'rows-per-second' = '8000', 'fields.customer.min' = '0', 'fields.customer.max' = '4999',"
        + " 'fields.amount.min' = '1', 'fields.amount.max' = '20')");
    tables.executeSql("CREATE TABLE customers (id INT, region INT) WITH ('connector' = 'datagen',"
        + " 'fields.id.kind' = 'sequence', 'fields.id.start' = '0', 'fields.id.end' = '4999',"
        + " 'fields.region.min' = '0', 'fields.region.max' = '999')");
    tables.executeSql("CREATE TABLE revenue (region INT, total INT) WITH ('connector' = 'blackhole')");
    tables.executeSql("INSERT INTO revenue SELECT region, SUM(taxed(amount, region))"
        + " FROM (SELECT /*+ STATE_TTL('o' = '5min', 'c' = '1d') */ amount, region"
        + " FROM (SELECT buyer(customer) AS buyer_id, amount FROM orders) o JOIN customers c ON buyer_id = id)"
        + " GROUP BY region");
  }

  /** Makes one customer hot. */
  public static final class Buyer extends ScalarFunction {
    private static final long serialVersionUID = 1;
    private final Faults faults;

    Buyer(Faults faults) {
      this.faults = faults;
    }

    public Integer eval(Integer customer) {
      return ThreadLocalRandom.current().nextInt(100) < faults.hotPercent() ? Integer.valueOf(0) : customer;
    }
  }

  /** Needs both sides of the join, so it runs in the join's subtasks. */
  public static final class Taxed extends ScalarFunction {
    private static final long serialVersionUID = 1;
    private final Faults faults;
    private int subtask;

    Taxed(Faults faults) {
      this.faults = faults;
    }

    @Override
    public void open(FunctionContext context) {
      subtask = Integer.parseInt(context.getMetricGroup().getAllVariables().get("<subtask_index>"));
    }

    public Integer eval(Integer amount, Integer region) {
      faults.lookUp(subtask, LOOK_UP_NS);
      return amount + region % 3;
    }
  }
}
