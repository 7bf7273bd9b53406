package holdup;

/** How a job is opened. What is not set has the default that holdup.h gives. */
public final class Options {
  String run;
  String cluster;
  String credentials;
  long bufferBytes;
  int ringEvents;
  long pacedFromNs;
  boolean quiet;
  String program;
  String objectives;
  String labels;

  /** The same in all processes of one launch of the job. A new value replaces the launch that is running. */
  public Options run(String launch) {
    run = launch;
    return this;
  }

  /** Says that the job's name is only a default, and what tells this program from others with that name. */
  public Options program(String identity) {
    program = identity;
    return this;
  }

  /** ADDR[,ADDR...]. */
  public Options cluster(String addresses) {
    cluster = addresses;
    return this;
  }

  public Options credentials(String directory) {
    credentials = directory;
    return this;
  }

  /** The budget for segments that await acknowledgement. */
  public Options bufferBytes(long bytes) {
    bufferBytes = notNegative(bytes);
    return this;
  }

  /** The size of each worker's ring. */
  public Options ringEvents(int events) {
    ringEvents = (int) notNegative(events);
    return this;
  }

  /** The caller keeps time from this instant on, with {@link Worker#at} and {@link Worker#advance}. */
  public Options pacedFrom(long ns) {
    pacedFromNs = notNegative(ns);
    return this;
  }

  /** The library says nothing on standard error, as the caller shows {@link Job#problem} itself. */
  public Options quiet() {
    quiet = true;
    return this;
  }

  /** What counts as harm, such as "latency=2s,for=30s". */
  public Options objectives(String text) {
    objectives = text;
    return this;
  }

  /** For the job's alerts, such as "tier=1,owner=payments". */
  public Options labels(String text) {
    labels = text;
    return this;
  }

  private static long notNegative(long value) {
    if (value < 0) {
      throw new IllegalArgumentException(value + " is negative");
    }
    return value;
  }
}
