package holdup.flink;

import holdup.Job;
import holdup.Sign;
import holdup.Stack;
import holdup.Worker;

/** One attempt at a subtask. Once its worker has ended it tells nothing more, as the number may be its successor's. */
final class Life {
  final int attempt;
  final Worker worker;
  private final Session session;
  private final Job job;
  private final int number;

  Life(Session session, Job job, Assignment who) {
    this.session = session;
    this.job = job;
    number = who.worker;
    attempt = who.attempt;
    worker = job.worker(number, who.name, who.process, who.host);
  }

  /** This goes through the calling thread's own ring, so it competes with nothing. */
  void send(long agoNs, int to, int ch, long seq) {
    if (worker.isOpen()) {
      session.send(agoNs, number, to, ch, seq);
    }
  }

  void vital(Sign sign, long value) {
    if (worker.isOpen()) {
      job.vital(number, sign, value);
    }
  }

  void frame(String text) {
    if (worker.isOpen()) {
      job.frame(number, text);
    }
  }

  /** Null ends the planned work. */
  void planned(String name) {
    if (worker.isOpen()) {
      job.planned(number, name, 0);
    }
  }

  void stack(Stack stack) {
    if (worker.isOpen()) {
      job.stack(number, stack);
    }
  }

  void failure(String text) {
    final long now = worker.now();
    if (now != 0) {
      job.frameAt(number, now, text);
      job.vitalAt(number, now, Sign.FAILURES, 1);
    }
  }

  void failure(Throwable failure) {
    if (worker.isOpen()) {
      job.failure(number, failure);
    }
  }
}
