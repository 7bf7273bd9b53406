package holdup.spark;

import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * The work that an application owes, though its tasks and its latest output may not show it: its streams' input,
 * actions that keep failing, and a query that later ones have overtaken.
 */
final class Arrears {
  // One failure may be of a step that the program can do without.
  private static final int LEAST_FAILURES = 2;
  // A person at a notebook stops to mend what fails. A service goes on.
  private static final int FAILURES_OF_A_SERVICE = 10;
  private static final long LEAST_PAUSE_MS = 10_000;
  private static final long NEVER = Long.MAX_VALUE;

  final Map<String, Lag> lags = new ConcurrentHashMap<>();  // of the streaming queries that are alive, by their run
  private long failures;
  private long failedAtMs;
  private long failingSinceMs = NEVER;
  private long newestDoneMs;
  private long overtakenSinceMs = NEVER;

  synchronized void succeeded(Action action) {
    failures = 0;
    failingSinceMs = NEVER;
    newestDoneMs = Math.max(newestDoneMs, action.beganMs);
  }

  synchronized void failed(Action action, long endMs) {
    failures++;
    failedAtMs = endMs;
    failingSinceMs = Math.min(failingSinceMs, action.beganMs);
  }

  /** Says so if many actions have failed in a row, until they pause for twice as long as they have on average. */
  synchronized String trouble(long nowMs) {
    final boolean goesOn = failures >= FAILURES_OF_A_SERVICE
        && nowMs - failedAtMs <= Math.max(LEAST_PAUSE_MS, 2 * (failedAtMs - failingSinceMs) / (failures - 1));
    return goesOn ? "The application's last " + failures + " actions have all failed." : null;
  }

  /** When each of the queries began that are still running. */
  synchronized void underWay(LongStream begunMs) {
    overtakenSinceMs = begunMs.filter(ms -> ms < newestDoneMs).min().orElse(NEVER);
  }

  /** The age of the oldest. There is none if nothing is owed and no stream is alive. */
  synchronized OptionalLong ms(long nowMs) {
    final LongStream since = LongStream.of(overtakenSinceMs, failures < LEAST_FAILURES ? NEVER : failingSinceMs);
    return LongStream.concat(since.filter(ms -> ms != NEVER).map(ms -> Math.max(0, nowMs - ms)),
        lags.values().stream().mapToLong(lag -> lag.ms(nowMs))).max();
  }
}
