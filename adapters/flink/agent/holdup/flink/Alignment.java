package holdup.flink;

import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.api.common.eventtime.WatermarkAlignmentParams;
import org.apache.flink.runtime.operators.coordination.CoordinatorStore;
import org.apache.flink.runtime.source.event.ReportedWatermarkEvent;

/**
 * On the JobManager: who lags in a group of sources whose watermarks are aligned. Flink keeps only the lowest
 * watermark, so each report is tagged with its worker, and each answer with the worker that is furthest behind.
 */
public final class Alignment {
  private static final ThreadLocal<Integer> LAGGARD = new ThreadLocal<>();

  private Alignment() {}

  public static void reported(CoordinatorStore store, WatermarkAlignmentParams group, Object event) {
    if (event instanceof ReportedWatermarkEvent && ((Tagged) event).holdupTag() != null) {
      watermarks(store, group)
          .put((Integer) ((Tagged) event).holdupTag(), ((ReportedWatermarkEvent) event).getWatermark());
    }
  }

  /** This thread goes on to make the answers. */
  public static void announcing(CoordinatorStore store, WatermarkAlignmentParams group) {
    final Map<Integer, Long> watermarks = watermarks(store, group);
    LAGGARD.set(
        watermarks.isEmpty() ? null : Collections.min(watermarks.entrySet(), Map.Entry.comparingByValue()).getKey());
  }

  public static void answered(Tagged event) {
    event.holdupTag(LAGGARD.get());
  }

  // The store lives as long as the execution graph, and so as long as the workers' numbers.
  @SuppressWarnings("unchecked")
  private static Map<Integer, Long> watermarks(CoordinatorStore store, WatermarkAlignmentParams group) {
    return (Map<Integer, Long>) store.compute(Map.entry(Alignment.class, group.getWatermarkGroup()),
        (key, known) -> known != null ? known : new ConcurrentHashMap<Integer, Long>());
  }
}
