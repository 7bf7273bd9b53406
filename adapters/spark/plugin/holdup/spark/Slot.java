package holdup.spark;

import holdup.Job;
import holdup.Timeline;
import holdup.Worker;
import java.util.Map;
import org.apache.spark.TaskContext;
import org.apache.spark.executor.InputMetrics;
import org.apache.spark.executor.ShuffleReadMetrics;
import org.apache.spark.executor.TaskMetrics;

/**
 * The worker that runs one task at a time. A task is one run, unless it waits long for shuffle blocks. Its own thread
 * begins and finishes it, and the sampler adds its records and those waits meanwhile. If a task overtakes the name of
 * its stage, nothing is recorded until the name comes, and then the run is dated back.
 */
final class Slot {
  static final long MOST_DATED_BACK_NS = 100_000_000;
  private static final long NAMED_WITHIN_NS = 1_000_000_000;

  final int number;
  private final Session session;
  private final Endpoint endpoint;
  private final Worker worker;

  private volatile TaskContext task;
  private volatile Thread thread;
  private volatile int kernelThread;
  private boolean recorded;
  private int op;
  private boolean countsBytes;
  private long beganAt;
  private long finishedAt;
  private long countedRecords;
  private String fetchSeen;
  private long fetchSeenAt;
  private String fetchRecorded;
  private long busyNs;
  private long busyCountedTo;

  Slot(Session session, Endpoint endpoint, int number, String name) {
    this.session = session;
    this.endpoint = endpoint;
    this.number = number;
    worker = session.open(number, name);
  }

  /** Null while the slot is free. */
  TaskContext task() {
    return task;
  }

  Thread thread() {
    return thread;
  }

  int kernelThread() {
    return kernelThread;
  }

  synchronized void key(String key, long records) {
    if (recorded) {
      worker.key(op, key, records);
    }
  }

  /** The task has already taken `unpackingNs` to deserialize. */
  synchronized void begin(TaskContext next, long unpackingNs) {
    // Before its first tasks an executor fetches the job's files and loads its classes, which is no delay of the link.
    final boolean timed = beganAt != 0;
    beganAt = Math.max(worker.now() - Math.min(unpackingNs, MOST_DATED_BACK_NS), finishedAt);
    endpoint.pass(beganAt, Numbers.DRIVER, number, next.taskAttemptId(), timed);
    busyCountedTo = System.nanoTime();
    countedRecords = 0;
    recorded = false;
    fetchSeen = null;
    fetchRecorded = null;
    thread = Thread.currentThread();
    kernelThread = Worker.thisThread();
    Keys.SLOT.set(this);
    task = next;
  }

  synchronized void name(Map<Object, Stage> stages) {
    if (task != null && !recorded && stages.containsKey(task.stageId())) {
      recordBeginning(stages.get(task.stageId()));
    }
  }

  synchronized void finish(Throwable failure) {
    if (task == null || thread != Thread.currentThread()) {
      return;
    }
    if (!recorded) {
      recordBeginning(Stage.OTHER);
    }
    fetching(task, null);
    countRecords();
    if (failure != null) {
      session.job.failure(number, failure);
    }
    worker.send(endpoint.number, 0, task.taskAttemptId());
    worker.idle(Job.NO_OP);
    finishedAt = worker.now();
    endpoint.pass(finishedAt, number, Numbers.DRIVER, task.taskAttemptId(), true);
    busyNs += System.nanoTime() - busyCountedTo;
    Keys.SLOT.remove();
    task = null;
  }

  /** That task was seen to wait for `source`, or for nothing if it is null. A wait counts once it is seen twice. */
  synchronized void fetching(TaskContext seen, String source) {
    if (seen != task || !recorded) {
      return;
    }
    if (source == null && fetchRecorded != null) {
      run(worker);
      fetchRecorded = null;
    } else if (source != null && fetchSeen == null) {
      fetchSeenAt = worker.now();
    } else if (source != null && !source.equals(fetchRecorded)) {
      countRecords(worker.at(fetchSeenAt));
      (fetchRecorded == null ? worker.at(fetchSeenAt) : worker).waitFor(op, session.op(source));
      fetchRecorded = source;
    }
    fetchSeen = source;
  }

  synchronized void countRecords() {
    if (task != null && !recorded && worker.now() - beganAt > NAMED_WITHIN_NS) {
      recordBeginning(Stage.OTHER);  // Spark may have dropped the event that names it
    }
    countRecords(worker);
  }

  /** The time for which it has had a task, since the last call. */
  synchronized long takeBusyNs() {
    final long now = System.nanoTime();
    final long taken = busyNs + (task == null ? 0 : now - busyCountedTo);
    busyNs = 0;
    busyCountedTo = now;
    return taken;
  }

  private void recordBeginning(Stage stage) {
    op = session.op(stage.name);
    countsBytes = stage.countsBytes;
    recorded = true;
    final Timeline then = worker.at(beganAt);
    then.recv(endpoint.number, 0, task.taskAttemptId());
    run(then);
  }

  private void run(Timeline when) {
    when.run(op);
    when.task(task.partitionId(), task.stageId());
  }

  // Spark's heartbeats merge and read these counts from another thread in the same way.
  private void countRecords(Timeline when) {
    if (task == null || !recorded || fetchRecorded != null) {
      return;
    }
    final TaskMetrics metrics = task.taskMetrics();
    metrics.mergeShuffleReadMetrics();
    final ShuffleReadMetrics shuffled = metrics.shuffleReadMetrics();
    final InputMetrics input = metrics.inputMetrics();
    final long records = countsBytes ? Math.max(input.bytesRead(), input.recordsRead()) + shuffled.totalBytesRead()
        : input.recordsRead() + shuffled.recordsRead();
    if (records > countedRecords) {
      when.addRecords(records - countedRecords);
      countedRecords = records;
    }
  }
}
