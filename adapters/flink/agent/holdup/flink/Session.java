package holdup.flink;

import holdup.Job;
import holdup.Options;
import holdup.Relay;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This JVM's part in one run of a job: the library's handle, shared by the subtasks. A thread of its own logs delivery
 * problems, and closes the handle after the last subtask has left, so no task ever waits for the analyzer.
 */
final class Session {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);
  // Flink records a few events for each network buffer, and the library empties a ring every 20 ms.
  private static final int RING_EVENTS = 16_384;
  private static final int FLUSH_MS = 2_000;
  private static final int CHECK_EVERY_S = 10;
  private static final Map<String, Session> BY_RUN = new HashMap<>();

  final Sampler sampler = new Sampler();
  private final Assignment first;
  private final Job job;
  private final Map<Integer, Life> latest = new HashMap<>();
  private final Map<Thread, Relay> relays = new ConcurrentHashMap<>();
  private final CountDownLatch deserted = new CountDownLatch(1);
  private final AtomicBoolean toldOfOperators = new AtomicBoolean();
  private final Thread keeper = new Thread(this::keep, "holdup-keeper");
  private final Thread exitHook = new Thread(this::awaitClose, "holdup-exit");
  private int members;

  private Session(Assignment first, Job job) {
    this.first = first;
    this.job = job;
  }

  /** Returns null if the library is turned off. Any other result needs one call of {@link #leave}. */
  static synchronized Session join(Assignment assignment) {
    Session session = BY_RUN.get(assignment.run);
    if (session == null) {
      final Job job = Job.open(assignment.job, assignment.workers,
          new Options()
              .run(assignment.run)
              .program(assignment.program)
              .objectives(assignment.objectives)
              .labels(assignment.labels)
              .cluster(Agent.cluster())
              .ringEvents(RING_EVENTS)
              .quiet());
      if (!job.isOpen() && !job.problem().isEmpty()) {
        throw new IllegalArgumentException(job.problem());
      }
      if (!job.isOpen()) {
        return null;
      }
      job.shouldRun();
      session = new Session(assignment, job);
      session.start();
      BY_RUN.put(assignment.run, session);
    }
    session.members++;
    return session;
  }

  void leave() {
    synchronized (Session.class) {
      if (--members == 0) {
        BY_RUN.remove(first.run);
        deserted.countDown();
      }
    }
  }

  /** Only a member may call this. */
  int operator(String name) {
    final int op = job.op(name);
    final String reason = op == Job.NO_OP ? Job.error() : "";
    if (!reason.isEmpty() && !toldOfOperators.getAndSet(true)) {
      LOG.warn("holdup: job '{}': {}", first.job, reason);
    }
    return op;
  }

  /**
   * Only a member may call this. Flink may deploy an attempt while an earlier one is still closing, or has yet to
   * start. The later attempt is the worker, and the earlier records no more.
   */
  Life begin(Assignment who) {
    synchronized (latest) {
      final Life other = latest.get(who.worker);
      if (other != null && other.attempt > who.attempt) {
        return new Life(this, Job.off(), who);
      }
      if (other != null) {
        other.worker.end();
      }
      final Life life = new Life(this, job, who);
      latest.put(who.worker, life);
      return life;
    }
  }

  /** From any thread, at any time. */
  void send(long agoNs, int from, int to, int ch, long seq) {
    Relay relay = relays.get(Thread.currentThread());
    if (relay == null) {
      relay = job.relay();
      relays.put(Thread.currentThread(), relay);
    }
    if (agoNs == 0) {
      relay.send(from, to, ch, seq);
    } else {
      relay.sendAt(relay.now() - agoNs, from, to, ch, seq);
    }
  }

  private void start() {
    // A new thread would otherwise keep the job's class loader alive.
    keeper.setContextClassLoader(null);
    exitHook.setContextClassLoader(null);
    keeper.setDaemon(true);
    keeper.start();
    sampler.start();
    Runtime.getRuntime().addShutdownHook(exitHook);
    LOG.info("holdup: recording job '{}', of {} workers", first.job, first.workers);
  }

  private void keep() {
    String known = "";
    while (!isDesertedWithin(CHECK_EVERY_S)) {
      closeRelaysOfDeadThreads();
      final String problem = job.problem();
      if (!problem.equals(known)) {
        LOG.warn("holdup: job '{}': {}", first.job, problem.isEmpty() ? "events are delivered again" : problem);
        known = problem;
      }
    }
    sampler.close();
    LOG.info("holdup: job '{}' {}", first.job, job.close(FLUSH_MS));
    try {
      Runtime.getRuntime().removeShutdownHook(exitHook);
    } catch (IllegalStateException exiting) {
      LOG.debug("holdup: closed while the JVM exits");
    }
  }

  // Nothing but the end of the session may stop the keeper, since members still use the handle.
  private boolean isDesertedWithin(int seconds) {
    try {
      return deserted.await(seconds, TimeUnit.SECONDS);
    } catch (InterruptedException interrupted) {
      return false;
    }
  }

  private void closeRelaysOfDeadThreads() {
    for (Thread thread : relays.keySet()) {
      if (!thread.isAlive()) {
        relays.remove(thread).close();
      }
    }
  }

  // A TaskManager often exits as soon as its job ends, and its workers would then be reported as silent.
  private void awaitClose() {
    try {
      keeper.join(FLUSH_MS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
