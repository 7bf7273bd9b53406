package holdup.spark;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.StreamingQueryStatus;

/** Reads what each streaming query does before a batch, of which no event tells. It needs Spark SQL's classes. */
final class Triggers {
  private Triggers() {}

  /** `lags` are by the query's run. */
  static void look(Map<String, Lag> lags, long nowMs) {
    for (Object each : activeQueries()) {
      final StreamingQuery query = (StreamingQuery) each;
      final Lag lag = lags.get(query.runId().toString());
      if (lag != null) {
        final StreamingQueryStatus status = query.status();
        lag.preparation.seen(status, systemOf(status.message()), nowMs);
      }
    }
  }

  private static String systemOf(String message) {
    if (message.startsWith("Getting offsets")) {
      return "a stream's source";
    }
    return message.startsWith("Writing offsets") ? "a stream's checkpoint storage" : null;
  }

  // Those of all sessions.
  private static Collection<?> activeQueries() {
    final scala.Option<SparkSession> session = SparkSession.getDefaultSession();
    return session.isEmpty() ? List.of() : session.get().sharedState().activeStreamingQueries().values();
  }
}
