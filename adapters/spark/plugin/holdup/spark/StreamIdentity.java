package holdup.spark;

import java.util.regex.Pattern;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.StreamingQueryListener.QueryStartedEvent;
import scala.Option;

/**
 * What a streaming query keeps when it is started again: its name, or else the id that its checkpoint holds. If Spark
 * chose the checkpoint, each start has a new one, and only the sink and the plan stay the same.
 */
final class StreamIdentity {
  private static final Pattern CHOSEN = Pattern.compile(".*/(temporary-)?\\p{XDigit}{8}(-\\p{XDigit}+){4}/?");
  // Objects' hashes, and whatever has a digit: ids, offsets and times.
  private static final Pattern PASSING = Pattern.compile("@\\p{XDigit}+|[a-f-]*\\d[\\p{XDigit}x-]*");

  private StreamIdentity() {}

  static String of(QueryStartedEvent start) {
    if (start.name() != null) {
      return "name " + start.name();
    }
    try {
      final Option<SparkSession> session = SparkSession.getDefaultSession();
      final Object query = session.isEmpty() ? null : session.get().streams().get(start.id());
      final Object execution = query == null ? null : get(query, "streamingQuery");
      if (execution != null && CHOSEN.matcher(get(execution, "resolvedCheckpointRoot").toString()).matches()) {
        final String plan = get(execution, "sink").getClass().getName() + get(execution, "analyzedPlan");
        return "plan " + PASSING.matcher(plan).replaceAll("");
      }
    } catch (ReflectiveOperationException | LinkageError unknownSpark) {
      return "id " + start.id();
    }
    return "id " + start.id();
  }

  // The classes are in other packages from Spark 4.1 on.
  private static Object get(Object owner, String getter) throws ReflectiveOperationException {
    return owner.getClass().getMethod(getter).invoke(owner);
  }
}
