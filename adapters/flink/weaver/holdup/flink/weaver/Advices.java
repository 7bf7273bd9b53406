package holdup.flink.weaver;

import holdup.flink.Alignment;
import holdup.flink.Hooks;
import holdup.flink.Keys;
import holdup.flink.Link;
import holdup.flink.Submission;
import holdup.flink.Subtask;
import holdup.flink.Tagged;
import holdup.flink.Vitals;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import net.bytebuddy.asm.Advice.Argument;
import net.bytebuddy.asm.Advice.FieldValue;
import net.bytebuddy.asm.Advice.OnMethodEnter;
import net.bytebuddy.asm.Advice.OnMethodExit;
import net.bytebuddy.asm.Advice.Return;
import net.bytebuddy.asm.Advice.This;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.eventtime.WatermarkAlignmentParams;
import org.apache.flink.runtime.checkpoint.channel.InputChannelInfo;
import org.apache.flink.runtime.deployment.TaskDeploymentDescriptor;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.executiongraph.Execution;
import org.apache.flink.runtime.executiongraph.ExecutionAttemptID;
import org.apache.flink.runtime.io.network.api.CheckpointBarrier;
import org.apache.flink.runtime.io.network.partition.ResultSubpartition;
import org.apache.flink.runtime.io.network.partition.ResultSubpartition.BufferAndBacklog;
import org.apache.flink.runtime.io.network.partition.consumer.InputChannel;
import org.apache.flink.runtime.io.network.partition.consumer.InputChannel.BufferAndAvailability;
import org.apache.flink.runtime.jobmaster.JobManagerRunner;
import org.apache.flink.runtime.metrics.TimerGauge;
import org.apache.flink.runtime.operators.coordination.CoordinatorStore;
import org.apache.flink.runtime.source.event.WatermarkAlignmentEvent;
import org.apache.flink.runtime.taskexecutor.JobTable;
import org.apache.flink.runtime.taskexecutor.slot.TaskSlotTable;
import org.apache.flink.runtime.taskmanager.Task;
import org.apache.flink.streaming.api.operators.KeyContext;
import org.apache.flink.streaming.api.operators.StreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.tasks.OperatorChain;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.apache.flink.streaming.runtime.watermarkstatus.WatermarkStatus;

/**
 * The code that is copied into Flink's methods; {@link Weaver} says which. These classes are never loaded. Each piece
 * is wrapped in a handler that discards whatever it throws.
 */
final class Advices {
  private Advices() {}

