package holdup.spark;

import holdup.Timeline;
import holdup.Worker;

/**
 * The executor's end of its connection to the driver, as a worker that passes tasks and results on at once. The driver
 * cannot know which slot will take a task, and both ends of a message must be named. A message's seq is its task's id.
 */
final class Endpoint {
  private static final long QUIET_NS = 2_000_000_000L;

  final int number;
  private final Worker worker;
  private final int op;
  private long passedAt;

  Endpoint(Session session, String executorId) {
    number = Numbers.endpoint(executorId);
    worker = session.open(number, "executor " + executorId);
    op = session.op("executor: messages");
    worker.idle(op);
  }

  /** A message that is not `timed` does not wake the worker, so it says nothing of its link. */
  synchronized void pass(long time, int from, int to, long taskId, boolean timed) {
    final Timeline then = worker.at(time);
    if (!timed) {
      then.run(op);
    }
    then.recv(from, 0, taskId);
    then.send(to, 0, taskId);
    then.idle(op);
    passedAt = time;
  }

  /** The driver has spoken. While it is silent, only events tell its being cut off from its being lost. */
  synchronized void noteContact() {
    final long time = worker.now() - Slot.MOST_DATED_BACK_NS;
    if (time > passedAt + QUIET_NS) {
      worker.at(time).idle(op);
    }
  }
}
