package holdup.flink;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.flink.metrics.Gauge;
import org.apache.flink.streaming.api.operators.SourceOperator;
import org.apache.flink.streaming.api.operators.StreamOperator;

/** The sources in a subtask's chain, usually one or none, and why they have nothing to give. */
final class Sources {
  static final int NOBODY = -1;

  private final List<SourceOperator<?, ?>> operators;
  private final int[] systems;
  private volatile int owing = NOBODY;
  private CompletableFuture<?> aligned = CompletableFuture.completedFuture(null);
  private int laggard = NOBODY;

  Sources(Session session, List<StreamOperator<?>> all) {
    operators = all.stream().filter(SourceOperator.class::isInstance)
        .map(operator -> (SourceOperator<?, ?>) operator).collect(Collectors.toList());
    systems = operators.stream()
        .mapToInt(source -> session.operator(Chain.nameOf(source).replaceFirst("^Source: ", ""))).toArray();
  }

  /** The records yet to be read, or -1 if no connector says. It runs their code, so not on the task's thread. */
  long readBacklog() {
    long total = -1;
    int system = NOBODY;
    for (int i = 0; i < systems.length; i++) {
      final Gauge<?> gauge = (Gauge<?>) ((Tagged) operators.get(i).getSourceMetricGroup()).holdupTag();
      final Number pending = gauge == null ? null : (Number) gauge.getValue();
      if (pending != null && pending.longValue() >= 0) {
        total = Math.max(total, 0) + pending.longValue();
        system = pending.longValue() > 0 ? systems[i] : system;
      }
    }
    owing = system;
    return total;
  }

  /** The outside system that has records which it has not handed over. With none, an idle source only lacks input. */
  int owingSystem() {
    return owing;
  }

  /** The source may read again when `future` completes. */
  void alignedWhen(CompletableFuture<?> future) {
    if (!future.isDone()) {
      aligned = future;
    }
  }

  void lagging(int worker) {
    laggard = worker;
  }

  boolean awaitsAlignment() {
    return !aligned.isDone();
  }

  /** The worker that had the lowest watermark when the JobManager last said how far sources may go. */
  int laggard() {
    return laggard;
  }
}
