package holdup.flink;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.flink.runtime.clusterframework.types.ResourceID;
import org.apache.flink.runtime.deployment.TaskDeploymentDescriptor;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.executiongraph.Execution;
import org.apache.flink.runtime.executiongraph.ExecutionGraph;
import org.apache.flink.runtime.executiongraph.ExecutionJobVertex;
import org.apache.flink.runtime.executiongraph.ExecutionVertex;
import org.apache.flink.runtime.executiongraph.ExecutionVertexInputInfo;
import org.apache.flink.runtime.executiongraph.IndexRange;
import org.apache.flink.runtime.executiongraph.IntermediateResult;
import org.apache.flink.runtime.executiongraph.IntermediateResultPartition;
import org.apache.flink.runtime.jobgraph.JobVertexID;
import org.apache.flink.runtime.scheduler.strategy.ConsumerVertexGroup;
import org.apache.flink.runtime.scheduler.strategy.ExecutionVertexID;
import org.apache.flink.runtime.taskmanager.TaskManagerLocation;
import org.apache.flink.runtime.util.EnvironmentInformation;

/** On the JobManager: numbers one execution graph's subtasks, vertex by vertex from the sources, and names its runs. */
final class Roster {
  static final Set<ExecutionState> ALIVE =
      Set.of(ExecutionState.DEPLOYING, ExecutionState.INITIALIZING, ExecutionState.RUNNING);

  final String program;
  private final ExecutionGraph graph;
  private final Map<JobVertexID, Integer> firstWorkers = new HashMap<>();
  private final Map<JobVertexID, String> operators = new HashMap<>();
  private final Map<ExecutionVertex, Execution> deployed = new HashMap<>();
  // Of a finished subtask, the execution that last ended it again.
  private final Map<ExecutionVertex, Execution> enders = new HashMap<>();
  private final Map<ConsumerVertexGroup, int[]> knownReceivers = new IdentityHashMap<>();
  private int workers;
  private String run;

  Roster(ExecutionGraph graph) {
    this.graph = graph;
    final Map<String, Integer> uses = new HashMap<>();
    for (ExecutionJobVertex vertex : graph.getVerticesTopologically()) {
      firstWorkers.put(vertex.getJobVertexId(), workers);
      workers += vertex.getParallelism();
      // Workers with one operator name are compared, so two vertices that are both called "Map" must differ.
      final String name = Names.ofOperator(vertex.getName());
      final int use = uses.merge(name, 1, Integer::sum);
      operators.put(vertex.getJobVertexId(), use == 1 ? name : name + " #" + use);
    }
    program = Names.isDefaultOfJob(graph.getJobName()) ? "vertices " + uses.hashCode() : null;
  }

  /** Whether all of a graph's subtasks run at once, and pass on their results as they go. */
  static boolean isStreaming(ExecutionGraph graph) {
    return graph.getAllIntermediateResults().values().stream()
        .allMatch(result -> result.getResultType().mustBePipelinedConsumed());
  }

  /** The subtasks that have neither finished nor a place to run. Any thread may ask. */
  int countLacking() {
    int lacking = 0;
    for (ExecutionVertex subtask : graph.getAllExecutionVertices()) {
      final ExecutionState state = subtask.getExecutionState();
      lacking += ALIVE.contains(state) || state == ExecutionState.FINISHED ? 0 : 1;
    }
    return lacking;
  }

  synchronized Assignment assign(Execution execution, TaskDeploymentDescriptor descriptor) {
    final ExecutionVertex subtask = execution.getVertex();
    final Execution last = deployed.get(subtask);
    final Assignment result = identify(execution);
    enders.remove(subtask);
    result.job = Names.ofJob(graph.getJobName(), graph.getJobID());
    result.program = program;
    result.run = runOf(execution);
    result.workers = workers;
    result.objectives = Submission.setting(graph.getJobConfiguration(), "holdup.objectives", "HOLDUP_OBJECTIVES");
    result.labels = Submission.setting(graph.getJobConfiguration(), "holdup.labels", "HOLDUP_LABELS");
    result.firstSenders = subtask.getJobVertex().getInputs().stream()
        .mapToInt(input -> firstWorkers.get(input.getProducer().getJobVertexId()))
        .toArray();
    assignOutputs(subtask, descriptor, result);
    result.finished = endsToRepeat(execution, last);
    return result;
  }

  private Assignment identify(Execution execution) {
    final ExecutionVertex subtask = execution.getVertex();
    final Assignment result = new Assignment();
    result.worker = number(subtask.getID());
    result.attempt = execution.getAttemptNumber();
    result.op = operators.get(subtask.getJobvertexId());
    result.name = result.op + " (" + (subtask.getParallelSubtaskIndex() + 1) + "/"
        + subtask.getTotalNumberOfParallelSubtasks() + ")";
    result.process = execution.getAssignedResourceLocation().getResourceID().getResourceIdString();
    result.host = hostOf(execution.getAssignedResourceLocation());
    return result;
  }

