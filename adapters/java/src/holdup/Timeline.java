package holdup;

/**
 * The events of one worker. They are stamped with the present, or with the time that was given to {@link Worker#at}.
 * No call throws, or waits for anything but another thread's call for this worker. An event is ignored if it comes
 * after the worker has ended or its job is closed. Each `op` comes from {@link Job#op}.
 */
public class Timeline {
  /** In place of a partition or a round. */
  public static final long UNTOLD = -1;
  /** In place of the seq of an awaited message. */
  public static final long NEXT_SEQ = -1;

  final Handle handle;
  private final long time;

  Timeline(Handle handle, long time) {
    this.handle = handle;
    this.time = time;
  }

  /** From now the worker runs this operator. */
  public final void run(int op) {
    run(op, 0);
  }

  public final void run(int op, long records) {
    record(Native.RUN, op, records, 0);
  }

  /** Adds to the records of the current run. */
  public final void addRecords(long records) {
    record(Native.ADD_RECORDS, records, 0, 0);
  }

  /** The current run is a task: it has this part of the data, in this execution of its stage. */
  public final void task(long partition, long round) {
    record(Native.TASK, partition, round, 0);
  }

  /** From now it does nothing, until its next recv or run. This is holdup_wait, as Java has taken that name. */
  public final void idle(int op) {
    record(Native.WAIT, op, 0, 0);
  }

  /** It waits for a system outside the job, such as a database. `system` comes from {@link Job#op}. */
  public final void waitFor(int op, int system) {
    record(Native.WAIT_FOR, op, system, 0);
  }

  /** It is blocked by worker `on`, with no message to show for it: back-pressure, or a rendezvous. */
  public final void waitOn(int op, int on) {
    record(Native.WAIT_ON, op, on, 0);
  }

  /** It is blocked in round `seq` of a barrier or collective until the last member enters. */
  public final void waitGroup(int op, int group, long seq) {
    record(Native.WAIT_GROUP, op, group, seq);
  }

  /** The current wait is for this message, without which the worker cannot go on. */
  public final void awaits(int from, int ch, long seq) {
    record(Native.AWAITS, from, ch, seq);
  }

  /** A message leaves. Sender, receiver, `ch` and `seq` identify it, and `seq` rises on each link. */
  public final void send(int to, int ch, long seq) {
    record(Native.SEND, to, ch, seq);
  }

  /** The worker takes a message. */
  public final void recv(int from, int ch, long seq) {
    record(Native.RECV, from, ch, seq);
  }

  /** During a wait: the worker needs a result that `producer` made at that time, or just now if it is 0. */
  public final void take(int producer, long madeTime) {
    record(Native.TAKE, producer, madeTime, 0);
  }

  /** A result that users wait for was produced here. */
  public final void output() {
    record(Native.OUTPUT, 0, 0, 0);
  }

  /** The same for `records` results, whose input arrived at a time from {@link Job#now}. Either is 0 if unknown. */
  public final void output(long records, long inputTime) {
    record(Native.OUTPUT_RECORDS, records, inputTime, 0);
  }

  /** This source has that much input yet to read, until it next says. */
  public final void backlog(long records) {
    record(Native.BACKLOG, records, 0, 0);
  }

  /** The caller itself lost this many events, from now until the next run or wait. */
  public final void lost(long events) {
    record(Native.LOST, events, 0, 0);
  }

  private void record(int event, long a, long b, long c) {
    synchronized (handle) {
      if (!handle.isRetired()) {
        Native.record(handle.pointer(), event, time, a, b, c);
      }
    }
  }
}
