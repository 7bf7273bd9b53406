package holdup.jobs;

import java.util.Random;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;

/** Flink SQL: JSON functions, an average over each card's last rows, a window with a distinct count, and a top-N. */
public final class Leaders {
  private Leaders() {}

  static String make(Random random, long timeMs) {
    final int card = random.nextInt(100) < Drill.setting("hot_percent") ? 4242 : random.nextInt(20_000);
    return "{\"card\":" + card + ",\"merchant\":" + random.nextInt(2000) + ",\"cents\":" + random.nextInt(9000) + "}";
  }

  public static void main(String[] arguments) {
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    final StreamTableEnvironment sql = StreamTableEnvironment.create(env);
    final Schema withTime = Schema.newBuilder()
        .columnByMetadata("rowtime", "TIMESTAMP_LTZ(3)").watermark("rowtime", "SOURCE_WATERMARK()").build();
    sql.createTemporaryView("payments", Partitions.read(env, "payments", Types.STRING, 1, Leaders::make), withTime);
    sql.executeSql("""
        CREATE TABLE leaders (window_end TIMESTAMP(3), merchant INT, cards BIGINT, cents BIGINT, place BIGINT)
        WITH ('connector' = 'blackhole')""");
    sql.executeSql("""
        CREATE TEMPORARY VIEW parsed AS SELECT rowtime,
          JSON_VALUE(f0, '$.card' RETURNING INT) AS card,
          JSON_VALUE(f0, '$.merchant' RETURNING INT) AS merchant,
          JSON_VALUE(f0, '$.cents' RETURNING INT) AS cents
        FROM payments""");
    sql.executeSql("""
        CREATE TEMPORARY VIEW averaged AS SELECT rowtime, card, merchant, cents,
          AVG(cents) OVER (PARTITION BY card ORDER BY rowtime ROWS BETWEEN 5 PRECEDING AND CURRENT ROW) AS usual
        FROM parsed""");
    sql.executeSql("""
        INSERT INTO leaders SELECT window_end, merchant, cards, cents, place FROM (
          SELECT *,
            ROW_NUMBER() OVER (PARTITION BY window_start, window_end, MOD(merchant, 50) ORDER BY cents DESC) AS place
          FROM (
            SELECT window_start, window_end, merchant,
              COUNT(DISTINCT card) AS cards, SUM(CAST(cents - usual AS BIGINT)) AS cents
            FROM TABLE(TUMBLE(TABLE averaged, DESCRIPTOR(rowtime), INTERVAL '10' SECONDS))
            GROUP BY window_start, window_end, merchant))
        WHERE place <= 3""");
  }
}