  // On Kubernetes and YARN the node is the machine, while the host name may be a pod's. Elsewhere the node only repeats
  // the TaskManager's address. An address prints as "name/number", with no look-up.
  private static String hostOf(TaskManagerLocation location) {
    final boolean repeats = List.of(location.address().toString().split("/")).contains(location.getNodeId());
    return repeats ? location.getHostname() : location.getNodeId();
  }

  // While no subtask runs, the analyzer may close the generation, and the next awaits every worker. So the first
  // subtask to come back ends the finished ones again. So does the first to leave the TaskManager on which they ended,
  // which may be lost, and is listed until all its workers have gone elsewhere. It does so at each attempt, since one
  // may fail before it has.
  private List<Assignment> endsToRepeat(Execution execution, Execution last) {
    final boolean first =
        deployed.values().stream().noneMatch(other -> other != execution && ALIVE.contains(other.getState()));
    final boolean moves = last != null && !placeOf(last).equals(placeOf(execution));
    final List<Assignment> finished = new ArrayList<>();
    for (ExecutionVertex subtask : deployed.keySet()) {
      final Execution other = subtask.getCurrentExecutionAttempt();
      if (other.getState() != ExecutionState.FINISHED) {
        continue;
      }
      final Execution ender = enders.getOrDefault(subtask, other);
      if (first || ender.getVertex() == execution.getVertex() || (moves && placeOf(ender).equals(placeOf(last)))) {
        enders.put(subtask, execution);
        finished.add(identify(other));
      }
    }
    return finished;
  }

  private static ResourceID placeOf(Execution execution) {
    return execution.getAssignedResourceLocation().getResourceID();
  }

  private void assignOutputs(ExecutionVertex subtask, TaskDeploymentDescriptor descriptor, Assignment result) {
    final int outputs = descriptor.getProducedPartitions().size();
    result.receivers = new int[outputs][];
    result.channels = new int[outputs];
    for (int i = 0; i < outputs; i++) {
      final IntermediateResultPartition partition =
          subtask.getProducedPartitions().get(descriptor.getProducedPartitions().get(i).getPartitionId());
      final ExecutionVertexID first = partition.getConsumerVertexGroups().get(0).getFirst();
      final List<IntermediateResult> gates = graph.getJobVertex(first.getJobVertexId()).getInputs();
      result.receivers[i] = receivers(partition);
      result.channels[i] = gates.indexOf(partition.getIntermediateResult());
    }
  }

  // All the partitions that one group reads have the same receivers. This runs on the JobManager's main thread.
  private int[] receivers(IntermediateResultPartition partition) {
    return knownReceivers.computeIfAbsent(
        partition.getConsumerVertexGroups().get(0), group -> Runs.pack(findReceivers(partition)));
  }

  // Where a rescale edge fans out, subpartitions are not read in the order of the subtasks.
  private int[] findReceivers(IntermediateResultPartition partition) {
    final int[] receivers = new int[partition.getNumberOfSubpartitions()];
    for (ExecutionVertexID reader : partition.getConsumerVertexGroups().get(0)) {
      final ExecutionVertexInputInfo input = graph.getJobVertex(reader.getJobVertexId())
          .getTaskVertices()[reader.getSubtaskIndex()]
          .getExecutionVertexInputInfo(partition.getIntermediateResult().getId());
      subpartitionsOf(input).forEach(range -> receivers[range.getStartIndex()] = number(reader));
    }
    return receivers;
  }

  // The one call that differs between the releases.
  private static Stream<IndexRange> subpartitionsOf(ExecutionVertexInputInfo input) {
    final boolean old = EnvironmentInformation.getVersion().startsWith("1.");
    try {
      final Object read = ExecutionVertexInputInfo.class
          .getMethod(old ? "getSubpartitionIndexRange" : "getConsumedSubpartitionGroups").invoke(input);
      return (old ? Stream.of(read) : ((Map<?, ?>) read).values().stream()).map(IndexRange.class::cast);
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException(failure);
    }
  }

  // A run lasts until Flink has replaced all of its executions. When only one region fails over, the rest go on
  // recording, so its subtasks come back into the same run.
  private String runOf(Execution execution) {
    if (deployed.entrySet().stream().allMatch(old -> old.getKey().getCurrentExecutionAttempt() != old.getValue())) {
      deployed.clear();
      run = Submission.nextRun(graph.getJobID());
    }
    deployed.put(execution.getVertex(), execution);
    return run;
  }

  private int number(ExecutionVertexID subtask) {
    return firstWorkers.get(subtask.getJobVertexId()) + subtask.getSubtaskIndex();
  }
}
