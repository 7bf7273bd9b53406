package holdup.flink;

import java.io.IOException;

/** A subtask's timeline. An event is dropped if it comes after the end, or while another thread is recording one. */
final class Worker {
  private enum Call { RUN, RECORDS, IDLE, WAIT_ON, WAIT_FOR, RECV, OUTPUT }

  private final Session session;
  private final int number;
  private final Handle handle;

  /** Takes over a membership of the session, unless it throws. */
  Worker(Session session, Assignment assignment) throws IOException {
    this.session = session;
    number = assignment.worker;
    handle = session.openWorker(assignment);
  }

  void run(int op) {
    record(Call.RUN, op, 0, 0);
  }

  void addRecords(long records) {
    record(Call.RECORDS, 0, 0, records);
  }

  void idle(int op) {
    record(Call.IDLE, op, 0, 0);
  }

  void waitOn(int op, int other) {
    record(Call.WAIT_ON, op, other, 0);
  }

  void waitFor(int op, int system) {
    record(Call.WAIT_FOR, op, system, 0);
  }

  void recv(int from, int ch, long seq) {
    record(Call.RECV, ch, from, seq);
  }

  void output() {
    record(Call.OUTPUT, 0, 0, 0);
  }

  /** This goes through the calling thread's own ring, so it competes with nothing. */
  void send(long agoNs, int to, int ch, long seq) {
    session.send(agoNs, number, to, ch, seq);
  }

  void end() {
    Native.end(handle.retire());
    session.leave();
  }

  private void record(Call call, int label, int peer, long value) {
    final long worker = handle.borrow();
    try {
      if (call == Call.RUN) {
        Native.run(worker, label);
      } else if (call == Call.RECORDS) {
        Native.addRecords(worker, value);
      } else if (call == Call.IDLE) {
        Native.idle(worker, label);
      } else if (call == Call.WAIT_ON) {
        Native.waitOn(worker, label, peer);
      } else if (call == Call.WAIT_FOR) {
        Native.waitFor(worker, label, peer);
      } else if (call == Call.RECV) {
        Native.recv(worker, peer, label, value);
      } else {
        Native.output(worker);
      }
    } finally {
      handle.giveBack(worker);
    }
  }
}
