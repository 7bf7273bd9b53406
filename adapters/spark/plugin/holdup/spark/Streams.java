package holdup.spark;

import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileStatus;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.PartitioningAwareFileIndex;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionStart;
import org.apache.spark.sql.streaming.SourceProgress;
import org.apache.spark.sql.streaming.StreamingQueryListener;
import org.apache.spark.sql.streaming.StreamingQueryProgress;

/** Follows each streaming query's batches, to keep its {@link Lag}. Only Spark SQL's events may come here. */
final class Streams {
  private static final Pattern RUN = Pattern.compile("^runId = (\\S+)\\nbatch = \\d+$", Pattern.MULTILINE);

  private final Map<String, Lag> lags;  // by the query's run
  private final Map<Long, Lag> batches = new HashMap<>();  // by execution

  Streams(Map<String, Lag> lags) {
    this.lags = lags;
  }

  void follow(SparkListenerEvent event) throws IOException, ReflectiveOperationException {
    if (event instanceof SparkListenerSQLExecutionStart) {
      final SparkListenerSQLExecutionStart start = (SparkListenerSQLExecutionStart) event;
      final Matcher run = RUN.matcher(String.valueOf(start.description()));
      final Lag lag = run.find() ? lags.computeIfAbsent(run.group(1), id -> new Lag()) : null;
      if (lag != null && !batches.containsValue(lag)) {
        batches.put(start.executionId(), lag);
        lag.begun(start.time());
      }
    } else if (event instanceof SparkListenerSQLExecutionEnd) {
      final SparkListenerSQLExecutionEnd end = (SparkListenerSQLExecutionEnd) event;
      final Lag lag = batches.remove(end.executionId());
      if (lag != null) {
        noteFiles(end, lag);
      }
    } else if (event instanceof StreamingQueryListener.QueryStartedEvent) {
      lags.putIfAbsent(((StreamingQueryListener.QueryStartedEvent) event).runId().toString(), new Lag());
    } else if (event instanceof StreamingQueryListener.QueryProgressEvent) {
      noteProgress(((StreamingQueryListener.QueryProgressEvent) event).progress());
    } else if (event instanceof StreamingQueryListener.QueryTerminatedEvent) {
      batches.values().remove(lags.remove(((StreamingQueryListener.QueryTerminatedEvent) event).runId().toString()));
    }
  }

  /** Events were lost, so each query is known again from its next batch. */
  void forget() {
    batches.clear();
    lags.clear();
  }

  // A source of files tells no latest offset. Its limit on a batch shows whether it has left any.
  private static void noteFiles(SparkListenerSQLExecutionEnd end, Lag lag) throws ReflectiveOperationException {
    if (end.qe() == null || !end.executionFailure().isEmpty()) {
      return;
    }
    for (LogicalPlan leaf : Scala.seq(end.qe().logical(), "collectLeaves", LogicalPlan.class)) {
      final Object relation = leaf instanceof LogicalRelation ? ((LogicalRelation) leaf).relation() : null;
      if (leaf.isStreaming() && relation instanceof HadoopFsRelation
          && ((HadoopFsRelation) relation).location() instanceof PartitioningAwareFileIndex) {
        final HadoopFsRelation files = (HadoopFsRelation) relation;
        final long[] writtenMs = Scala.seq(files.location(), "allFiles", FileStatus.class).stream()
            .mapToLong(FileStatus::getModificationTime).sorted().toArray();
        final String most = option(files, "maxFilesPerTrigger");
        final boolean isFull = most != null && most.matches("\\d{1,9}") && writtenMs.length >= Integer.parseInt(most);
        if (writtenMs.length > 0) {
          lag.readFiles(writtenMs[0], isFull || option(files, "maxBytesPerTrigger") != null);
        }
      }
    }
  }

  private static String option(HadoopFsRelation files, String name) {
    for (scala.collection.Iterator<String> keys = files.options().keysIterator(); keys.hasNext();) {
      final String key = keys.next();
      if (key.equalsIgnoreCase(name)) {
        return files.options().apply(key);
      }
    }
    return null;
  }

  private void noteProgress(StreamingQueryProgress progress) throws IOException {
    final Lag lag = lags.get(progress.runId().toString());
    if (lag == null) {
      return;
    }
    final Offsets read = new Offsets();
    final Offsets latest = new Offsets();
    final SourceProgress[] sources = progress.sources();
    for (int i = 0; i < sources.length; i++) {
      if (sources[i].latestOffset() != null && sources[i].endOffset() != null) {
        read.add(i, sources[i].endOffset());
        latest.add(i, sources[i].latestOffset());
      }
    }
    final long triggeredMs = Instant.parse(progress.timestamp()).toEpochMilli();
    lag.committed(triggeredMs, triggeredMs + progress.batchDuration(), read, latest);
  }
}
