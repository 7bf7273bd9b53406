package holdup.jobs;

import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;

/**
 * A Flink SQL interval join in event time, then windows that all fire at once, then each window's top three.
 * Its argument is the file of {@link Faults}.
 */
public final class SqlWindows {
  private SqlWindows() {}

  public static void main(String[] arguments) {
    final TableEnvironment tables = TableEnvironment.create(EnvironmentSettings.inStreamingMode());
    tables.createTemporaryFunction("taxed", new SqlJoin.Taxed(new Faults(arguments[0])));
    for (String table : new String[] {"bids", "asks"}) {
      tables.executeSql("CREATE TABLE " + table + " (item INT, price INT, ts AS LOCALTIMESTAMP,"
          + " WATERMARK FOR ts AS ts - INTERVAL '1' SECOND) WITH ('connector' = 'datagen', 'rows-per-second' = '4000',"
          + " 'fields.item.min' = '0', 'fields.item.max' = '9999',"
          + " 'fields.price.min' = '1', 'fields.price.max' = '100')");
    }
    tables.executeSql("CREATE VIEW trades AS SELECT b.item, taxed(b.price, a.price) AS price, b.ts FROM bids b, asks a"
        + " WHERE b.item = a.item AND b.ts BETWEEN a.ts - INTERVAL '2' SECOND AND a.ts + INTERVAL '2' SECOND");
    tables.executeSql("CREATE VIEW volumes AS SELECT window_start, window_end, item, SUM(price) AS volume"
        + " FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '3' SECOND) GROUP BY window_start, window_end, item");
    tables.executeSql("CREATE TABLE leaders (item INT, volume INT) WITH ('connector' = 'blackhole')");
    tables.executeSql("INSERT INTO leaders SELECT item, volume FROM (SELECT *, ROW_NUMBER() OVER"
        + " (PARTITION BY window_start, window_end ORDER BY volume DESC) AS place FROM volumes) WHERE place <= 3");
  }
}
