package holdup.spark;

import java.util.regex.Pattern;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionStart;

/** One execution of an SQL query, of an action on a data frame, or of a streaming query's batch. */
final class Query {
  private static final Pattern CALL_SITE = Pattern.compile("[\\w$]+ at [^:@]*(\\.(scala|java|kt|py|R)|<\\w+>):\\d+");

  /** Null if the user has described the job instead. */
  final String callSite;
  /** A hash of the plan, without the ids, values and files that differ from one execution to the next. */
  final int plan;
  /** A query that runs inside another shares its action. */
  final Action action;
  final boolean outermost;

  /** `outer` may be null. */
  Query(SparkListenerSQLExecutionStart start, Query outer) throws ReflectiveOperationException {
    final String description = String.valueOf(start.description());
    callSite = CALL_SITE.matcher(description).matches() ? description : null;
    outermost = outer == null;
    action = outermost ? new Action(start.time()) : outer.action;
    plan = Plans.hash(start.sparkPlanInfo());
  }
}
