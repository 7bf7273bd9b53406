package holdup.flink;

import holdup.Stacks;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the vital signs of one session's subtasks. Reading a stack waits for its thread, and a connector's gauge may
 * do anything, so each kind of sample has a thread of its own, and nobody waits for those.
 */
final class Sampler {
  private static final Logger LOG = LoggerFactory.getLogger(Sampler.class);
  private static final long SLICE_NS = 100_000_000;
  private static final long BACKLOG_EVERY_NS = 2 * SLICE_NS;
  private static final long STACK_EVERY_NS = Stacks.STOPS_ALL_THREADS ? 10 * SLICE_NS : SLICE_NS;

  private final Set<Vitals> watched = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  void start() {
    final Stacks<Frame> stacks = new Stacks<>(Frame::new);
    repeat("holdup-counts", SLICE_NS, Vitals::tellCounts);
    repeat("holdup-backlog", BACKLOG_EVERY_NS, Vitals::tellBacklog);
    repeat("holdup-stacks", STACK_EVERY_NS, vitals -> vitals.tellFrame(stacks, STACK_EVERY_NS));
  }

  void watch(Vitals vitals) {
    watched.add(vitals);
  }

  void forget(Vitals vitals) {
    watched.remove(vitals);
  }

  void close() {
    closed = true;
  }

  // Each sample is at a random instant of its period, or it would keep step with Flink's timers.
  private void repeat(String name, long periodNs, Consumer<Vitals> sample) {
    final Thread thread = new Thread(() -> {
      while (!closed) {
        final long nextPeriodNs = periodNs - System.currentTimeMillis() * 1_000_000 % periodNs;
        LockSupport.parkNanos(nextPeriodNs + ThreadLocalRandom.current().nextLong(periodNs * 9 / 10));
        for (Vitals vitals : watched) {
          try {
            sample.accept(vitals);
          } catch (Throwable failure) {  // Flink may be set to exit when any thread dies
            LOG.debug("holdup: a sample failed", failure);
          }
        }
      }
    }, name);
    thread.setContextClassLoader(null);
    thread.setDaemon(true);
    thread.start();
  }
}
