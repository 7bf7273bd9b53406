package holdup.flink;

import holdup.Worker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.flink.metrics.Counter;
import org.apache.flink.metrics.SimpleCounter;
import org.apache.flink.runtime.checkpoint.channel.InputChannelInfo;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.io.network.partition.BufferWritingResultPartition;
import org.apache.flink.runtime.io.network.partition.ResultSubpartition;
import org.apache.flink.runtime.io.network.partition.consumer.IndexedInputGate;
import org.apache.flink.runtime.metrics.TimerGauge;
import org.apache.flink.runtime.metrics.groups.TaskIOMetricGroup;
import org.apache.flink.streaming.api.operators.StreamOperator;
import org.apache.flink.streaming.runtime.tasks.OperatorChain;
import org.apache.flink.streaming.runtime.tasks.SourceStreamTask;
import org.apache.flink.streaming.runtime.tasks.StreamTask;

/**
 * Turns what the hooks see of one subtask into its worker's events. A run lasts for one network buffer, and its
 * records are read from Flink's own counter when it ends, so no event is made for each record. A run that is still
 * going when the sampler next comes by ends with its current record, so a slow subtask counts as often as a quick one.
 *
 * <p>It belongs to the task's thread. Any thread may call it for an outgoing {@link Link}, and a legacy source's
 * own thread reports its waits for buffers.
 */
public final class Subtask {
  // A subtask is untraced while it restores its state, and after it has stopped.
  private enum State { UNTRACED, RUNNING, IDLE, BLOCKED }

  final Keys keys;
  private final Session session;
  private final Assignment assignment;
  private final Vitals vitals;
  private final Life life;
  private final Worker worker;
  private final int mainOp;
  private final int checkpointOp;
  private final int alignmentOp;
  private final AtomicInteger users = new AtomicInteger(1);  // the task, and each subpartition until it is released
  private final Map<String, Integer> systems = new HashMap<>();
  private Link[][] inputs = {};
  private BufferWritingResultPartition[] outputs = {};
  private Barriers barriers;
  private Sources sources;
  private TaskIOMetricGroup gauges;
  private Counter records = new SimpleCounter();
  private long countedRecords;
  private long recordsAtOutput;

  private State state = State.UNTRACED;
  private int op;
  private boolean readsOutside;
  private boolean legacySource;
  private volatile boolean outOfBuffers;
  private TimerGauge suspendedFor;
  private boolean yielding;
  private long watermark = Long.MIN_VALUE;
  private boolean runHasOutput;

  /** Takes over a membership of the session, unless it throws. */
  Subtask(Session session, Assignment assignment) {
    this.session = session;
    this.assignment = assignment;
    mainOp = session.operator(assignment.op);
    checkpointOp = session.operator("checkpoint of " + assignment.op);
    alignmentOp = session.operator("watermark alignment of " + assignment.op);
    op = mainOp;
    // Restoring takes as long as the state is large. Under a name of its own it is compared with nobody's.
    final int restoreOp = session.operator("restore of " + assignment.name);
    life = session.begin(assignment);
    worker = life.worker;
    vitals = new Vitals(life, assignment);
    keys = new Keys(worker, mainOp);
    worker.run(restoreOp);
    life.planned("restore");
    session.sampler.watch(vitals);
  }

  public Vitals vitals() {
    return vitals;
  }

  public int number() {
    return assignment.worker;
  }

  /** Finds the other end of every channel, before the first buffer moves. */
  public void connect(Environment environment) {
    gauges = environment.getMetricGroup().getIOMetricGroup();
    inputs = Arrays.stream(environment.getAllInputGates()).map(this::connect).toArray(Link[][]::new);
    barriers = new Barriers(inputs, Arrays.stream(environment.getAllInputGates())
        .flatMap(gate -> gate.getChannelInfos().stream()).toArray(InputChannelInfo[]::new));
    outputs = Arrays.stream(environment.getAllWriters())
        .map(BufferWritingResultPartition.class::cast)
        .toArray(BufferWritingResultPartition[]::new);
    for (int i = 0; i < outputs.length; i++) {
      ((Tagged) outputs[i].getBufferPool()).holdupTag(this);
      final int[] receivers = Runs.unpack(assignment.receivers[i]);
      for (ResultSubpartition subpartition : outputs[i].getAllPartitions()) {
        final int receiver = receivers[subpartition.getSubPartitionIndex()];
        ((Tagged) subpartition).holdupTag(new Link(this, receiver, assignment.channels[i], vitals.newOutbox()));
        users.incrementAndGet();
      }
    }
  }

  private Link[] connect(IndexedInputGate gate) {
    final int index = gate.getGateIndex();
    final Link[] links = new Link[gate.getNumberOfInputChannels()];
    Arrays.setAll(links, i -> new Link(
        this, assignment.firstSenders[index] + gate.getChannel(i).getPartitionId().getProducerId().getSubtaskIndex(),
        index));
    return links;
  }

