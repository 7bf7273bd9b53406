package holdup.spark;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.ExecutorLostFailure;
import org.apache.spark.Resubmitted$;
import org.apache.spark.SparkContext;
import org.apache.spark.Success$;
import org.apache.spark.scheduler.JobSucceeded$;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.SparkListenerJobEnd;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.SparkListenerTaskStart;
import org.apache.spark.scheduler.StageInfo;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionStart;

/** Follows the scheduler's events: it has stages named, finds the actions, and feeds the driver's timeline. */
final class Listener extends SparkListener {
  private final Guard guard;
  private final DriverTimeline timeline;
  private final Executors executors;
  private final FailedStreams failedStreams;
  private final int cpusPerTask;
  private final StageNames names = new StageNames();
  private final Map<Long, Query> queries = new HashMap<>();
  private final Map<Integer, Action> jobsOutsideSql = new HashMap<>();
  private final Map<Integer, Action> actionOfStage = new HashMap<>();
  private Streams streams;  // null until Spark SQL is known to be there

  Listener(Guard guard, DriverTimeline timeline, Executors executors, FailedStreams failedStreams, int cpusPerTask) {
    this.guard = guard;
    this.timeline = timeline;
    this.executors = executors;
    this.failedStreams = failedStreams;
    this.cpusPerTask = cpusPerTask;
  }

  /** Spark has dropped so many more events. No other is read meanwhile, so none is undone by older news. */
  synchronized void startAfresh(long missed, SparkContext spark) throws ReflectiveOperationException {
    final Set<String> gone = executors.admitted();
    final Underway underway = new Underway(spark);
    gone.removeAll(underway.executors);
    gone.forEach(id -> removeExecutor(id, "unknown"));
    queries.clear();
    noteQueries();
    jobsOutsideSql.clear();
    actionOfStage.clear();
    if (streams != null) {
      streams.forget();
    }
    timeline.startAfresh(missed, underway);
  }

  @Override
  public synchronized void onExecutorAdded(SparkListenerExecutorAdded added) {
    guard.run(() -> timeline.executorAdded(added.executorId(), added.executorInfo().totalCores() / cpusPerTask));
  }

  @Override
  public synchronized void onExecutorRemoved(SparkListenerExecutorRemoved removed) {
    guard.run(() -> removeExecutor(removed.executorId(), String.valueOf(removed.reason())));
  }

  @Override
  public synchronized void onJobStart(SparkListenerJobStart job) {
    guard.run(() -> {
      final Query query = queryOf(job.properties());
      final Action action = query == null ? new Action(job.time()) : query.action;
      final HashMap<Integer, String> stages = new HashMap<>();
      for (StageInfo stage : Scala.seq(job, "stageInfos", StageInfo.class)) {
        stages.put(stage.stageId(), names.describe(stage, query).encode());
        actionOfStage.put(stage.stageId(), action);
      }
      executors.announce(job.jobId(), stages);
      if (query == null) {
        jobsOutsideSql.put(job.jobId(), action);
      }
      timeline.job(job.jobId(), job.time(), true);
    });
  }

  @Override
  public synchronized void onJobEnd(SparkListenerJobEnd job) {
    guard.run(() -> {
      finish(jobsOutsideSql.remove(job.jobId()), job.time(), job.jobResult() instanceof JobSucceeded$);
      executors.forget(job.jobId());
      timeline.job(job.jobId(), job.time(), false);
    });
  }

  @Override
  public synchronized void onStageSubmitted(SparkListenerStageSubmitted stage) {
    guard.run(() -> timeline.stageSubmitted(stage.stageInfo().stageId(), stage.stageInfo().numTasks()));
  }

  @Override
  public synchronized void onStageCompleted(SparkListenerStageCompleted stage) {
    guard.run(() -> timeline.stageCompleted(stage.stageInfo().stageId()));
  }

  @Override
  public synchronized void onTaskStart(SparkListenerTaskStart task) {
    guard.run(() -> timeline.launched(task.stageId(), task.taskInfo()));
  }

  @Override
  public synchronized void onTaskEnd(SparkListenerTaskEnd task) {
    guard.run(() -> {
      final Action action = actionOfStage.get(task.stageId());
      if (task.reason() instanceof Success$ || task.reason() instanceof ExceptionFailure) {
        timeline.taskEnded(task.reason() instanceof Success$);
      }
      if (action != null && task.reason() instanceof Success$) {
        action.ranTasks = true;
        action.movedMs = task.taskInfo().finishTime();
        action.records += task.taskMetrics() == null ? 0 : task.taskMetrics().inputMetrics().recordsRead();
      }
      // A task is resubmitted long after it has ended, when its output is lost.
      if (!(task.reason() instanceof Resubmitted$)) {
        timeline.ended(task.taskInfo(), !(task.reason() instanceof ExecutorLostFailure));
      }
    });
  }

  @Override
  public synchronized void onOtherEvent(SparkListenerEvent event) {
    // An application may be run without Spark SQL's classes.
    if (event.getClass().getName().startsWith("org.apache.spark.sql.")) {
      guard.run(() -> onSqlEvent(event));
      guard.run(() -> failedStreams.on(event));
    }
  }

  private void onSqlEvent(SparkListenerEvent event) throws IOException, ReflectiveOperationException {
    streams = streams == null ? new Streams(timeline.arrears.lags) : streams;
    streams.follow(event);
    if (event instanceof SparkListenerSQLExecutionStart) {
      final SparkListenerSQLExecutionStart start = (SparkListenerSQLExecutionStart) event;
      final Query outer = start.rootExecutionId().isEmpty() ? null : queries.get(start.rootExecutionId().get());
      queries.put(start.executionId(), new Query(start, outer));
      timeline.queries(start.time(), queries.size());
    } else if (event instanceof SparkListenerSQLExecutionEnd) {
      final SparkListenerSQLExecutionEnd end = (SparkListenerSQLExecutionEnd) event;
      final Query query = queries.remove(end.executionId());
      if (query != null && query.outermost) {
        finish(query.action, end.time(), end.executionFailure().isEmpty());
      }
      noteQueries();
      timeline.queries(end.time(), queries.size());
    }
  }

  private void removeExecutor(String id, String reason) {
    executors.remove(id, reason);
    timeline.executorRemoved(id);
  }

  private Query queryOf(Properties properties) {
    final String id = properties == null ? null : properties.getProperty("spark.sql.execution.id");
    return id == null ? null : queries.get(Long.valueOf(id));
  }

  private void finish(Action action, long endMs, boolean succeeded) {
    actionOfStage.values().removeIf(other -> other == action);
    if (action != null && action.ranTasks && succeeded) {
      timeline.output(action, endMs);
      timeline.arrears.succeeded(action);
    } else if (action != null && !succeeded) {
      timeline.arrears.failed(action, endMs);
      failedStreams.speakIfDown();
    }
    noteQueries();
  }

  private void noteQueries() {
    timeline.arrears.underWay(queries.values().stream().map(query -> query.action));
  }
}
