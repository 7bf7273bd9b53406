package holdup.spark;

import holdup.Job;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.apache.spark.rpc.RpcEndpointRef;

/**
 * The executors as the driver knows them. It vouches for each, and tells them the names of a job's stages, which a task
 * does not carry. Those go by the connection that the tasks take, usually ahead of them, and nobody waits for them.
 */
final class Executors {
  // Spark's events give the reason for a removal only in words.
  private static final Pattern ON_PURPOSE = Pattern.compile("killed by driver|decommission", Pattern.CASE_INSENSITIVE);

  private static final long CONTACT_EVERY_NS = 5_000_000_000L;

  private final Job job;
  private final BooleanSupplier isStopping;
  private final Map<String, RpcEndpointRef> inboxes = new HashMap<>();
  private final Map<Integer, Map<Integer, String>> stagesOfJobs = new HashMap<>();
  private long contactedNs = System.nanoTime();

  Executors(Job job, BooleanSupplier isStopping) {
    this.job = job;
    this.isStopping = isStopping;
  }

  /** The executor waits for this, before it opens a worker or gets a task. */
  synchronized void admit(String executorId, RpcEndpointRef inbox) {
    job.vouch(Numbers.firstSlot(executorId), Numbers.BLOCK);
    inboxes.put(executorId, inbox);
    stagesOfJobs.values().forEach(inbox::send);
  }

  synchronized void remove(String executorId, String reason) {
    if (inboxes.remove(executorId) != null) {
      final boolean onPurpose = isStopping.getAsBoolean() || ON_PURPOSE.matcher(reason).find();
      job.dismiss(Numbers.firstSlot(executorId), onPurpose ? Job.Dismissal.STOPPED : Job.Dismissal.LOST);
    }
  }

  synchronized Set<String> admitted() {
    return new HashSet<>(inboxes.keySet());
  }

  synchronized void announce(int jobId, HashMap<Integer, String> stages) {
    stagesOfJobs.put(jobId, stages);
    tellAll(stages);
  }

  /** See {@link Endpoint#noteContact}. */
  synchronized void keepInContact() {
    if (System.nanoTime() - contactedNs > CONTACT_EVERY_NS) {
      contactedNs = System.nanoTime();
      tellAll(new HashMap<>());
    }
  }

  private void tellAll(HashMap<Integer, String> stages) {
    if (!isStopping.getAsBoolean()) {
      inboxes.values().forEach(inbox -> inbox.send(stages));
    }
  }

  synchronized void forget(int jobId) {
    stagesOfJobs.remove(jobId);
  }
}
