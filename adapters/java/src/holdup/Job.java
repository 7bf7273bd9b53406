package holdup;

import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * This process's part of a job. Any thread may use it, and the collector's pauses are recorded by themselves. Once it
 * is closed, or if HOLDUP_DISABLE turns the library off, every call of it and of its workers does nothing.
 *
 * <p>The native job is freed only when nothing can reach it. So `pointer` is used only under the monitor of `gate`
 * while `open`, through `clock`, or while one of `rings` is lent; a close puts an end to all three first.
 */
public final class Job implements AutoCloseable {
  /** Why a process has gone: on purpose, which is no fault, or not. */
  public enum Dismissal { STOPPED, LOST }

  /** In place of an operator. */
  public static final int NO_OP = 0;
  /** In place of the number of workers: they come and go, under any numbers. */
  public static final int ELASTIC = 0;

  private static final int FLUSH_MS = 2_000;

  final long pointer;
  private final String badSettings;
  private final Object gate = new Object();
  private final long clock;
  private final Set<Handle> rings = ConcurrentHashMap.newKeySet();
  private volatile boolean open;
  private volatile Counters last = Counters.NONE;

  private Job(long pointer, String badSettings) {
    this.badSettings = badSettings;
    this.pointer = pointer;
    clock = pointer == 0 ? 0 : Native.openClock(pointer);
    open = pointer != 0;
  }

  public static Job open(String name, int workers) {
    return open(name, workers, new Options());
  }

  /**
   * Returns at once, whether or not a cluster answers. `workers` are those of the whole job, numbered from 0. With
   * malformed addresses or credentials the job records nothing, and {@link #problem} says why.
   *
   * @throws IllegalArgumentException if the name, the number or the options are invalid
   * @throws java.io.UncheckedIOException if the library cannot be unpacked
   * @throws UnsatisfiedLinkError if it cannot be loaded on this machine
   */
  public static Job open(String name, int workers, Options options) {
    if (isTurnedOff()) {
      return off();
    }
    Native.load();
    final long opened = Native.open(Native.bytes(name), workers, Native.bytes(options.run),
        Native.bytes(options.cluster), Native.bytes(options.credentials), options.bufferBytes, options.ringEvents,
        options.pacedFromNs, options.quiet, Native.bytes(options.program), Native.bytes(options.objectives),
        Native.bytes(options.labels));
    return opened == Native.BAD_SETTINGS ? new Job(0, error()) : new Job(checked(opened), "");
  }

  static boolean isTurnedOff() {
    return !System.getenv().getOrDefault("HOLDUP_DISABLE", "").matches("0?");
  }

  /** A job that records nothing, and needs no library. */
  public static Job off() {
    return new Job(0, "");
  }

  /** False once it is closed, or if it is turned off. */
  public boolean isOpen() {
    return open;
  }

  /** The job pages if it vanishes with no word. The JVM's exit tells of a stop by SIGHUP, SIGINT or SIGTERM. */
  public void shouldRun() {
    tell(() -> Native.shouldRun(pointer));
  }

  /** The number for the name of an operator or an outside system. It takes a lock. Past 4,096 names it is NO_OP. */
  public int op(String name) {
    return ask(() -> Native.operator(pointer, Native.bytes(name)), NO_OP);
  }

  /** Why this thread's last call, if that was {@link #op}, gave NO_OP. */
  public static String error() {
    return Native.isLoaded() ? Native.text(Native.error()) : "";
  }

  public Worker worker(int number) {
    return worker(number, null, null, null);
  }

  /**
   * Names may be null. `process` and `host` then default to this process and machine.
   *
   * @throws IllegalArgumentException if the job has no such worker, or it is open here already
   */
  public Worker worker(int number, String name, String process, String host) {
    return new Worker(this, openRing(
        () -> Native.openWorker(pointer, number, Native.bytes(name), Native.bytes(process), Native.bytes(host))));
  }

  public Relay relay() {
    return new Relay(this, openRing(() -> Native.openRelay(pointer)));
  }

  /**
   * For the coordinator of an elastic job: one process, whose workers' numbers are among the `count` from `first` on,
   * may have work from now. No other process of the run may ever get these numbers. This call and the next three
   * throw IllegalArgumentException in any other job.
   */
  public void vouch(int first, int count) {
    tell(() -> checked(Native.vouch(pointer, first, count)));
  }

  /** The same for a process that another coordinator may have vouched for, with exactly this block. */
  public void adopt(int first, int count) {
    tell(() -> checked(Native.adopt(pointer, first, count)));
  }

  /** The process whose block has this number has gone, so reports stop waiting for it. */
  public void dismiss(int worker, Dismissal reason) {
    tell(() -> checked(Native.dismiss(pointer, worker, reason == Dismissal.LOST)));
  }

  /** From now this process vouches for every other that has work, so reports need not wait for unknown ones. */
  public void coordinate() {
    tell(() -> checked(Native.coordinate(pointer)));
  }

  /** The cluster's time, in nanoseconds since the Unix epoch. It takes no lock, and is 0 if the job is not open. */
  public long now() {
    return clock == 0 ? 0 : Native.now(clock);
  }