  interface TakeJob {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@Argument(0) Object plan, @Return JobManagerRunner runner) throws ReflectiveOperationException {
      Submission.submitted(plan, runner);
    }
  }

  interface Fail {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This Execution execution, @Argument(0) Throwable failure) {
      Submission.failing(execution, failure);
    }
  }

  interface CancelJob {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@Argument(0) JobID id) {
      Submission.cancelled(id);
    }
  }

  interface StopCluster {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter() {
      Submission.clusterIsStopping();
    }
  }

  interface Deploy {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@This Object factory, @Argument(0) Execution execution, @Return TaskDeploymentDescriptor result) {
      Hooks.deploying((Tagged) factory, execution, result);
    }
  }

  interface Submit {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@Argument(0) Object descriptor) {
      Hooks.submitting((Tagged) descriptor);
    }
  }

  interface Construct {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@This Object task) {
      Hooks.constructed((Tagged) task);
    }
  }

  interface Disconnect {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@FieldValue("taskSlotTable") TaskSlotTable<Task> slots, @Argument(0) JobTable.Connection job) {
      Hooks.disconnecting(slots.getTasks(job.getJobId()), Hooks.wasToldToStop());
    }
  }

  // A JobManager that stops or loses its leadership cancels its tasks as a user would. The request holds only this id.
  interface GiveUp {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This Execution execution) {
      ((Tagged) execution.getAttemptId()).holdupTag(Hooks.wasToldToStop());
    }
  }

  interface FailGlobally {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@Argument(0) Throwable failure) {
      Hooks.failingGlobally(failure);
    }

    @OnMethodExit(suppress = Throwable.class, onThrowable = Throwable.class)
    static void exit() {
      Hooks.failingGlobally(null);
    }
  }

  interface AskToCancel {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This Execution execution) {
      Hooks.cancelling((Tagged) execution.getAttemptId());
    }
  }

  interface Cancel {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@FieldValue("taskSlotTable") TaskSlotTable<Task> slots, @Argument(0) ExecutionAttemptID id) {
      final Task task = slots.getTask(id);
      final Object reason = ((Tagged) id).holdupTag();
      if (task != null && reason instanceof String) {
        Hooks.failedByJobManager((Tagged) task, (String) reason);
      } else if (task != null && reason != null) {
        Hooks.disconnecting(slots.getTasks(task.getJobID()), (Boolean) reason);
      }
    }
  }

  interface Start {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This Object task) {
      Hooks.starting((Tagged) task);
    }

    // A task that is cancelled before it starts has no resources to release.
    @OnMethodExit(suppress = Throwable.class, onThrowable = Throwable.class)
    static void exit() {
      Hooks.stopping(null);
    }
  }

  interface Release {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This Task task) {
      Hooks.stopping(task.getExecutionState() == ExecutionState.FAILED ? task.getFailureCause() : null);
    }
  }

  interface Restore {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This StreamTask<?, ?> task) {
      Hooks.restoring(task.getEnvironment());
    }
  }

  interface Begin {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(
        @This StreamTask<?, ?> task,
        @FieldValue("mainOperator") StreamOperator<?> head,
        @FieldValue("operatorChain") OperatorChain<?, ?> chain) {
      Hooks.beginning(task, chain, head);
    }
  }

  interface Suspend {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@Argument(0) TimerGauge reason) {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        subtask.suspended(reason);
      }
    }
  }

  interface TakeMail {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter() {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        subtask.awaitMail();
      }
    }
  }

  // Each operator has an executor of its own.
  interface OpenAsync {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This StreamOperator<?> operator, @FieldValue("mailboxExecutor") Object executor) {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        ((Tagged) executor).holdupTag(subtask.systemOf(operator));
      }
    }
  }

  interface Ask {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@This Object request, @FieldValue("resultFuture") Object entry) {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        // The unordered queue has a subclass of its own. Neither class is public.
        final boolean ordered = entry.getClass().getName().endsWith(".StreamRecordQueueEntry");
        ((Tagged) request).holdupTag(subtask.vitals().replies().asked(ordered));
      }
    }
  }

  interface TakeReply {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This Object request) {
      final Runnable count = (Runnable) ((Tagged) request).holdupTag();
      if (count != null) {
        count.run();
      }
    }
  }

  interface Yield {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This Object executor) {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        subtask.yields((Integer) ((Tagged) executor).holdupTag());
      }
    }
  }

  interface RunMail {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@FieldValue("descriptionFormat") String description) {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        subtask.mail("resume default action".equals(description));
      }
    }
  }

  interface Offer {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This Object subpartition) {
      final Link link = (Link) ((Tagged) subpartition).holdupTag();
      if (link != null) {
        link.offered();
      }
    }
  }

  interface Send {
    // Flink skips a buffer without bytes at the other end.
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@This ResultSubpartition subpartition, @Return BufferAndBacklog next) {
      final Link link = (Link) ((Tagged) subpartition).holdupTag();
      if (link != null) {
        link.polled(next != null && next.buffer().readableBytes() > 0, next == null ? 0 : next.getSequenceNumber(),
            subpartition.unsynchronizedGetNumberOfQueuedBuffers(), next != null && next.isDataAvailable());
      }
    }
  }

  interface CloseLink {
    @OnMethodExit(suppress = Throwable.class, onThrowable = Throwable.class)
    static void exit(@This Object subpartition) {
      final Link link = (Link) ((Tagged) subpartition).holdupTag();
      if (link != null) {
        link.released();
      }
    }
  }

  interface Receive {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@This InputChannel channel, @Return Optional<BufferAndAvailability> next) {
      final Subtask subtask = Hooks.current();
      if (subtask != null && next.isPresent()) {
        subtask.received(channel.getChannelInfo(), next.get().getSequenceNumber(), next.get().hasPriority());
      }
    }
  }

  interface Recover {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@Return Optional<BufferAndAvailability> next) {
      final Subtask subtask = Hooks.current();
      if (subtask != null && next.isPresent()) {
        subtask.recovered();
      }
    }
  }

  // This runs for each record. If a key's own code throws, no further sample is due.
  interface SetKey {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(
        @This KeyContext operator,
        @Argument(1) Object selector,
        @FieldValue(value = "holdupUntilKey", readOnly = false) int untilKey) {
      if (selector != null) {
        untilKey = untilKey - 1;
        if (untilKey <= 0) {
          untilKey = Integer.MAX_VALUE;
          untilKey = Keys.sample(operator, selector, operator.getCurrentKey());
        }
      }
    }
  }

  interface BeginBuffer {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter() {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        subtask.nextOutputBuffer();
      }
    }
  }

  interface AwaitBuffer {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This Object pool) {
      final Subtask subtask = (Subtask) ((Tagged) pool).holdupTag();
      if (subtask != null) {
        subtask.awaitBuffer();
      }
    }

    @OnMethodExit(suppress = Throwable.class)
    static void exit(@This Object pool) {
      final Subtask subtask = (Subtask) ((Tagged) pool).holdupTag();
      if (subtask != null) {
        subtask.gotBuffer();
      }
    }
  }

  interface Checkpoint {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter() {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        subtask.checkpointing(true);
      }
    }

    @OnMethodExit(suppress = Throwable.class, onThrowable = Throwable.class)
    static void exit() {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        subtask.checkpointing(false);
      }
    }
  }

  interface PassWatermark {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@Argument(0) Watermark watermark) {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        subtask.passedWatermark(watermark.getTimestamp());
      }
    }
  }

  // For an object that the task's thread makes, and another thread may use.
  interface KeepVitals {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@This Object made) {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        ((Tagged) made).holdupTag(subtask.vitals());
      }
    }
  }

  interface SendWatermark {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This Object output, @Argument(0) Watermark watermark) {
      final Vitals vitals = (Vitals) ((Tagged) output).holdupTag();
      if (vitals != null) {
        vitals.sentWatermark(watermark.getTimestamp());
      }
    }
  }

  interface SendIdleness {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This Object output, @Argument(0) WatermarkStatus status) {
      final Vitals vitals = (Vitals) ((Tagged) output).holdupTag();
      if (vitals != null) {
        vitals.sentIdleness(status.isIdle());
      }
    }
  }

  interface TakeBarrier {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@Argument(0) CheckpointBarrier barrier, @FieldValue("alignedChannels") Set<InputChannelInfo> on) {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        subtask.barrierArrived(on, !barrier.getCheckpointOptions().isUnalignedCheckpoint());
      }
    }
  }

  interface EndInput {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@Argument(0) InputChannelInfo channel) {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        subtask.inputEnded(channel);
      }
    }
  }

  interface Upload {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This Object upload) {
      final Vitals vitals = (Vitals) ((Tagged) upload).holdupTag();
      if (vitals != null) {
        vitals.uploading(upload, true);
      }
    }

    @OnMethodExit(suppress = Throwable.class, onThrowable = Throwable.class)
    static void exit(@This Object upload) {
      final Vitals vitals = (Vitals) ((Tagged) upload).holdupTag();
      if (vitals != null) {
        vitals.uploading(upload, false);
      }
    }
  }

  interface SetBacklogGauge {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This Object metrics, @Argument(0) Object gauge) {
      ((Tagged) metrics).holdupTag(gauge);
    }
  }

  interface AwaitSource {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(
        @FieldValue("waitingForAlignmentFuture") CompletableFuture<?> aligned,
        @FieldValue("currentlyPausedSplits") Set<String> paused) {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        subtask.alignedWhen(aligned, paused);
      }
    }
  }

  interface ReportWatermark {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@This Object event) {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        ((Tagged) event).holdupTag(subtask.number());
      }
    }
  }

  interface TakeReport {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(
        @FieldValue("coordinatorStore") CoordinatorStore store,
        @FieldValue("watermarkAlignmentParams") WatermarkAlignmentParams group,
        @Argument(2) Object event) {
      Alignment.reported(store, group, event);
    }
  }

  interface Announce {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(
        @FieldValue("coordinatorStore") CoordinatorStore store,
        @FieldValue("watermarkAlignmentParams") WatermarkAlignmentParams group) {
      Alignment.announcing(store, group);
    }
  }

  interface Answer {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@This Object event) {
      Alignment.answered((Tagged) event);
    }
  }

  interface TakeAnswer {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@Argument(0) Object event) {
      final Subtask subtask = Hooks.current();
      if (subtask != null && event instanceof WatermarkAlignmentEvent && ((Tagged) event).holdupTag() != null) {
        subtask.lagging((Integer) ((Tagged) event).holdupTag());
      }
    }
  }
}
