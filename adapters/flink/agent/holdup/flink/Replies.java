package holdup.flink;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** How long outside systems take to answer a subtask's asynchronous requests. Any thread may bring an answer. */
public final class Replies {
  private static final long AVERAGED_OVER_NS = 900_000_000;
  private static final int READINGS_REMEMBERED = 32;
  // An older request is taken for lost, while others are answered and it holds none of them back.
  private static final long LOST_AFTER_NS = 12_000_000_000L;
  private static final int MOST_VERTICES = 1024;
  // The longest recent answer of each vertex in this JVM, which outlasts a restart. The least recently used is first.
  private static final Map<List<String>, AtomicLong> LONGEST_NS = new LinkedHashMap<>(16, 0.75f, true);

  private final LongSupplier clock;
  private final AtomicLong vertexLongestNs;
  private final Set<Request> unanswered = ConcurrentHashMap.newKeySet();
  private final LongAdder answered = new LongAdder();
  private final LongAdder tookNs = new LongAdder();
  private final LongAccumulator longestNs = new LongAccumulator(Math::max, 0);
  private long latelyLongestNs;
  private Long firstAnswersBy;
  private long since;
  private long meanNs;
  private long unansweredNs;

  Replies(LongSupplier clock, String job, String vertex) {
    this.clock = clock;
    vertexLongestNs = longestNsOf(List.of(job, vertex));
    since = clock.getAsLong();
  }

  private static synchronized AtomicLong longestNsOf(List<String> vertex) {
    if (LONGEST_NS.size() > MOST_VERTICES) {
      LONGEST_NS.remove(LONGEST_NS.keySet().iterator().next());
    }
    return LONGEST_NS.computeIfAbsent(vertex, unknown -> new AtomicLong());
  }

  /** The result is to be run when the request has been answered. An `ordered` one holds later answers back. */
  public Runnable asked(boolean ordered) {
    final Request request = new Request(ordered);
    unanswered.add(request);
    return request;
  }

  /** Of about the last whole second, or 0 if that shows nothing. One thread at a time may ask. */
  long readMeanNs() {
    final long now = clock.getAsLong();
    if (now - since >= AVERAGED_OVER_NS) {
      meanNs = measure(now);
      since = now;
    }
    return meanNs;
  }

  /** As of the last reading: the oldest request's age, if the vertex has never had an answer in this JVM; or 0. */
  long unansweredNs() {
    return unansweredNs;
  }

  private long measure(long now) {
    final long count = answered.sumThenReset();
    final long answeredInNs = count == 0 ? 0 : tookNs.sumThenReset() / count;
    if (count > 0) {
      latelyLongestNs = Math.max(longestNs.getThenReset(), latelyLongestNs - latelyLongestNs / READINGS_REMEMBERED);
      firstAnswersBy = firstAnswersBy == null ? now : firstAnswersBy;
    }
    unansweredNs = firstAnswersBy == null && vertexLongestNs.get() == 0 ? overdueNs(now, 0, 0) : 0;
    // The quick answers come first, and alone they would be learnt as the usual. Only the answers that other subtasks
    // have had can tell a service that hangs from one that is always slow.
    if (firstAnswersBy == null || unanswered.stream()
        .anyMatch(request -> request.began - firstAnswersBy < 0 && now - request.began < LOST_AFTER_NS)) {
      final long knownNs = vertexLongestNs.get();
      return knownNs == 0 ? 0 : overdueNs(now, count, Math.max(knownNs, latelyLongestNs));
    }
    vertexLongestNs.set(latelyLongestNs);
    return Math.max(answeredInNs, overdueNs(now, count, latelyLongestNs));
  }

  // A request that is never answered must count too. By Little's law, those that are overdue add their number, divided
  // by the rate of answers, to the mean.
  private long overdueNs(long now, long answers, long usualLongestNs) {
    long overdue = 0;
    long oldestNs = 0;
    long heldNs = 0;
    for (Request request : unanswered) {
      final long ageNs = now - request.began;
      if (ageNs > Math.max(AVERAGED_OVER_NS, 2 * usualLongestNs)) {
        overdue += ageNs < LOST_AFTER_NS ? 1 : 0;
        oldestNs = Math.max(oldestNs, ageNs);
        heldNs = Math.max(heldNs, request.ordered ? ageNs : 0);
      }
    }
    return answers == 0 ? oldestNs : Math.max(heldNs, Math.min(oldestNs, overdue * (now - since) / answers));
  }

  private final class Request implements Runnable {
    final long began = clock.getAsLong();
    final boolean ordered;

    Request(boolean ordered) {
      this.ordered = ordered;
    }

    // A late answer may follow a timeout's.
    @Override
    public void run() {
      if (unanswered.remove(this)) {
        final long took = clock.getAsLong() - began;
        tookNs.add(took);
        longestNs.accumulate(took);
        answered.increment();
      }
    }
  }
}
