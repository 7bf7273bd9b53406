package holdup.flink;

import java.util.concurrent.TimeUnit;
import org.apache.flink.util.SerializedThrowable;

/** Whether a job fails soon after each start. Flink may start it again too quickly for it ever to seem down. */
final class Failovers {
  private static final int IN_A_LOOP = 3;
  private static final long SOON_NS = TimeUnit.SECONDS.toNanos(20);
  private static final long LEAST_PROOF_NS = TimeUnit.SECONDS.toNanos(3);

  private boolean isDeployed;
  private long deployedNs;
  private long longestLifeNs;
  private int inARow;
  private String cause;

  synchronized void deployed() {
    isDeployed = true;
    deployedNs = System.nanoTime();
  }

  /** Only the first failure after a deployment counts, as the others follow from it. */
  synchronized void failed(Throwable failure) {
    if (!isDeployed) {
      return;
    }
    isDeployed = false;
    final long lifeNs = System.nanoTime() - deployedNs;
    inARow = lifeNs < SOON_NS ? inARow + 1 : 0;
    longestLifeNs = inARow <= 1 ? 0 : Math.max(longestLifeNs, lifeNs);
    cause = classOf(failure);
  }

  /** A sentence, or null. The loop is over once the job has run for twice as long as any of its attempts did. */
  synchronized String loop() {
    final boolean isProven = isDeployed && System.nanoTime() - deployedNs > Math.max(LEAST_PROOF_NS, 2 * longestLifeNs);
    return inARow < IN_A_LOOP || isProven
        ? null
        : "Flink keeps starting the job again. It last failed with " + cause + ".";
  }

  // A message may hold the job's data.
  static String classOf(Throwable failure) {
    return failure instanceof SerializedThrowable
        ? ((SerializedThrowable) failure).getOriginalErrorClassName()
        : failure.getClass().getName();
  }
}
