package holdup.spark;

import holdup.Job;
import holdup.Options;
import holdup.Worker;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.SparkConf;
import org.apache.spark.util.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The driver's or one executor's part of the job. The driver works out the settings, and Spark passes them on. */
final class Session {
  static final int FLUSH_MS = 2_000;
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);
  private static final int RING_EVENTS = 16_384;

  final String name;
  final Options options;
  final Job job;
  private final String process;
  private final Map<String, Integer> ops = new ConcurrentHashMap<>();
  private final List<Worker> workers = new CopyOnWriteArrayList<>();

  /** The process's own environment overrides the driver's cluster and credentials. */
  Session(Map<String, String> settings, String executorId) {
    process = "executor-" + executorId;
    name = settings.get("job");
    options = new Options()
        .run(settings.get("run"))
        .ringEvents(RING_EVENTS)
        .program(settings.get("program"))
        .objectives(settings.get("objectives"))
        .labels(settings.get("labels"))
        .cluster(variable("HOLDUP_CLUSTER", settings.get("cluster")))
        .credentials(variable("HOLDUP_CREDENTIALS", settings.get("credentials")));
    job = Job.open(name, Job.ELASTIC, options);
    if (!job.isOpen() && !job.problem().isEmpty()) {
      throw new IllegalArgumentException(job.problem());
    }
  }

  static Map<String, String> settingsOf(SparkConf conf) {
    final String given = conf.get("spark.holdup.job", variable("HOLDUP_JOB", ""));
    return Map.of("job", given.isEmpty() ? conf.get("spark.app.name") : given, "program",
        given.isEmpty() ? System.getProperty("user.name") + " " + mainOf(conf) : "", "run",
        variable("HOLDUP_RUN", UUID.randomUUID().toString()), "cluster",
        conf.get("spark.holdup.cluster", variable("HOLDUP_CLUSTER", "")), "credentials",
        conf.get("spark.holdup.credentials", variable("HOLDUP_CREDENTIALS", "")), "objectives",
        conf.get("spark.holdup.objectives", variable("HOLDUP_OBJECTIVES", "")), "labels",
        conf.get("spark.holdup.labels", variable("HOLDUP_LABELS", "")));
  }

  /** The application's script or jars. PySpark that is run without spark-submit has neither, but has a directory. */
  private static String mainOf(SparkConf conf) {
    final Matcher script = Pattern.compile("\\S+\\.(py|R)\\b").matcher(System.getProperty("sun.java.command", ""));
    return script.find() ? script.group() : conf.get("spark.jars", System.getProperty("user.dir"));
  }

  int op(String name) {
    return ops.computeIfAbsent(name, job::op);
  }

  /** The worker begins in a wait. */
  Worker open(int number, String workersName) {
    final Worker worker = job.worker(number, workersName, process, Utils.localHostName());
    workers.add(worker);
    // Pools of threads and Python's processes do its work, so the plugin measures their time itself.
    worker.setThread(Worker.NO_THREAD);
    worker.idle(Job.NO_OP);
    return worker;
  }

  void abandon() {
    workers.forEach(Worker::abandon);
  }

  void close() {
    LOG.info("holdup: {}", job.close(FLUSH_MS));
  }

  private static String variable(String name, String otherwise) {
    final String value = System.getenv(name);
    return value == null || value.isEmpty() ? otherwise : value;
  }
}