  /**
   * State is restored, and processing begins, with the records that an unaligned checkpoint found in flight. `head` is
   * null in a subtask that had finished before the restart.
   */
  @SuppressWarnings("deprecation")
  void begin(StreamTask<?, ?> task, OperatorChain<?, ?> operators, StreamOperator<?> head) {
    readsOutside = inputs.length == 0 || !operators.getSourceTaskInputs().isEmpty();
    legacySource = task instanceof SourceStreamTask;
    learnChain(task, operators);
    if (inputs.length > 0) {
      records = gauges.getNumRecordsInCounter();
    } else if (head != null) {
      records = head.getMetricGroup().getIOMetricGroup().getNumRecordsOutCounter();
    }
    countedRecords = records.getCount();
    recordsAtOutput = countedRecords;
    state = State.RUNNING;
    life.planned(null);
    vitals.running(!legacySource);
    if (legacySource) {
      worker.idle(mainOp);
    } else {
      worker.run(mainOp);
    }
  }

  private void learnChain(StreamTask<?, ?> task, OperatorChain<?, ?> operators) {
    final List<StreamOperator<?>> all = new ArrayList<>();
    operators.getAllOperators().forEach(wrapper -> all.add(wrapper.getStreamOperator()));
    sources = new Sources(session, all);
    vitals.begin(new Chain(task, all), sources, outputs.length == 0 ? null : gauges.getNumRecordsOutCounter());
  }

  /** The task cannot go on for now. Which of its gauges Flink is about to start says why. */
  public void suspended(TimerGauge reason) {
    suspendedFor = reason;
  }

  /** The thread will block on its empty mailbox. As in Flink's UI, it is busy while its state changelog catches up. */
  public void awaitMail() {
    if (yielding || !isTraced()) {
      yielding = false;
    } else if (suspendedFor == gauges.getSoftBackPressuredTimePerSecond()) {
      block();
    } else if (state != State.IDLE && suspendedFor != gauges.getChangelogBusyTimeMsPerSecond()) {
      finishRun(State.IDLE);
      awaitInput();
    }
  }

  /** The outside system that an asynchronous I/O operator calls. */
  public int systemOf(StreamOperator<?> operator) {
    return session.operator(Chain.nameOf(operator));
  }

  /**
   * An operator will await mail in the middle of its work. Only asynchronous I/O and look-ups are known to wait for
   * an outside `system`. For any other operator that is null, and the wait is part of its run.
   */
  public void yields(Integer system) {
    yielding = true;
    if (system != null && isTraced()) {
      finishRun(State.BLOCKED);
      worker.waitFor(op, system);
    }
  }

  /** The thread sleeps until a request to its state store, or to another `system`, is answered. Null ends the wait. */
  public void awaitAnswer(String system) {
    if (isTraced() && system == null) {
      startRun();
    } else if (isTraced()) {
      finishRun(State.BLOCKED);
      worker.waitFor(op, systems.computeIfAbsent(system, session::operator));
    }
  }

  private void awaitInput() {
    final Link withholder = barriers.missing();
    final int system = sources.owingSystem();
    final boolean ahead = sources.awaitsAlignment();
    if (withholder != null) {
      worker.waitOn(checkpointOp, withholder.peer);
      worker.awaits(withholder.peer, withholder.channel, Worker.NEXT_SEQ);
    } else if (ahead && sources.laggard() != Sources.NOBODY && sources.laggard() != number()) {
      worker.waitOn(alignmentOp, sources.laggard());
    } else if (!ahead && !sources.hasPausedSplits() && system != Sources.NOBODY) {
      worker.waitFor(op, system);
    } else {
      worker.idle(op);
    }
  }

  public void barrierArrived(Set<InputChannelInfo> arrivedOn, boolean blocks) {
    barriers.arrived(arrivedOn, blocks);
  }

  public void inputEnded(InputChannelInfo channel) {
    barriers.ended(channel);
  }

  public void alignedWhen(CompletableFuture<?> future, Set<String> pausedSplits) {
    sources.alignedWhen(future, pausedSplits);
  }

  public void lagging(int other) {
    sources.lagging(other);
  }

  /** A mail is about to run. If it says that input has arrived, the wait is left for the receive to end. */
  public void mail(boolean resumes) {
    final boolean messageFollows = resumes && state == State.IDLE && !readsOutside;
    if (isTraced() && state == State.RUNNING) {
      runHasOutput = false;
      betweenRecords();
    } else if (isTraced() && !messageFollows) {
      startRun();
    }
  }

  /** Whatever record the thread had is done. */
  public void betweenRecords() {
    if (vitals.isCountDue() && state == State.RUNNING && !legacySource) {
      startRun();
    }
  }

