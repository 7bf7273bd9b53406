import holdup.Job;
import holdup.Options;
import holdup.Relay;
import holdup.Sign;
import holdup.Stack;
import holdup.Stacks;
import holdup.Timeline;
import holdup.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;

/** Threads share a job's handles, and make every call with odd arguments, before, while and after it is closed. */
public final class Misuse {
  private static final long[] ODD = {0, 1, -1, 5000, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE};
  private static final String[] TEXTS = {null, "", "a\0b", "\ud800", "x".repeat(5000)};
  private static final int CALLS = 2000;

  private final Job job = Job.open("misuse", 2, new Options().ringEvents(256).quiet());
  private final AtomicReference<Worker> shared = new AtomicReference<>(job.worker(0));
  private final AtomicReference<Relay> relay = new AtomicReference<>(job.relay());
  private final Stacks<String> stacks = new Stacks<>((owner, method) -> method);

  public static void main(String[] arguments) throws Exception {
    final ExecutorService threads = Executors.newCachedThreadPool();
    try {
      for (int round = 0; round < 40; round++) {
        final Misuse misuse = new Misuse();
        final List<Callable<Boolean>> users = new ArrayList<>();
        for (int thread = 0; thread < 4; thread++) {
          final Random random = new Random(round * 4 + thread);
          users.add(() -> misuse.use(random));
        }
        for (Future<Boolean> stillOpen : threads.invokeAll(users)) {
          System.out.print(stillOpen.get() ? "open" : "");
        }
      }
    } finally {
      threads.shutdown();
    }
    try (Job job = Job.open("misuse", 1, new Options().quiet())) {
      job.worker(1);
    } catch (IllegalArgumentException refusal) {
      System.out.println("refused");
    }
  }

  private boolean use(Random random) {
    final int closeAt = random.nextInt(CALLS);
    for (int call = 0; call < CALLS; call++) {
      if (call == closeAt) {
        job.close(0);
      }
      final List<Runnable> calls = calls(random, ODD[random.nextInt(ODD.length)], ODD[random.nextInt(ODD.length)]);
      calls.get(random.nextInt(calls.size())).run();
    }
    return job.isOpen() || shared.get().isOpen() || job.worker(1).isOpen();
  }

  private List<Runnable> calls(Random random, long a, long b) {
    final Worker worker = shared.get();
    final Timeline line = random.nextBoolean() ? worker : worker.at(b);
    final String text = TEXTS[random.nextInt(TEXTS.length)];
    final int i = (int) a;
    final int j = (int) b;
    return List.of(() -> line.run(i, b), () -> line.addRecords(a), () -> line.task(a, b), () -> line.idle(i),
        () -> line.waitFor(i, j), () -> line.waitOn(i, j), () -> line.waitGroup(i, j, a), () -> line.awaits(i, j, a),
        () -> line.send(i, j, a), () -> line.recv(i, j, a), () -> line.output(a, b), () -> line.backlog(a),
        () -> line.lost(a), worker::now, worker::room, worker::end, worker::abandon, worker::endInDoubt,
        worker::terminate,
        () -> worker.endAt(a), () -> worker.advance(a), () -> worker.setClock(a, b, a), () -> job.op(text),
        () -> job.vitalAt(i, b, Sign.CPU_NS, a), () -> job.frame(i, text), job::counters, job::problem,
        job::withdrawEnds, () -> relay.get().sendAt(a, i, j, i, b), () -> relay.getAndSet(job.relay()).close(),
        () -> line.take(i, b), () -> worker.setThread(i),
        () -> worker.key(i, text, b), () -> job.stackAt(i, b, new Stack(List.of("" + text, ""), j, text)),
        () -> stacks.read(Thread.currentThread(), j, stack -> job.stack(i, stack)),
        () -> stacks.read(i == 0 ? null : new Thread()), () -> reopen(0, text), () -> reopen(i, text));
  }

  private void reopen(int number, String name) {
    try {
      shared.set(job.worker(number, name, name, name));
    } catch (IllegalArgumentException inUseOrInvalid) {
      job.failure(number, inUseOrInvalid);
    }
  }
}