  /** Adds to a sign of a worker that is open in this process. It takes a lock: call it a few times a slice at most. */
  public void vital(int worker, Sign sign, long value) {
    vitalAt(worker, Native.NOW, sign, value);
  }

  public void vitalAt(int worker, long time, Sign sign, long value) {
    tell(() -> Native.vital(pointer, worker, time, sign.ordinal(), value));
  }

  /** Where the worker's code is in the present slice, such as "JdbcSink.flush". It takes a lock too. */
  public void frame(int worker, String frame) {
    frameAt(worker, Native.NOW, frame);
  }

  public void frameAt(int worker, long time, String frame) {
    tell(() -> Native.frame(pointer, worker, time, Native.bytes(frame)));
  }

  /**
   * From now the worker is in planned work of this name, or in none if it is null. That is no fault until it outlasts
   * `limitMs`, or if that is 0 lasts far longer than it has before. It takes a lock too.
   */
  public void planned(int worker, String name, long limitMs) {
    plannedAt(worker, Native.NOW, name, limitMs);
  }

  public void plannedAt(int worker, long time, String name, long limitMs) {
    tell(() -> Native.planned(pointer, worker, time, Native.bytes(name), Math.max(limitMs, 0)));
  }

  /** A sample of the worker's whole stack. Take about one a slice. It takes a lock too. */
  public void stack(int worker, Stack stack) {
    stackAt(worker, Native.NOW, stack);
  }

  public void stackAt(int worker, long time, Stack stack) {
    if (stack != null && !stack.frames.isEmpty()) {
      final byte[] frames = Native.bytes(String.join("\0", stack.frames) + "\0");
      tell(() -> Native.tellStack(pointer, worker, time, frames, stack.own, Native.bytes(stack.remote)));
    }
  }

  /** Counts a failure, with its root cause's class and place as the frame. The message may hold data, and stays out. */
  public void failure(int worker, Throwable failure) {
    Throwable root = failure;
    for (int depth = 0; depth < Byte.MAX_VALUE && root.getCause() != null; depth++) {
      root = root.getCause();
    }
    final String place = Arrays.stream(root.getStackTrace()).filter(frame -> Stacks.isTelling(frame.getClassName()))
        .findFirst().map(frame -> " at " + frame.getClassName() + "." + frame.getMethodName()).orElse("");
    // With one stamp, the count and its frame are in one slice.
    final long now = now();
    frameAt(worker, now, root.getClass().getName() + place);
    vitalAt(worker, now, Sign.FAILURES, 1);
  }

  /** Something other than the collector has paused all of this process's workers, or lets them run. */
  public void runtimePaused(boolean paused) {
    tell(() -> Native.runtimePaused(pointer, paused));
  }

  /** Has the workers that ended in doubt go missing now. Returns whether there were any. */
  public boolean withdrawEnds() {
    return ask(() -> Native.withdrawEnds(pointer), false);
  }

  /** The same for every job that this process has closed. Waits up to `flushMs` to tell the cluster. */
  public static void withdrawClosedEnds(int flushMs) {
    if (Native.isLoaded()) {
      Native.withdrawClosedEnds(Math.max(flushMs, 0));
    }
  }

  public Counters counters() {
    return ask(() -> new Counters(Native.counters(pointer)), last);
  }

  /** Why events are not being acknowledged, in words. It is empty when they are. */
  public String problem() {
    return ask(() -> Native.text(Native.problem(pointer)), badSettings);
  }

  /** Ends the workers that are still open, and waits up to `flushMs` for acknowledgements. */
  public synchronized Counters close(int flushMs) {
    if (open) {
      synchronized (gate) {
        open = false;
      }
      if (clock != 0) {
        Native.stopClock(clock);
      }
      rings.forEach(Handle::retire);
      last = new Counters(Native.close(pointer, Math.max(flushMs, 0)));
    }
    return last;
  }

  /** Waits up to 2 s. */
  @Override
  public void close() {
    close(FLUSH_MS);
  }

  /** Gives a ring's pointer to `free`, unless it has been freed. When this returns, it has been. */
  void release(Handle ring, LongConsumer free) {
    synchronized (ring) {
      tell(() -> {
        if (rings.remove(ring)) {
          free.accept(ring.retire());
        }
      });
    }
  }

  private Handle openRing(LongSupplier opener) {
    return ask(() -> {
      final Handle ring = new Handle(checked(opener.getAsLong()));
      rings.add(ring);
      return ring;
    }, new Handle(0));
  }

  private <T> T ask(Supplier<T> call, T ifClosed) {
    synchronized (gate) {
      return open ? call.get() : ifClosed;
    }
  }

  private void tell(Runnable call) {
    ask(() -> {
      call.run();
      return null;
    }, null);
  }

  // A result of 0 with no reason means that the library is turned off.
  private static long checked(long result) {
    final String reason = result == 0 ? error() : "";
    if (!reason.isEmpty()) {
      throw new IllegalArgumentException(reason);
    }
    return result;
  }
}
