package holdup.flink;

/** One end of a channel between two subtasks. Flink lets one thread at a time take buffers from it. */
public final class Link {
  private static final long NEVER = Long.MIN_VALUE;

  final int peer;
  final int channel;
  final Outbox outbox;  // null at the receiving end
  private final Subtask owner;
  private long latest;
  private long latestOvertaker = NEVER;
  private boolean released;
  private volatile long offeredAtNs = NEVER;

  Link(Subtask owner, int peer, int channel) {
    this(owner, peer, channel, null);
  }

  Link(Subtask owner, int peer, int channel, Outbox outbox) {
    this.outbox = outbox;
    this.owner = owner;
    this.peer = peer;
    this.channel = channel;
  }

  /** A buffer is queued, and will now be filled. */
  public void begun() {
    outbox.begun();
  }

  /** From any thread: the reader is being told that there is something to take. */
  public void offered() {
    owner.offered();
    outbox.offered();
    offeredAtNs = System.nanoTime();
  }

  /** The subpartition was polled, and `gave` a buffer or not. So many are still `queued`. */
  public void polled(boolean gave, int sequenceNumber, int queued, boolean hasMore) {
    outbox.polled(queued, hasMore);
    final long offered = offeredAtNs;
    offeredAtNs = NEVER;
    if (gave) {
      // A local reader takes the buffer itself. Were the send stamped then, its waking up would take no time, and any
      // remote link would look hundreds of times slower.
      final Subtask reader = Hooks.current();
      final boolean woke = offered != NEVER && reader != null && reader.isIdle();
      owner.sent(woke ? System.nanoTime() - offered : 0, peer, channel, widen(sequenceNumber));
    }
  }

  /** From any thread: no more buffers will leave. Flink may say so twice. */
  public synchronized void released() {
    if (!released) {
      released = true;
      owner.release();
    }
  }

  /** A barrier that may time out comes twice under one number: as an announcement that overtakes, then in its turn. */
  boolean isFirstArrival(long seq, boolean overtakes) {
    final boolean first = seq != latestOvertaker;
    if (overtakes) {
      latestOvertaker = seq;
    }
    return first;
  }

  /**
   * From Flink 2.3 on, a channel may itself give the buffers that a checkpoint found in flight. They are numbered from
   * the least int, while the sender's own begin at 0 and turn negative only when they wrap.
   */
  boolean isRestored(int sequenceNumber) {
    return sequenceNumber < 0 && latest < Integer.MAX_VALUE / 2;
  }

  /** Widens Flink's 32-bit sequence number, which wraps. It may step back a little: barriers overtake data. */
  long widen(int sequenceNumber) {
    latest += sequenceNumber - (int) latest;
    return latest;
  }
}
