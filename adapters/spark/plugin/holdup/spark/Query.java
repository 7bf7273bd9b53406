package holdup.spark;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.regex.Pattern;
import org.apache.spark.sql.execution.SparkPlanInfo;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionStart;

/** One execution of an SQL query, of an action on a data frame, or of a streaming query's batch. */
final class Query {
  private static final Pattern CALL_SITE = Pattern.compile("[\\w$]+ at [^:@]*(\\.(scala|java|kt|py|R)|<\\w+>):\\d+");
  private static final int MOST_NODES = 1_000;

  /** Null if the user has described the job instead. */
  final String callSite;
  /** A hash of the plan, without the ids, dates, counts and files that differ from one execution to the next. */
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
    int hash = 0;
    final Queue<SparkPlanInfo> nodes = new ArrayDeque<>(List.of(start.sparkPlanInfo()));
    for (int count = 0; count < MOST_NODES && !nodes.isEmpty(); count++) {
      final SparkPlanInfo node = nodes.remove();
      final List<SparkPlanInfo> children = Scala.seq(node, "children", SparkPlanInfo.class);
      hash = addWords(hash, children.isEmpty() ? node.nodeName() : node.simpleString());
      nodes.addAll(children);
    }
    plan = hash;
  }

  // Words with a digit are left out.
  private static int addWords(int start, String text) {
    int hash = start;
    int word = 0;
    boolean hasDigit = false;
    for (char c : (text + ' ').toCharArray()) {
      if (Character.isLetterOrDigit(c) || c == '@') {
        word = 31 * word + c;
        hasDigit |= !Character.isLetter(c);
      } else {
        hash = word == 0 || hasDigit ? hash : 1_000_003 * hash + word;
        word = 0;
        hasDigit = false;
      }
    }
    return hash;
  }
}
