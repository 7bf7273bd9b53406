package holdup.flink;

/** One deployment of a subtask on a TaskManager, which may be lost before or after its thread begins to record. */
final class Attempt {
  /** An encoded {@link Assignment}, the reason why there is none, or null if the JobManager has no agent. */
  final Object orders;
  private Subtask subtask;
  private boolean lost;
  private boolean onPurpose;

  Attempt(Object orders) {
    this.orders = orders;
  }

  synchronized void recordedBy(Subtask recorder) {
    subtask = recorder;
    if (lost) {
      subtask.abandon(onPurpose);
    }
  }

  synchronized void fail(String failure) {
    if (subtask != null) {
      subtask.fail(failure);
    }
  }

  /** Null until the subtask is recorded. */
  synchronized Checkpoints checkpoints() {
    return subtask == null ? null : subtask.vitals().checkpoints;
  }

  synchronized void lose(boolean wasStopped) {
    lost = true;
    onPurpose |= wasStopped;
    if (subtask != null) {
      subtask.abandon(onPurpose);
    }
  }
}
