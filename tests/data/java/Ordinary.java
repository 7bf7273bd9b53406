import holdup.Job;
import holdup.Worker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;

/** Draws, saves and fails, with a secret in its arguments, keys and error.  Usage: Ordinary SECRET */
public final class Ordinary {
  private Ordinary() {}

  public static void main(String[] arguments) throws Exception {
    final Random random = new Random(0);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> System.out.println(random.nextLong())));
    try (Job job = Job.open("ordinary-java", 1); Worker worker = job.worker(0)) {
      for (int step = 0; step < 30; step++) {
        worker.run(job.op("draw"), 1);
        worker.key(job.op("draw"), arguments[0], 1);
        Files.writeString(Path.of(Integer.toString(step)), Long.toString(random.nextLong()));
        Thread.sleep(50);
        worker.output();
      }
      System.gc();
      System.out.println(new ProcessBuilder("false").start().waitFor());
      final Exception failure = new IllegalStateException(arguments[0]);
      job.failure(0, failure);
      worker.abandon();
      throw failure;
    }
  }
}
