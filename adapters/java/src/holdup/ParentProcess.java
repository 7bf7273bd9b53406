package holdup;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/** For an adapter whose JVM only serves the program that started it, and exits with 0 however that has ended. */
public final class ParentProcess {
  private static final int STATUS_AFTER_NAME = 49;  // a place in /proc/PID/stat
  private static final long LOOK_EVERY_NS = 1_000_000;
  private static final int MOST_LOOKS = 4_000;
  private static final int MOST_LOOKS_ASLEEP = 100;
  private static ParentProcess watched;

  private final long id = ProcessHandle.current().parent().map(ProcessHandle::pid).orElse(0L);
  private final int descriptor = Native.watchProcess(id);

  private ParentProcess() {}

  /** Call it once a job is open, and while the parent runs. */
  public static synchronized ParentProcess watch() {
    if (watched == null) {
      watched = new ParentProcess();
    }
    return watched;
  }

  /**
   * For a JVM that is exiting. The parent may have let it go while cleaning up, so this waits for as long as the parent
   * is busy, up to about 5 s. The status is as `wait` gives it. It is 0 if the parent lives on. Before Linux 6.15 it
   * is unknown once the parent has been collected.
   */
  public int awaitStatus(int ifUnknown) {
    try {
      int asleep = 0;
      for (int look = 0; look < MOST_LOOKS && asleep < MOST_LOOKS_ASLEEP; look++) {
        final String stat = Files.readString(Path.of("/proc/" + id + "/stat"), StandardCharsets.ISO_8859_1);
        final String[] fields = stat.substring(stat.lastIndexOf(')') + 1).trim().split(" ");
        final int status = Integer.parseInt(fields[STATUS_AFTER_NAME]);
        if (status != 0 || "Z".equals(fields[0])) {
          return status;
        }
        asleep = "S".equals(fields[0]) ? asleep + 1 : 0;
        LockSupport.parkNanos(LOOK_EVERY_NS);
      }
      return 0;
    } catch (IOException collected) {
      return Native.collectedStatus(descriptor, ifUnknown);
    }
  }
}
