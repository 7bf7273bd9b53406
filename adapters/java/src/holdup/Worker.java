package holdup;

import java.util.function.LongConsumer;

/** One life of one of a job's workers, from {@link Job#worker}. Of the ways to end it, the first call counts. */
public final class Worker extends Timeline implements AutoCloseable {
  /** For {@link #setThread}: the caller gives the signs of threads itself, with {@link Job#vital}. */
  public static final int NO_THREAD = -1;

  private final Job job;

  Worker(Job job, Handle handle) {
    super(handle, Native.NOW);
    this.job = job;
  }

  /** Records at a time from {@link #now}, as in {@code worker.at(t).run(op)}. One reading can stamp several events. */
  public Timeline at(long time) {
    return new Timeline(handle, time);
  }

  /** As {@link Job#now}, but it is 0 once the worker has ended. */
  public long now() {
    return isOpen() ? job.now() : 0;
  }

  /**
   * In this operator the worker handles so many records with this key. Call it for each record, or for a random one in
   * every `records`. Only counts leave the process, unless HOLDUP_KEYS is "plain".
   */
  public void key(int op, byte[] key, long records) {
    if (key != null && records > 0) {
      tell(worker -> Native.key(worker, op, key, records));
    }
  }

  public void key(int op, String key, long records) {
    key(op, Native.bytes(String.valueOf(key)), records);
  }

  public void key(int op, long key, long records) {
    key(op, Long.toString(key), records);
  }

  /** The kernel's signs are those of this thread, from {@link #thisThread}, or of the recording one if it is 0. */
  public void setThread(int thread) {
    tell(worker -> Native.setThread(worker, thread));
  }

  /** The kernel's number for the calling thread. It is 0 until a job has been opened. */
  public static int thisThread() {
    return Native.isLoaded() ? Native.thisThread() : 0;
  }

  /** False once it has ended, or if the library is turned off. */
  public boolean isOpen() {
    return !handle.isRetired();
  }

  /** The worker has finished. Its number may be opened again. */
  public void end() {
    endAt(Native.NOW);
  }

  public void endAt(long time) {
    job.release(handle, worker -> Native.record(worker, Native.END, time, 0, 0, 0));
  }

  /** It ends, but goes missing if the process then exits with a failure, or by {@link Job#withdrawEnds}. */
  public void endInDoubt() {
    job.release(handle, worker -> Native.endInDoubt(job.pointer, worker));
  }

  /** The worker is missing from now on, as if it had died. Call it when the worker fails, before {@link #close}. */
  public void abandon() {
    job.release(handle, Native::abandon);
  }

  /** It was stopped on purpose before it had finished. It is missing, but that is no fault. */
  public void terminate() {
    job.release(handle, Native::terminate);
  }

  /** The same as {@link #end}. */
  @Override
  public void close() {
    end();
  }

  /** In a paced job: the worker has recorded everything before this time. */
  public void advance(long time) {
    tell(worker -> Native.advance(worker, time));
  }

  /** In a paced job: from the slice that holds this time, the caller has added `offsetNs` to the worker's clock. */
  public void setClock(long time, long offsetNs, long uncertaintyNs) {
    tell(worker -> Native.setClock(worker, time, offsetNs, uncertaintyNs));
  }

  /** How many more events the ring takes now. A worker that is not open takes any number. */
  public long room() {
    return isOpen() ? handle.lend(Native::room) : Long.MAX_VALUE;
  }

  private void tell(LongConsumer call) {
    handle.lend(worker -> {
      call.accept(worker);
      return 0;
    });
  }
}
