package holdup;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** For an adapter whose JVM only serves the program that started it, and exits with 0 however that has ended. */
public final class ParentProcess {
  private static final int STATUS_AFTER_NAME = 49;  // a place in /proc/PID/stat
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

  /** As `wait` gives it. It is 0 while the parent runs, and before Linux 6.15 once it has been collected. */
  public int status() {
    try {
      final String stat = Files.readString(Path.of("/proc/" + id + "/stat"), StandardCharsets.ISO_8859_1);
      return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 1).trim().split(" ")[STATUS_AFTER_NAME]);
    } catch (IOException collected) {
      return Native.collectedStatus(descriptor);
    }
  }
}
