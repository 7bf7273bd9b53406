package holdup.spark;

import holdup.Job;
import holdup.ParentProcess;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.rpc.RpcEndpointRef;

/** Starts and stops the plugin in the driver. */
final class DriverSide implements DriverPlugin {
  static final boolean IS_CHILD_OF_PYTHON = System.getenv("_PYSPARK_DRIVER_CONN_INFO_PATH") != null;

  private final Guard guard = new Guard(this::abandon);
  private volatile Session session;
  private volatile DriverTimeline timeline;
  private volatile Executors executors;
  private volatile FailedStreams streams;
  private volatile ParentProcess python;

  /** Returns the settings for the executors, or none if they are to stay off. */
  @Override
  public Map<String, String> init(SparkContext spark, PluginContext context) {
    final Map<String, String> passedOn = new HashMap<>();
    guard.run(() -> {
      final Map<String, String> settings = Session.settingsOf(context.conf());
      session = new Session(settings, context.executorID());
      if (!session.job.isOpen()) {
        return;
      }
      python = IS_CHILD_OF_PYTHON ? ParentProcess.watch() : null;
      timeline = new DriverTimeline(session);
      executors = new Executors(session.job, spark::isStopped);
      streams = new FailedStreams(session, timeline.arrears);
      session.job.coordinate();
      session.job.shouldRun();
      final ListenerQueue queue = new ListenerQueue(
          spark, new Listener(guard, timeline, executors, streams, context.conf().getInt("spark.task.cpus", 1)));
      guard.keepSampling(new DriverSampler(session.job, timeline, queue, executors));
      passedOn.putAll(settings);
    });
    return passedOn;
  }

  /** An executor sends its id and its {@link StageInbox}. Spark cannot read the plugin's own classes in a message. */
  @Override
  public Object receive(Object message) {
    final Object[] greeting = (Object[]) message;
    guard.run(() -> executors.admit((String) greeting[0], (RpcEndpointRef) greeting[1]));
    return true;
  }

  @Override
  public void shutdown() {
    if (python != null) {
      guard.run(this::followPython);
    }
    guard.stop();
    if (streams != null) {
      streams.close();
    }
    if (timeline != null) {
      timeline.end();
    }
    if (session != null) {
      session.close();
    }
  }

  // If the program has stopped the context itself, it may yet fail, and the JVM exits only after that.
  private void followPython() {
    final ParentProcess parent = python;
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> {
        if (DriverTimeline.isFailure(parent.awaitStatus(timeline.likelyStatus()))) {
          Job.withdrawClosedEnds(Session.FLUSH_MS);
        }
      }));
    } catch (IllegalStateException exiting) {
      timeline.programExited(parent.awaitStatus(timeline.likelyStatus()));
    }
  }

  private void abandon() {
    if (session != null) {
      session.abandon();
    }
  }
}
