package holdup.spark;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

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
  private List<Action> overtaken = List.of();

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

  /** The actions of the queries that are still running. */
  synchronized void underWay(Stream<Action> actions) {
    overtaken = actions.filter(action -> action.beganMs < newestDoneMs).collect(Collectors.toList());
  }

  /** The age of the oldest. There is none if nothing is owed and no stream is alive. */
  synchronized OptionalLong ms(long nowMs) {
    final LongStream since = LongStream.concat(overtaken.stream().mapToLong(action -> action.beganMs),
        failures < LEAST_FAILURES ? LongStream.empty() : LongStream.of(failingSinceMs));
    return LongStream.concat(since.map(ms -> Math.max(0, nowMs - ms)),
        lags.values().stream().mapToLong(lag -> lag.ms(nowMs))).max();
  }

  /** The longest that a stream has gone without a batch's end, or an overtaken query without a task's. */
  synchronized long stuckMs(long nowMs) {
    return LongStream.concat(overtaken.stream().mapToLong(action -> nowMs - action.movedMs),
        lags.values().stream().mapToLong(lag -> lag.stuckMs(nowMs))).max().orElse(0);
  }

  /** An outside system that keeps a stream from its next batch, or null. */
  String findAwaitedSystem(long nowMs) {
    if (lags.isEmpty()) {
      return null;
    }
    Triggers.look(lags, nowMs);
    return lags.values().stream().map(lag -> lag.preparation.overdueSystem()).filter(Objects::nonNull).sorted()
        .findFirst().orElse(null);
  }
}
