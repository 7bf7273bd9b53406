package holdup.flink;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * One subtask's place in its job, as the JobManager decided it. Only the JobManager sees the whole graph, so this is
 * how all TaskManagers agree on the run and on the workers' numbers.
 *
 * <p>It travels in a field added to the deployment descriptor, as an array of the JDK's own types: a version, then the
 * fields below in order. Java serialization skips the field where a TaskManager has no agent. Fields may be
 * appended within a version, so that the JobManager's agent may be older or newer than a TaskManager's.
 */
final class Assignment {
  private static final int VERSION = 2;

  String job;
  String run;
  int workers;
  int worker;
  String op;
  String name;
  String process;
  String host;
  /** For each input gate, the number of the producing vertex's first subtask. A gate's index is its channel. */
  int[] firstSenders;
  /** For each produced partition, who reads each of its subpartitions, as {@link Runs}. */
  int[][] receivers;
  /** For each produced partition, the index of the gate through which it is read. */
  int[] channels;
  int attempt;
  /** Subtasks that have finished, and whose ends this one must repeat. They have no inputs or outputs. */
  List<Assignment> finished = List.of();
  /** What tells the job from others, if its name is one of Flink's defaults. */
  String program;
  /** Null if neither the job's configuration nor the JobManager's environment has them. */
  String objectives;
  String labels;

  Object encode() {
    return new Object[] {VERSION, job, run, workers, worker, op, name, process, host, firstSenders, receivers, channels,
        attempt, finished.stream().map(Assignment::encode).toArray(), program, objectives, labels};
  }

  static Assignment decode(Object encoded) {
    final var fields = Arrays.asList((Object[]) encoded).iterator();
    final int version = (Integer) fields.next();
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "the JobManager's agent writes assignments of version " + version + ", and this one reads " + VERSION);
    }
    final Assignment result = new Assignment();
    result.job = (String) fields.next();
    result.run = (String) fields.next();
    result.workers = (Integer) fields.next();
    result.worker = (Integer) fields.next();
    result.op = (String) fields.next();
    result.name = (String) fields.next();
    result.process = (String) fields.next();
    result.host = (String) fields.next();
    result.firstSenders = (int[]) fields.next();
    result.receivers = (int[][]) fields.next();
    result.channels = (int[]) fields.next();
    result.attempt = (Integer) fields.next();
    result.finished = Arrays.stream((Object[]) fields.next()).map(Assignment::decode).collect(Collectors.toList());
    result.program = fields.hasNext() ? (String) fields.next() : null;
    if (fields.hasNext()) {
      result.objectives = (String) fields.next();
      result.labels = (String) fields.next();
    }
    return result;
  }
}
