package holdup.flink;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Prints each second's time of a reply and wait for a first answer, in ms, for requests that are GAP_MS apart and take
 * 20 ms. From FROM_MS on, one in EVERY takes SLOW_MS. Each further five arguments are the subtask's next attempt.
 * Usage: Requests {{ordered | unordered} FROM_MS EVERY SLOW_MS GAP_MS}...
 */
public final class Requests {
  private static long ms;

  private Requests() {}

  public static void main(String[] arguments) {
    for (int first = 0; first < arguments.length; first += 5) {
      attempt(Arrays.copyOfRange(arguments, first, first + 5));
    }
  }

  private static void attempt(String[] arguments) {
    ms = 0;
    final long from = Long.parseLong(arguments[1]);
    final long gap = Long.parseLong(arguments[4]);
    final Replies replies = new Replies(() -> ms * 1_000_000, "job", "vertex");
    final Map<Long, List<Runnable>> due = new HashMap<>();
    for (ms = 10; ms <= 20_000; ms += 10) {
      if (ms % gap == 0) {
        final boolean isSlow = ms >= from && (ms - from) / gap % Long.parseLong(arguments[2]) == 0;
        due.computeIfAbsent(ms + (isSlow ? Long.parseLong(arguments[3]) : 20), time -> new ArrayList<>())
            .add(replies.asked("ordered".equals(arguments[0])));
      }
      due.getOrDefault(ms, List.of()).forEach(Runnable::run);
      if (ms % 1_000 == 0) {
        final long meanNs = replies.readMeanNs();
        System.out.println(meanNs / 1_000_000 + "," + replies.unansweredNs() / 1_000_000);
      }
    }
  }
}
