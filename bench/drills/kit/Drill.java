package holdup.jobs;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** What a Flink program needs of a drill: its servers, what its input is like now, and a way to count its work. */
public final class Drill {
  /** The address of PostgreSQL and Redis. */
  public static final String SERVER = System.getenv("DRILL_SERVER");

  static final ScheduledExecutorService TIMER = Executors.newSingleThreadScheduledExecutor(work -> {
    final Thread thread = new Thread(work, "drill");
    thread.setDaemon(true);
    return thread;
  });
  private static final Map<String, LongAdder> COUNTS = new ConcurrentHashMap<>();
  private static volatile Properties settings = new Properties();

  static {
    TIMER.scheduleWithFixedDelay(Drill::tick, 0, 100, TimeUnit.MILLISECONDS);
  }

  private Drill() {}

  /** Counts a record as worked through, and returns it. Call it where every record passes once, after the main work. */
  public static <T> T done(T record) {
    count("done", 1);
    return record;
  }

  /** The value that the present fault gives to the name, or 0. */
  public static int setting(String name) {
    return Integer.parseInt(settings.getProperty(name, "0"));
  }

  /** Whether the present fault is on this machine. */
  public static boolean isVictim() {
    return setting("victim") == Integer.getInteger("machine", -1);
  }

  public static Connection postgres() throws SQLException {
    final String url = "jdbc:postgresql://" + SERVER + "/postgres?user=postgres";
    return new org.postgresql.Driver().connect(url, new Properties());
  }

  static void count(String name, long amount) {
    COUNTS.computeIfAbsent(name, absent -> new LongAdder()).add(amount);
  }

  private static void tick() {
    final long nowNs = System.currentTimeMillis() * 1_000_000;
    COUNTS.forEach((name, count) -> System.out.println("drill " + name + " " + nowNs + " " + count.sumThenReset()));
    final Properties fresh = new Properties();
    try (Reader reader = Files.newBufferedReader(Path.of(System.getenv("DRILL_INPUT")))) {
      fresh.load(reader);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    settings = fresh;
  }
}
