package holdup.spark;

/** What the program waits for: a query, a streaming batch, or a job outside SQL. Its end is an output. */
final class Action {
  final long beganMs;
  /** When it began, or a task of it last succeeded. */
  volatile long movedMs;
  boolean ranTasks;
  /** The input records that its tasks have read. */
  long records;

  Action(long beganMs) {
    this.beganMs = beganMs;
    movedMs = beganMs;
  }
}
