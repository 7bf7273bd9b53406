package holdup.spark;

import holdup.Job;
import holdup.Sign;
import holdup.Worker;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * Measures the threads that do the driver's work: the program's own, in the JVM or in Python, and the scheduler's. No
 * event of Spark's tells a program that computes between two jobs from one that waits for its user.
 */
final class DriverSampler implements Guard.Sampler {
  // As the kernel has them, which calls the main thread "java".
  private static final String WORKING = "java|Driver|Thread-|pool-|ForkJoinPool|scala-exec|stream exec"
      + "|dag-scheduler|task-result|broadcast-exch|shuffle-exch|QueryStage|ResultQuery|SparkConnectExe|HiveServer2-B";
  private static final int QUIET_BELOW_ONE_IN = 5;

  private final Job job;
  private final DriverTimeline timeline;
  private final ListenerQueue queue;
  private final Executors executors;
  private final Frames frames = new Frames();
  private final Threads working = new Threads(WORKING);
  private final Threads compilers = Threads.compilers();
  private final Set<CpuMeter> python = new HashSet<>();
  private CpuTime inSlice = CpuTime.NONE;
  private long readMs = System.currentTimeMillis();
  private long toldMs = readMs;

  DriverSampler(Job job, DriverTimeline timeline, ListenerQueue queue, Executors executors) throws IOException {
    this.job = job;
    this.timeline = timeline;
    this.queue = queue;
    this.executors = executors;
    findPython();
  }

  @Override
  public void sample(boolean endsSlice) throws IOException, ReflectiveOperationException {
    timeline.sendOverdue();
    if (endsSlice) {
      queue.checkForGap();
      executors.keepInContact();
      tellWork(System.currentTimeMillis());
    } else if (!timeline.isWorking()) {
      return;
    }
    final long nowMs = System.currentTimeMillis();
    final CpuTime used = working.read();
    timeline.sampled(readMs, used.demandNs() * QUIET_BELOW_ONE_IN < (nowMs - readMs) * 1_000_000);
    readMs = nowMs;
    inSlice = inSlice.plus(used);
    if (endsSlice && CpuMeter.AVAILABLE) {
      inSlice.tell(job, Numbers.DRIVER, Math.max(0, nowMs - toldMs) * 1_000_000, compilers.read().onCoreNs);
      inSlice = CpuTime.NONE;
      toldMs = nowMs;
      final CpuMeter busiest = working.busiest();
      if (frames.isDue() && busiest != null && timeline.isWorking()) {
        job.frame(Numbers.DRIVER, python.contains(busiest) ? Frames.PYTHON : frameOf(busiest.name()));
      }
    }
  }

  @Override
  public void close() throws IOException {
    working.close();
    compilers.close();
  }

  private void tellWork(long nowMs) {
    final Arrears arrears = timeline.arrears;
    timeline.streamAwaits(arrears.findAwaitedSystem(nowMs), nowMs);
    job.vital(Numbers.DRIVER, Sign.BACKLOG, timeline.backlog());
    arrears.ms(nowMs).ifPresent(ms -> job.vital(Numbers.DRIVER, Sign.HELD_NS, ms * 1_000_000));
    final long stuckMs = arrears.stuckMs(nowMs);
    if (stuckMs > 0) {
      job.vital(Numbers.DRIVER, Sign.STUCK_NS, stuckMs * 1_000_000);
    }
  }

  // Python has started the JVM, or under spark-submit the JVM has started Python.
  private void findPython() throws IOException {
    final ProcessHandle self = ProcessHandle.current();
    final boolean isChild = DriverSide.IS_CHILD_OF_PYTHON;
    for (long id : (isChild ? self.parent().stream() : self.children()).mapToLong(ProcessHandle::pid).toArray()) {
      if (!new CpuMeter(Long.toString(id)).name().equals("java")) {
        python.add(working.add(Long.toString(id)));
      }
    }
  }

  private String frameOf(String kernelName) {
    final String name = kernelName.equals("java") ? "main" : kernelName;
    final Thread[] all = new Thread[Thread.activeCount()];
    return Arrays.stream(all, 0, Thread.enumerate(all))
        .filter(thread -> thread.getName().startsWith(name) && thread.getState() == Thread.State.RUNNABLE)
        .findFirst().map(thread -> frames.of(thread, Worker.NO_THREAD, stack -> job.stack(Numbers.DRIVER, stack)))
        .orElse(null);
  }
}
