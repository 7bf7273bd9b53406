import holdup.Job;
import holdup.Options;
import holdup.Worker;
import java.lang.management.ManagementFactory;

/**
 * Prints how many of 100,000 events are counted, beside a thread that reads the time and after stack overflows. In
 * between, it prints how often recording was blocked by that thread.
 */
public final class Mishaps {
  private static final Job JOB = Job.open("mishaps", 1, new Options().quiet());
  private static final Worker WORKER = JOB.worker(0);

  private Mishaps() {}

  public static void main(String[] arguments) throws InterruptedException {
    final Thread reader = new Thread(() -> {
      while (!Thread.interrupted()) {
        WORKER.now();
        JOB.now();
      }
    });
    WORKER.at(WORKER.now()).output();  // so that no class is first linked at the end of the stack
    JOB.problem();
    reader.start();
    count();
    final long blocked = timesBlocked();
    for (final long end = System.nanoTime() + 500_000_000; System.nanoTime() < end;) {
      WORKER.at(JOB.now()).output();
    }
    System.out.println(timesBlocked() - blocked);
    reader.interrupt();
    reader.join();
    for (int turn = 0; turn < 100; turn++) {
      overflow();
    }
    count();
    JOB.close(0);
  }

  // On the way back it tries the calls with a little more room each time.
  private static int overflow() {
    int tries = 0;
    try {
      tries = overflow() + 1;
      if (tries < 50) {
        WORKER.output();
        JOB.now();
        JOB.problem();
      }
    } catch (StackOverflowError expected) {
      return tries;
    }
    return tries;
  }

  private static long timesBlocked() {
    return ManagementFactory.getThreadMXBean().getThreadInfo(Thread.currentThread().getId()).getBlockedCount();
  }

  private static void count() {
    final long before = JOB.counters().recorded;
    for (int event = 0; event < 100_000; event++) {
      WORKER.output();
    }
    System.out.println(JOB.counters().recorded - before);
  }
}
