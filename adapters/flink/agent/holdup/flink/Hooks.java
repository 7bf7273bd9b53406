package holdup.flink;

import java.util.Arrays;
import java.util.Iterator;
import org.apache.flink.runtime.deployment.TaskDeploymentDescriptor;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.executiongraph.Execution;
import org.apache.flink.runtime.executiongraph.ExecutionGraph;
import org.apache.flink.runtime.taskmanager.Task;
import org.apache.flink.streaming.api.operators.StreamOperator;
import org.apache.flink.streaming.runtime.tasks.OperatorChain;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries an assignment from the JobManager to a task's thread, and keeps that thread's subtask. */
public final class Hooks {
  private static final Logger LOG = LoggerFactory.getLogger(Hooks.class);
  private static final String NOT_STREAMING = "it is a batch job";
  private static final ThreadLocal<Object> SUBMITTED = new ThreadLocal<>();
  private static final ThreadLocal<Subtask> CURRENT = new ThreadLocal<>();
  private static final ThreadLocal<String> GLOBAL_FAILURE = new ThreadLocal<>();
  private static String lastComplaint = "";

  private Hooks() {}

  /** On the JobManager. Each execution graph has one `factory`, which keeps its roster. */
  public static void deploying(Tagged factory, Execution execution, TaskDeploymentDescriptor descriptor) {
    try {
      final Object roster = rosterOf(factory, execution);
      Submission.deploying(descriptor.getJobId(), roster instanceof Roster ? (Roster) roster : null);
      ((Tagged) (Object) descriptor)
          .holdupTag(roster instanceof Roster ? ((Roster) roster).assign(execution, descriptor).encode() : roster);
    } catch (RuntimeException | LinkageError failure) {
      complain(failure.toString());
    }
  }

  // A roster, or the reason why there is none.
  private static synchronized Object rosterOf(Tagged factory, Execution execution) {
    if (factory.holdupTag() == null) {
      final var graph = execution.getVertex().getExecutionGraphAccessor();
      final boolean streaming = !graph.isDynamic() && Roster.isStreaming((ExecutionGraph) graph);
      factory.holdupTag(streaming ? new Roster((ExecutionGraph) graph) : NOT_STREAMING);
    }
    return factory.holdupTag();
  }

  /**
   * Shutdown hooks also run after a fatal error. Only for a signal does the JVM await them on a thread of such a
   * name.
   */
  public static boolean wasToldToStop() {
    ThreadGroup system = Thread.currentThread().getThreadGroup();
    while (system.getParent() != null) {
      system = system.getParent();
    }
    final Thread[] threads = new Thread[system.activeCount()];
    return Arrays.stream(threads, 0, system.enumerate(threads))
        .anyMatch(thread -> thread.getName().matches("SIG(HUP|INT|TERM) handler"));
  }

  /** On the JobManager, whose thread goes on to cancel the job's tasks. It is called with null when that is done. */
  public static void failingGlobally(Throwable failure) {
    GLOBAL_FAILURE.set(failure == null ? null : failure.getClass().getName() + " in the JobManager");
  }

  /** Such a cancellation is no clean end. Its request holds only the attempt's id. */
  public static void cancelling(Tagged attemptId) {
    if (GLOBAL_FAILURE.get() != null) {
      attemptId.holdupTag(GLOBAL_FAILURE.get());
    }
  }

  /** On a TaskManager. */
  public static void failedByJobManager(Tagged task, String failure) {
    ((Attempt) task.holdupTag()).fail(failure);
  }

  /** On a TaskManager, whose thread goes on to construct the task. */
  public static void submitting(Tagged descriptor) {
    SUBMITTED.set(descriptor.holdupTag());
  }

  public static void constructed(Tagged task) {
    task.holdupTag(new Attempt(SUBMITTED.get()));
    SUBMITTED.remove();
  }

  /**
   * A TaskManager stops, or is losing a job's JobManager, and will stop that job's `tasks`. They are given up all at
   * once, since the first to fail may cancel its readers.
   */
  public static void disconnecting(Iterator<Task> tasks, boolean onPurpose) {
    tasks.forEachRemaining(task -> {
      if (!task.isCanceledOrFailed() && task.getExecutionState() != ExecutionState.FINISHED) {
        ((Attempt) ((Tagged) task).holdupTag()).lose(onPurpose);
      }
    });
  }

  /** On the task's own thread, as is all that follows. */
  public static void starting(Tagged task) {
    final Attempt attempt = (Attempt) task.holdupTag();
    final Object tag = attempt.orders;
    if (tag == null || tag instanceof String) {
      complain(tag == null ? "the JobManager needs the agent too" : (String) tag);
      return;
    }
    try {
      open(attempt, Assignment.decode(tag));
    } catch (RuntimeException | LinkageError failure) {
      complain(failure.toString());
    }
  }

  private static void open(Attempt attempt, Assignment assignment) {
    final Session session = Session.join(assignment);
    if (session == null) {
      return;
    }
    try {
      CURRENT.set(new Subtask(session, assignment));
      attempt.recordedBy(current());
      for (Assignment finished : assignment.finished) {
        session.begin(finished).worker.end();
      }
    } finally {
      if (current() == null) {
        session.leave();
      }
    }
  }

  public static void restoring(Environment environment) {
    try {
      if (current() != null) {
        current().connect(environment);
      }
    } catch (RuntimeException | LinkageError failure) {
      complain("its shuffle is not Flink's usual one: " + failure);
      stopping(null);
    }
  }

  public static void beginning(StreamTask<?, ?> task, OperatorChain<?, ?> operators, StreamOperator<?> head) {
    try {
      if (current() != null) {
        current().begin(task, operators, head);
      }
    } catch (RuntimeException | LinkageError failure) {
      complain("its operators could not be read: " + failure);
      stopping(null);
    }
  }

  /** Null unless this is the thread of a task that is being recorded. */
  public static Subtask current() {
    return CURRENT.get();
  }

  /** `failure` is null unless the task has failed. */
  public static void stopping(Throwable failure) {
    final Subtask subtask = current();
    CURRENT.remove();
    if (subtask != null) {
      subtask.stop(failure);
    }
  }

  // All of a job's subtasks fail in the same way, and one line will do.
  private static synchronized void complain(String reason) {
    if (!reason.equals(lastComplaint)) {
      LOG.warn("holdup: a job is not recorded: {}", reason);
    }
    lastComplaint = reason;
  }
}
