import holdup.Job;
import holdup.Options;
import holdup.Relay;
import holdup.Sign;
import holdup.Timeline;
import holdup.Worker;

/** Records one event of each kind, by the library's clock or else paced. Usage: EveryEvent JOB [PACED_FROM_NS] */
public final class EveryEvent {
  private EveryEvent() {}

  public static void main(String[] arguments) {
    final long start = arguments.length > 1 ? Long.parseLong(arguments[1]) : 0;
    final Job job = Job.open(arguments[0], 2, new Options().run("first").pacedFrom(start).ringEvents(1024));
    final Worker worker = job.worker(0, "erste 💳", "pod-1", "rack-4");
    final Worker other = job.worker(1);
    final Relay relay = job.relay();
    final long time = start == 0 ? job.now() : start;
    record(job, start == 0 ? worker : worker.at(time), time);
    relay.sendAt(time, 1, 0, 5, 6);
    job.vitalAt(0, time, Sign.INPUT_MS, 77);
    job.frameAt(0, time, "Sink.flush");
    job.plannedAt(0, time, "savepoint", 1500);
    if (start != 0) {
      worker.advance(start + 1);
      worker.endAt(start + 2);
      other.endAt(start + 2);
    }
    System.out.println(job.close(60_000));
  }

  private static void record(Job job, Timeline timeline, long time) {
    final int op = job.op("größe");
    timeline.run(op, 3);
    timeline.task(1L << 40, 2);
    timeline.send(1, 5, 1L << 41);
    timeline.addRecords(4);
    timeline.output();
    timeline.output(64, time - 1_000_000_000);
    timeline.idle(op);
    timeline.awaits(1, 5, Worker.NEXT_SEQ);
    timeline.recv(1, 5, 6);
    timeline.waitFor(op, job.op("postgres"));
    timeline.waitOn(op, 1);
    timeline.waitGroup(op, 7, 8);
    timeline.backlog(10);
    timeline.lost(9);
  }
}
