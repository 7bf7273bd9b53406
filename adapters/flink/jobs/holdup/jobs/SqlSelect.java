package holdup.jobs;

import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;

/** A query with a secret, which Flink puts in the names of the job and of an operator. */
public final class SqlSelect {
  private SqlSelect() {}

  public static void main(String[] arguments) {
    final TableEnvironment tables = TableEnvironment.create(EnvironmentSettings.inStreamingMode());
    tables.getConfig().set("table.exec.simplify-operator-name-enabled", "false");
    tables.executeSql("CREATE TABLE logins (word STRING) WITH ('connector' = 'datagen', 'rows-per-second' = '100')");
    tables.executeSql("SELECT word FROM logins WHERE word = 'swordfish'");
  }
}
