package holdup;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Speaks for an engine's manager, which knows what a job's workers cannot show: that the job should be running and is
 * not, or has been cancelled. A thread of its own tells the cluster, and says nothing while all is well.
 */
public final class Manager {
  // As holdup_status.
  private enum Status { RUNNING, DOWN, STOPPED }

  private static final long ASK_EVERY_MS = 500;
  // An ordinary restart or rescale is over by then.
  private static final long DOWN_AFTER_MS = 3_000;
  private static final long REPEAT_EVERY_MS = 5_000;
  private static final long LAST_WORD_FOR_MS = 300_000;
  private static final int PATIENCE_MS = 2_000;

  private final String job;
  private final Supplier<Options> options;
  private final Supplier<String> trouble;
  private final long submittedMs = System.currentTimeMillis();
  private final CountDownLatch over = new CountDownLatch(1);
  private final Thread thread = new Thread(null, this::speak, "holdup-manager", 0, false);
  private final Thread exitHook = new Thread(null, this::awaitLastWord, "holdup-exit", 0, false);
  private final Runnable atExit;
  private Status last;
  private String lastReason;
  private boolean mayHaveToldDown;
  private long startsWithinMs = DOWN_AFTER_MS;

  /**
   * `options` name the job's latest run. `trouble` gives a sentence that says what is not running and should be, or
   * null; both are called on this object's thread. `atExit` may have the last word as the JVM exits.
   */
  public Manager(String job, Supplier<Options> options, Supplier<String> trouble, Runnable atExit) {
    this.job = job;
    this.options = options;
    this.trouble = trouble;
    this.atExit = atExit;
  }

  /** Like `start`, for a job that has yet to run, and is not down until it has had so long to begin. */
  public void start(long withinMs) {
    startsWithinMs = withinMs;
    start();
  }

  public void start() {
    if (Job.isTurnedOff()) {
      return;
    }
    // A new thread would otherwise keep the job's class loader alive.
    thread.setContextClassLoader(null);
    exitHook.setContextClassLoader(null);
    thread.setDaemon(true);
    try {
      Runtime.getRuntime().addShutdownHook(exitHook);
      thread.start();
    } catch (IllegalStateException exiting) {
      withdraw();
    }
  }

  /** The job has finished, or was stopped on purpose. Of this call and the next two, only the first counts. */
  public void stopped() {
    finish(Status.STOPPED, null);
  }

  /** The job is down, and this manager will not start it again. */
  public void failed(String reason) {
    finish(Status.DOWN, reason);
  }

  /** From now only the job's workers show how it does. */
  public void withdraw() {
    finish(Status.RUNNING, null);
  }

  private synchronized void finish(Status status, String reason) {
    if (last == null) {
      last = status;
      lastReason = reason;
      over.countDown();
    }
  }

  private void speak() {
    try {
      follow();
      final long until = clockMs() + LAST_WORD_FOR_MS;
      while ((last != Status.RUNNING || mayHaveToldDown) && !tell(last, lastReason) && clockMs() < until) {
        Thread.sleep(REPEAT_EVERY_MS);
      }
    } catch (InterruptedException | RuntimeException | LinkageError failure) {
      System.err.println("holdup: the status of job '" + job + "' is no longer told: " + failure);
    }
    try {
      Runtime.getRuntime().removeShutdownHook(exitHook);
    } catch (IllegalStateException exiting) {
      withdraw();
    }
  }

  private void follow() throws InterruptedException {
    long dueMs = clockMs() + startsWithinMs;
    while (!over.await(ASK_EVERY_MS, TimeUnit.MILLISECONDS)) {
      final String reason = trouble.get();
      if (reason == null) {
        mayHaveToldDown = mayHaveToldDown && !tell(Status.RUNNING, null);
        dueMs = clockMs() + DOWN_AFTER_MS;
      } else if (clockMs() >= dueMs) {
        dueMs = clockMs() + REPEAT_EVERY_MS;
        mayHaveToldDown = true;
        tell(Status.DOWN, reason);
      }
    }
  }

  private boolean tell(Status status, String reason) {
    Native.load();
    final Options now = options.get();
    return Native.tellStatus(Native.bytes(job), Native.bytes(now.run), Native.bytes(now.cluster),
        Native.bytes(now.credentials), Native.bytes(now.program), Native.bytes(now.objectives),
        Native.bytes(now.labels), status.ordinal(), Native.bytes(reason), submittedMs, PATIENCE_MS);
  }

  private void awaitLastWord() {
    atExit.run();
    try {
      thread.join(PATIENCE_MS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private static long clockMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
