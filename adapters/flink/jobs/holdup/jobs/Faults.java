package holdup.jobs;

import java.io.IOException;
import java.io.Reader;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.flink.streaming.api.functions.async.AsyncFunction;
import org.apache.flink.streaming.api.functions.async.ResultFuture;

/** The trouble that a running job is told to have, by a properties file. Each subtask has its own copy. */
final class Faults implements Serializable {
  private static final long serialVersionUID = 1;
  private static final long MILLISECOND = 1_000_000;

  final String file;
  private transient long readAtMs;
  private transient Map<String, Integer> values;
  private long owedNs;

  Faults(String file) {
    this.file = file;
  }

  /** How many of a hundred records have the same key. */
  int hotPercent() {
    return Math.max(get("hot_percent"), 0);
  }

  /** A setting, or -1 if there is none. */
  int get(String name) {
    refresh();
    return values.getOrDefault(name, -1);
  }

  /** Stands for state that takes one subtask far longer to restore than the others. */
  void restore(int subtask) throws InterruptedException {
    Thread.sleep(subtask == 0 ? Math.max(get("restore_ms"), 0) : 0);
  }

  /**
   * Stands for a blocking call to a database, which takes the slow subtask four times as long. It sleeps, a millisecond
   * at a time, so that the job behaves alike on two cores and on many.
   */
  void lookUp(int subtask, long usualNs) {
    owedNs += subtask == get("slow_subtask") ? Math.max(get("slow_factor"), 4) * usualNs : usualNs;
    if (owedNs >= MILLISECOND) {
      final long began = System.nanoTime();
      LockSupport.parkNanos(owedNs);
      owedNs = Math.max(owedNs - (System.nanoTime() - began), -20 * MILLISECOND);
    }
  }

  /** Stands for a request to `system`, which takes as long as the setting of its name with "_ms" says. */
  CompletableFuture<Void> answer(String system, int leastMs) {
    return new CompletableFuture<Void>()
        .completeOnTimeout(null, Math.max(get(system + "_ms"), leastMs), TimeUnit.MILLISECONDS);
  }

  /** Passes each record on when `system` has answered. */
  AsyncFunction<Long, Long> call(String system, int leastMs) {
    return new AsyncFunction<>() {
      private static final long serialVersionUID = 1;

      @Override
      public void asyncInvoke(Long record, ResultFuture<Long> result) {
        answer(system, leastMs).thenRun(() -> result.complete(List.of(record)));
      }
    };
  }

  private void refresh() {
    if (System.currentTimeMillis() - readAtMs < 100) {
      return;
    }
    readAtMs = System.currentTimeMillis();
    final Properties settings = new Properties();
    try (Reader reader = Files.newBufferedReader(Path.of(file))) {
      settings.load(reader);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    values = settings.stringPropertyNames().stream()
        .collect(Collectors.toMap(name -> name, name -> Integer.valueOf(settings.getProperty(name))));
  }
}
