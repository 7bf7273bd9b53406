package holdup;

/** For one thread at a time, such as a network thread, that sends messages of workers in this process. */
public final class Relay implements AutoCloseable {
  private final Job job;
  private final Handle handle;

  Relay(Job job, Handle handle) {
    this.job = job;
    this.handle = handle;
  }

  /** As {@link Worker#now}. */
  public long now() {
    return handle.isRetired() ? 0 : job.now();
  }

  public void send(int from, int to, int ch, long seq) {
    sendAt(Native.NOW, from, to, ch, seq);
  }

  public void sendAt(long time, int from, int to, int ch, long seq) {
    synchronized (handle) {
      if (!handle.isRetired()) {
        Native.relaySend(handle.pointer(), time, from, to, ch, seq);
      }
    }
  }

  @Override
  public void close() {
    job.release(handle, Native::closeRelay);
  }
}
