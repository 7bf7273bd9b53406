package holdup.spark;

import holdup.Manager;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.sql.streaming.StreamingQueryListener.QueryProgressEvent;
import org.apache.spark.sql.streaming.StreamingQueryListener.QueryStartedEvent;
import org.apache.spark.sql.streaming.StreamingQueryListener.QueryTerminatedEvent;

/**
 * Says that the application is down while one of its streaming queries has failed, or all its actions keep failing.
 * A query with the same id or {@link StreamIdentity} takes a failed one's place. One that keeps failing is back only
 * once it has finished a batch, or has lasted a minute.
 */
final class FailedStreams {
  private static final long PROVEN_AFTER_NS = TimeUnit.MINUTES.toNanos(1);

  private static final class Stream {
    String name;
    String identity;
    UUID run;
    int failures;  // since its last batch
    boolean runs;
    long startedNs;
  }

  private final Session session;
  private final Arrears arrears;
  private final Map<UUID, Stream> byId = new LinkedHashMap<>();
  private Manager manager;

  FailedStreams(Session session, Arrears arrears) {
    this.session = session;
    this.arrears = arrears;
  }

  synchronized void on(SparkListenerEvent event) {
    if (event instanceof QueryStartedEvent) {
      started((QueryStartedEvent) event);
    } else if (event instanceof QueryTerminatedEvent) {
      terminated((QueryTerminatedEvent) event);
    } else if (event instanceof QueryProgressEvent) {
      final Stream stream = byId.get(((QueryProgressEvent) event).progress().id());
      if (stream != null && stream.runs) {
        stream.failures = 0;
      }
    }
  }

  synchronized void speakIfDown() {
    if (manager == null && (arrears.trouble(System.currentTimeMillis()) != null
        || byId.values().stream().anyMatch(stream -> stream.failures > 0))) {
      manager = new Manager(session.name, () -> session.options, this::trouble, this::close);
      manager.start();
    }
  }

  /** How the application itself ends decides from now. */
  synchronized void close() {
    if (manager != null) {
      manager.withdraw();
    }
  }

  private void started(QueryStartedEvent start) {
    final String identity = StreamIdentity.of(start);
    final UUID before = byId.containsKey(start.id())
        ? start.id()
        : byId.keySet().stream().filter(id -> !byId.get(id).runs && byId.get(id).identity.equals(identity))
            .findFirst().orElse(null);
    final Stream stream = before == null ? new Stream() : byId.remove(before);
    stream.name = start.name();
    stream.identity = identity;
    stream.run = start.runId();
    stream.runs = true;
    stream.startedNs = System.nanoTime();
    byId.put(start.id(), stream);
  }

  // A query's end may be told after its successor's start.
  private void terminated(QueryTerminatedEvent end) {
    final Stream stream = byId.get(end.id());
    if (stream == null) {
      return;
    }
    stream.runs &= !stream.run.equals(end.runId());
    if (end.exception().isDefined()) {
      stream.failures++;
      speakIfDown();
    } else if (!stream.runs) {
      byId.remove(end.id());
    }
  }

  private synchronized String trouble() {
    for (Stream stream : byId.values()) {
      final String query = stream.name == null ? "A streaming query" : "The streaming query '" + stream.name + "'";
      if (stream.failures > 1 && (!stream.runs || System.nanoTime() - stream.startedNs < PROVEN_AFTER_NS)) {
        return query + " has failed " + stream.failures + " times since its last batch.";
      }
      if (!stream.runs) {
        return query + " has failed, and has not been started again.";
      }
    }
    return arrears.trouble(System.currentTimeMillis());
  }
}
