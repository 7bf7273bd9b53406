package holdup.spark;

import com.codahale.metrics.Counter;
import com.codahale.metrics.Gauge;
import com.codahale.metrics.MetricRegistry;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.LiveListenerBus;

/**
 * The listener's own queue, in which it neither waits for the application's listeners nor holds them up. Spark drops
 * events when it is full, and a start may then never get its end. So the listener asks the scheduler what is under way,
 * until it has read the events that came before the gap.
 */
final class ListenerQueue {
  private static final String NAME = "holdup";
  private static final int EMPTY_CHECKS = 2;  // at the first, the listener may still be reading the last event

  private final SparkContext spark;
  private final Listener listener;
  private final Counter dropped;
  private final Gauge<?> size;
  private long told;
  private int checksLeft;

  ListenerQueue(SparkContext spark, Listener listener) {
    this.spark = spark;
    this.listener = listener;
    final LiveListenerBus bus = spark.listenerBus();
    bus.addToQueue(listener, NAME);
    final MetricRegistry metrics = bus.metrics().metricRegistry();
    dropped = metrics.counter("queue." + NAME + ".numDroppedEvents");
    size = metrics.getGauges().get("queue." + NAME + ".size");
  }

  /** Call it once a slice. */
  void checkForGap() throws ReflectiveOperationException {
    final long missed = dropped.getCount() - told;
    told += missed;
    checksLeft = missed > 0 ? EMPTY_CHECKS : checksLeft;
    if (checksLeft > 0) {
      checksLeft -= size.getValue().equals(0) ? 1 : 0;
      listener.startAfresh(missed, spark);
    }
  }
}
