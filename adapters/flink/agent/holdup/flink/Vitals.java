package holdup.flink;

import holdup.Sign;
import holdup.Stack;
import holdup.Stacks;
import holdup.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.metrics.Counter;
import org.apache.flink.runtime.io.network.netty.exception.TransportException;
import org.apache.flink.util.ExceptionUtils;

/** What goes on beside a subtask's runs and waits. Its threads note it here, and the {@link Sampler} passes it on. */
public final class Vitals {
  final Checkpoints checkpoints = new Checkpoints();
  private final Life life;
  private final Thread thread = Thread.currentThread();
  private final int kernelThread = Worker.thisThread();
  private final Map<Object, Long> uploads = new ConcurrentHashMap<>();
  private final Replies replies;
  private final List<Outbox> outboxes = new ArrayList<>();
  private volatile Chain chain;
  private volatile Sources sources;
  private Counter recordsOut;
  private long countedOut;
  private boolean stopped;
  private volatile long watermarkMs;
  private volatile boolean watermarkAwaited;
  private volatile boolean running = true;
  private volatile boolean countDue;

  Vitals(Life life, Assignment assignment) {
    this.life = life;
    replies = new Replies(System::nanoTime, assignment.job, assignment.op);
  }

  /** `out` is null in a subtask with nothing downstream. */
  synchronized void begin(Chain operators, Sources ownSources, Counter out) {
    chain = operators;
    sources = ownSources;
    recordsOut = out;
    watermarkAwaited = out != null;
  }

  synchronized Outbox newOutbox() {
    final Outbox outbox = new Outbox(System::nanoTime);
    outboxes.add(outbox);
    return outbox;
  }

  void running(boolean now) {
    if (running != now) {
      running = now;
    }
  }

  /** Whether the sampler has come by since the subtask last counted its records. */
  boolean isCountDue() {
    return countDue;
  }

  void counted() {
    if (countDue) {
      countDue = false;
    }
  }

  public Replies replies() {
    return replies;
  }

  public void sentWatermark(long timestamp) {
    watermarkMs = Math.max(timestamp, 0);
  }

  public void sentIdleness(boolean idle) {
    watermarkAwaited = !idle;
  }

  /** The asynchronous part of a checkpoint begins or ends. */
  public void uploading(Object upload, boolean begins) {
    if (begins) {
      uploads.put(upload, System.nanoTime());
    } else {
      uploads.remove(upload);
    }
  }

  synchronized void tellCounts() {
    countDue = true;
    checkpoints.tell(this::tell);
    if (recordsOut != null) {
      final long out = recordsOut.getCount();
      tell(Sign.RECORDS_OUT, out - countedOut);
      countedOut = out;
    }
    if (watermarkAwaited) {
      tell(Sign.WATERMARK_MS, watermarkMs);
    }
    final long inputMs = sources == null ? 0 : sources.readInputMs();
    if (inputMs > 0) {
      tell(Sign.INPUT_MS, inputMs);
    }
    final long replyNs = replies.readMeanNs();
    if (replyNs > 0) {
      tell(Sign.REPLY_NS, replyNs);
    }
    if (replies.unansweredNs() > 0) {
      tell(Sign.UNANSWERED_NS, replies.unansweredNs());
    }
    tell(Sign.HELD_NS, outboxes.stream().mapToLong(Outbox::heldNs).max().orElse(0));
    uploads.values().stream().min(Long::compare).ifPresent(since -> tell(Sign.UPLOAD_NS, System.nanoTime() - since));
  }

  void tellBacklog() {
    final long backlog = sources == null ? -1 : sources.readBacklog();
    if (backlog >= 0) {
      tell(Sign.BACKLOG, backlog);
    }
  }

  /** The sample stands for `periodNs`. */
  void tellFrame(Stacks<Frame> stacks, long periodNs) {
    final List<Frame> stack = running ? stacks.read(thread, kernelThread, this::tell) : List.of();
    if (running) {
      if (!stack.isEmpty() && stack.get(stack.size() - 1).inStateStore) {
        tell(Sign.STATE_NS, periodNs);
      }
      stack.stream().filter(frame -> frame.telling).reduce((outer, inner) -> inner).ifPresent(frame -> {
        final String operator = chain == null ? null : chain.operatorAt(stack);
        tell(operator == null ? frame.name : frame.name + " in " + operator);
      });
    }
  }

  /** `failure` is null unless the task failed. A broken connection is the doing of whoever was lost. */
  synchronized void stop(Throwable failure) {
    try {
      tellCounts();
      if (failure != null && ExceptionUtils.findThrowable(failure, TransportException.class).isEmpty()) {
        life.failure(failure);
      }
    } finally {
      stopped = true;
    }
  }

  private synchronized void tell(Sign sign, long value) {
    if (!stopped) {
      life.vital(sign, value);
    }
  }

  private synchronized void tell(Stack stack) {
    if (running && !stopped) {
      life.stack(stack);
    }
  }

  private synchronized void tell(String frame) {
    if (!stopped) {
      life.frame(frame);
    }
  }
}
