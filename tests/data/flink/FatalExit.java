import java.io.File;
import java.util.concurrent.locks.LockSupport;

/** An agent that has its JVM exit with a failure once the file that it is given exists. */
public final class FatalExit {
  private static final long LOOK_EVERY_NS = 50_000_000;

  private FatalExit() {}

  public static void premain(String trigger) {
    final Thread waiter = new Thread(() -> {
      while (!new File(trigger).exists()) {
        LockSupport.parkNanos(LOOK_EVERY_NS);
      }
      System.exit(2);
    });
    waiter.setDaemon(true);
    waiter.start();
  }
}
