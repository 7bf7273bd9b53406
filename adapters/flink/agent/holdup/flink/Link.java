package holdup.flink;

/** One end of a channel between two subtasks. Flink lets one thread at a time take buffers from it. */
final class Link {
  final Subtask owner;
  final int peer;
  final int channel;
  private long latest;

  Link(Subtask owner, int peer, int channel) {
    this.owner = owner;
    this.peer = peer;
    this.channel = channel;
  }

  /** Widens Flink's 32-bit sequence number, which wraps. It may step back a little: barriers overtake data. */
  long widen(int sequenceNumber) {
    latest += sequenceNumber - (int) latest;
    return latest;
  }
}
