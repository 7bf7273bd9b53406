package holdup.flink;

import holdup.Sign;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.apache.flink.runtime.checkpoint.CheckpointException;
import org.apache.flink.runtime.checkpoint.CheckpointFailureReason;
import org.apache.flink.runtime.checkpoint.CheckpointProperties;
import org.apache.flink.runtime.checkpoint.PendingCheckpoint;
import org.apache.flink.runtime.executiongraph.ExecutionVertex;
import org.apache.flink.runtime.taskmanager.Task;

/**
 * How a job's checkpoints have ended, as one subtask is told. Only the JobManager knows why a checkpoint was aborted,
 * and most reasons are no failure. Its notice holds only the attempt's id, so the reason travels in that.
 */
public final class Checkpoints {
  // These and UNSTORED are the failures that Flink counts against the number that a job tolerates.
  private static final Set<CheckpointFailureReason> UNFINISHED =
      Set.of(CheckpointFailureReason.CHECKPOINT_EXPIRED, CheckpointFailureReason.CHECKPOINT_DECLINED);
  private static final Set<CheckpointFailureReason> UNSTORED = Set.of(
      CheckpointFailureReason.IO_EXCEPTION,
      CheckpointFailureReason.CHECKPOINT_ASYNC_EXCEPTION,
      CheckpointFailureReason.FINALIZE_CHECKPOINT_FAILURE);

  /** One more field of an attempt's id, for the checkpoint that failed last. */
  public interface Carrier {
    Object holdupCheckpoint();

    void holdupCheckpoint(Object failure);
  }

  private long latestId = -1;
  private long failed;
  private long unstored;

  /** On the JobManager. `checkpoint` is null if it never began. Whoever asks for a savepoint is told of its failure. */
  public static void aborting(PendingCheckpoint checkpoint, CheckpointProperties kind, CheckpointException cause) {
    final boolean isUnstored = UNSTORED.contains(cause.getCheckpointFailureReason());
    if (checkpoint == null || kind.isSavepoint()
        || !(isUnstored || UNFINISHED.contains(cause.getCheckpointFailureReason()))) {
      return;
    }
    // A TaskManager without the agent must be able to read it, so it is of the JDK's own types.
    final long[] failure = new long[] {checkpoint.getCheckpointID(), isUnstored ? 1 : 0};
    for (ExecutionVertex subtask : checkpoint.getCheckpointPlan().getTasksToCommitTo()) {
      ((Carrier) subtask.getCurrentExecutionAttempt().getAttemptId()).holdupCheckpoint(failure);
    }
  }

  /** On a TaskManager, for a `task` that may be null. */
  public static void aborted(Task task, Carrier attemptId) {
    final Checkpoints own = of(task);
    final long[] failure = (long[]) attemptId.holdupCheckpoint();
    if (own != null && failure != null) {
      own.fail(failure[0], failure[1]);
    }
  }

  public static void completed(Task task, long id) {
    final Checkpoints own = of(task);
    if (own != null) {
      own.complete(id);
    }
  }

  private static Checkpoints of(Task task) {
    return task == null ? null : ((Attempt) ((Tagged) task).holdupTag()).checkpoints();
  }

  // The id still holds its last failure when a later checkpoint is aborted for a harmless reason.
  private synchronized void fail(long id, long isUnstored) {
    if (id > latestId) {
      latestId = id;
      failed++;
      unstored += isUnstored;
    }
  }

  private synchronized void complete(long id) {
    latestId = Math.max(latestId, id);
    failed = 0;
    unstored = 0;
  }

  /** It tells nothing until a checkpoint has ended. */
  synchronized void tell(ObjLongConsumer<Sign> to) {
    if (latestId >= 0) {
      to.accept(Sign.FAILED_CHECKPOINTS, failed);
      to.accept(Sign.UNSTORED_CHECKPOINTS, unstored);
    }
  }
}