  public void received(InputChannelInfo channel, int sequenceNumber, boolean overtakes) {
    final Link link = inputs[channel.getGateIdx()][channel.getInputChannelIdx()];
    if (link.isRestored(sequenceNumber)) {
      recovered();
      return;
    }
    final long seq = link.widen(sequenceNumber);
    if (isTraced()) {
      finishRun(State.RUNNING);
    }
    if (link.isFirstArrival(seq, overtakes)) {
      worker.recv(link.peer, link.channel, seq);
    }
    if (isTraced()) {
      worker.run(op);
    }
  }

  /** A buffer comes from a checkpoint. Nobody in this run has sent it. */
  public void recovered() {
    if (isTraced()) {
      startRun();
    }
  }

  /** Output is ready. */
  void offered() {
    // A legacy source's work cannot be told from its waits for input. An empty run ends the path at that input.
    if (legacySource && !outOfBuffers) {
      markLegacyInput();
    }
  }

  void sent(long agoNs, int to, int ch, long seq) {
    life.send(agoNs, to, ch, seq);
  }

  /** An output buffer is begun. A source that never waits has nothing else to end its runs. */
  public void nextOutputBuffer() {
    if (isTraced() && inputs.length == 0) {
      startRun();
    }
  }

  /** The thread blocks in the middle of a record, since no output buffer is free. */
  public void awaitBuffer() {
    outOfBuffers = true;
    if (legacySource) {
      worker.waitOn(mainOp, slowestReceiver());
    } else if (isTraced()) {
      block();
    }
  }

  public void gotBuffer() {
    outOfBuffers = false;
    if (legacySource) {
      markLegacyInput();
    } else if (isTraced()) {
      startRun();
    }
  }

  /** The synchronous part of a checkpoint begins or ends. */
  public void checkpointing(boolean begins) {
    if (isTraced()) {
      finishRun(State.RUNNING);
      op = begins ? checkpointOp : mainOp;
      worker.run(op);
      life.planned(begins ? "checkpoint" : null);
    }
  }

  /**
   * An operator has dealt with a watermark. The last of a chain is the first to say so. A watermark is event time,
   * which need not follow any clock, so it is not given as the time of the output's input.
   */
  public void passedWatermark(long timestamp) {
    if (outputs.length == 0 && timestamp > watermark && !runHasOutput && state == State.RUNNING) {
      runHasOutput = true;
      final long reached = records.getCount();
      worker.output(reached - recordsAtOutput, 0);
      recordsAtOutput = reached;
    }
    watermark = Math.max(watermark, timestamp);
  }

  /** The task is over, though its last buffers may be yet to leave. */
  void stop(Throwable failure) {
    finishRun(State.UNTRACED);
    worker.idle(mainOp);
    session.sampler.forget(vitals);
    try {
      vitals.stop(failure);
    } finally {
      release();
    }
  }

  void release() {
    if (users.decrementAndGet() == 0) {
      worker.end();
      session.leave();
    }
  }

  /** From any thread: the job has lost this subtask, which is missing from now on however its task stops. */
  void abandon(boolean onPurpose) {
    if (onPurpose) {
      worker.terminate();
    } else {
      worker.abandon();
    }
  }

  /** From any thread. */
  void fail(String failure) {
    life.failure(failure);
  }

  boolean isIdle() {
    return state == State.IDLE;
  }

  private boolean isTraced() {
    return state != State.UNTRACED && !legacySource;
  }

  private void markLegacyInput() {
    worker.run(mainOp);
    worker.idle(mainOp);
  }

  private void startRun() {
    finishRun(State.RUNNING);
    worker.run(op);
  }

  private void block() {
    finishRun(State.BLOCKED);
    worker.waitOn(op, slowestReceiver());
  }

  private void finishRun(State next) {
    final long uncounted = state == State.RUNNING && op == mainOp ? records.getCount() - countedRecords : 0;
    if (uncounted > 0) {
      worker.addRecords(uncounted);
      countedRecords += uncounted;
    }
    state = next;
    vitals.counted();
    vitals.running(next == State.RUNNING);
    runHasOutput = false;
  }

  // Flink does not say which channel used the buffers up. It is the one with the longest queue, in a pool that is full.
  private int slowestReceiver() {
    ResultSubpartition slowest = null;
    long worst = Long.MIN_VALUE;
    for (BufferWritingResultPartition output : outputs) {
      final long full = output.isAvailable() ? 0 : Integer.MAX_VALUE;
      for (ResultSubpartition subpartition : output.getAllPartitions()) {
        final long pressure = full + subpartition.unsynchronizedGetNumberOfQueuedBuffers();
        if (pressure > worst) {
          worst = pressure;
          slowest = subpartition;
        }
      }
    }
    return ((Link) ((Tagged) slowest).holdupTag()).peer;
  }
}
