package holdup.flink;

import java.io.IOException;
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
  private final long job;
  private final Map<Integer, Worker> latest = new HashMap<>();
  private final Map<Thread, Handle> relays = new ConcurrentHashMap<>();
  private final CountDownLatch deserted = new CountDownLatch(1);
  private final AtomicBoolean toldOfOperators = new AtomicBoolean();
  private final Thread keeper = new Thread(this::keep, "holdup-keeper");
  private final Thread exitHook = new Thread(this::awaitClose, "holdup-exit");
  private int members;
  private boolean closing;

  private Session(Assignment first, long job) {
    this.first = first;
    this.job = job;
  }

  /** Returns null if the library is turned off. Any other result needs one call of {@link #leave}. */
  static synchronized Session join(Assignment assignment) throws IOException {
    Session session = BY_RUN.get(assignment.run);
    if (session == null) {
      Native.load();
      final long job = checked(Native.open(Native.text(assignment.job), assignment.workers,
          Native.text(assignment.run), Native.text(Agent.cluster()), RING_EVENTS));
      if (job == 0) {
        return null;
      }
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
    final int op = Native.operator(job, Native.text(name));
    final String reason = op == 0 ? Native.text(Native.error()) : "";
    if (!reason.isEmpty() && !toldOfOperators.getAndSet(true)) {
      LOG.warn("holdup: job '{}': {}", first.job, reason);
    }
    return op;
  }

  /**
   * Only a member may call this. Flink may deploy an attempt while an earlier one is still closing, or has yet to
   * start. The later attempt is the worker, and the earlier records no more.
   */
  Worker openWorker(Assignment who) throws IOException {
    synchronized (latest) {
      final Worker other = latest.get(who.worker);
      if (other != null && other.attempt > who.attempt) {
        return new Worker(this, who, new Handle(0));
      }
      if (other != null) {
        other.end();
      }
      final Worker worker = new Worker(this, who, new Handle(checked(
          Native.openWorker(job, who.worker, Native.text(who.name), Native.text(who.process), Native.text(who.host)))));
      latest.put(who.worker, worker);
      return worker;
    }
  }

  /** Only a member may call this. */
  void vital(int worker, int sign, long value) {
    Native.vital(job, worker, sign, value);
  }

  /** Only a member may call this. */
  void frame(int worker, String text) {
    Native.frame(job, worker, Native.text(text));
  }

  /** Only a member may call this. */
  void failure(int worker, String text) {
    Native.failure(job, worker, Native.text(text));
  }

  /** From any thread, at any time. */
  void send(long agoNs, int from, int to, int ch, long seq) {
    Handle relay = relays.get(Thread.currentThread());
    if (relay == null) {
      relay = openRelay();
    }
    final long pointer = relay.borrow();
    try {
      Native.relaySend(job, pointer, agoNs, from, to, ch, seq);
    } finally {
      relay.giveBack(pointer);
    }
  }

  private synchronized Handle openRelay() {
    final Handle relay = new Handle(closing ? 0 : Native.openRelay(job));
    relays.put(Thread.currentThread(), relay);
    return relay;
  }

  // A null handle with no reason means that the library is turned off.
  private static long checked(long pointer) throws IOException {
    final String reason = pointer == 0 ? Native.text(Native.error()) : "";
    if (!reason.isEmpty()) {
      throw new IOException(reason);
    }
    return pointer;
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
      retireRelays(false);
      final String problem = Native.text(Native.problem(job));
      if (!problem.equals(known)) {
        LOG.warn("holdup: job '{}': {}", first.job, problem.isEmpty() ? "events are delivered again" : problem);
        known = problem;
      }
    }
    sampler.close();
    synchronized (this) {
      closing = true;
    }
    retireRelays(true);
    final long[] counts = Native.close(job, FLUSH_MS);
    LOG.info("holdup: job '{}' recorded {} events here: {} acknowledged, {} dropped, {} refused, {} never sent",
        first.job, counts[0], counts[1], counts[2], counts[3], counts[4]);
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

  private void retireRelays(boolean evenOfLiveThreads) {
    for (Thread thread : relays.keySet()) {
      if (evenOfLiveThreads || !thread.isAlive()) {
        Native.closeRelay(relays.remove(thread).retire());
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
