package holdup.flink;

import holdup.Manager;
import holdup.Options;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.executiongraph.AccessExecutionGraph;
import org.apache.flink.runtime.executiongraph.Execution;
import org.apache.flink.runtime.jobgraph.JobType;
import org.apache.flink.runtime.jobmaster.JobManagerRunner;
import org.apache.flink.runtime.jobmaster.JobManagerRunnerResult;

/**
 * On the JobManager: tells holdup whether a streaming job runs as it should, from its submission on. It should run
 * until it finishes, is cancelled, or its cluster is stopped in order.
 */
public final class Submission {
  // Its TaskManagers may first have to be launched.
  private static final long STARTS_WITHIN_MS = 30_000;
  private static final Map<JobID, Submission> BY_JOB = new ConcurrentHashMap<>();
  private static volatile boolean clusterStops;

  private final String name;
  private final Configuration settings;
  private final String id = UUID.randomUUID().toString();
  private final AtomicInteger runs = new AtomicInteger();
  private final Failovers failovers = new Failovers();
  private final Manager manager;
  private volatile Roster roster;

  private Submission(String name, JobID job, Configuration settings) {
    this.name = name;
    this.settings = settings;
    manager = new Manager(Names.ofJob(name, job), this::options, this::trouble, this::exiting);
  }

  /** `plan` is a JobGraph, or from Flink 2.0 on any ExecutionPlan. */
  public static void submitted(Object plan, JobManagerRunner runner) throws ReflectiveOperationException {
    if (ask(plan, "getJobType") != JobType.STREAMING) {
      return;
    }
    final JobID id = runner.getJobID();
    final var submission =
        new Submission((String) ask(plan, "getName"), id, (Configuration) ask(plan, "getJobConfiguration"));
    submission.manager.start(STARTS_WITHIN_MS);
    BY_JOB.put(id, submission);
    runner.getResultFuture().whenComplete((result, failure) -> {
      BY_JOB.remove(id, submission);
      submission.ended(result);
    });
  }

  /** Its tasks may take minutes to go. */
  public static void cancelled(JobID id) {
    final Submission submission = BY_JOB.get(id);
    if (submission != null) {
      submission.manager.stopped();
    }
  }

  public static void clusterIsStopping() {
    clusterStops = true;
  }

  public static void failing(Execution execution, Throwable failure) {
    final Submission submission = BY_JOB.get(execution.getVertex().getJobId());
    if (submission != null && Roster.ALIVE.contains(execution.getState())) {
      submission.failovers.failed(failure);
    }
  }

  /** One of the job's subtasks is being deployed. Its graph's roster is null if that is not recorded. */
  static void deploying(JobID id, Roster roster) {
    final Submission submission = BY_JOB.get(id);
    if (submission != null && roster == null) {
      submission.manager.withdraw();
    } else if (submission != null) {
      submission.roster = roster;
      submission.failovers.deployed();
    }
  }

  /** The name for the job's next run. holdup may know the first already, so that a default name keeps its form. */
  static String nextRun(JobID id) {
    final Submission submission = BY_JOB.get(id);
    return submission == null ? UUID.randomUUID().toString() : submission.id + "/" + submission.runs.incrementAndGet();
  }

  private static Object ask(Object plan, String method) throws ReflectiveOperationException {
    return plan.getClass().getMethod(method).invoke(plan);
  }

  static String setting(Configuration settings, String key, String variable) {
    return settings.getString(key, System.getenv(variable));
  }

  private Options options() {
    final Roster latest = roster;
    final String unknownProgram = Names.isDefaultOfJob(name) ? "no vertices" : null;
    return new Options()
        .run(id + "/" + Math.max(runs.get(), 1))
        .program(latest == null ? unknownProgram : latest.program)
        .objectives(setting(settings, "holdup.objectives", "HOLDUP_OBJECTIVES"))
        .labels(setting(settings, "holdup.labels", "HOLDUP_LABELS"))
        .cluster(Agent.cluster());
  }

  private String trouble() {
    final Roster latest = roster;
    if (latest == null) {
      return "Flink has been given the job, and has not started it.";
    }
    final String loop = failovers.loop();
    final int lacking = latest.countLacking();
    return loop != null || lacking == 0
        ? loop
        : "Flink should be running the job, but " + lacking + " of its subtasks are down.";
  }

  // The result is null if the runner itself failed.
  private void ended(JobManagerRunnerResult result) {
    final AccessExecutionGraph graph =
        result == null ? null : result.getExecutionGraphInfo().getArchivedExecutionGraph();
    final JobStatus status = graph == null ? JobStatus.FAILED : graph.getState();
    if (status == JobStatus.FAILED) {
      final String failure = graph == null || graph.getFailureInfo() == null
          ? ""
          : " with " + Failovers.classOf(graph.getFailureInfo().getException());
      manager.failed("Flink says that the job has failed" + failure + ", and will not start it again.");
    } else if (status != JobStatus.SUSPENDED || clusterStops || Hooks.wasToldToStop()) {
      manager.stopped();
    } else {
      manager.failed("Flink's JobManager has given the job up, and no other has started it.");
    }
  }

  private void exiting() {
    if (clusterStops || Hooks.wasToldToStop()) {
      manager.stopped();
    } else {
      manager.failed("Flink's JobManager has exited, and no other has started the job.");
    }
  }
}
