package holdup.flink.weaver;

import holdup.flink.Checkpoints;
import holdup.flink.Hooks;
import holdup.flink.Link;
import holdup.flink.Subtask;
import holdup.flink.Tagged;
import net.bytebuddy.asm.Advice.Argument;
import net.bytebuddy.asm.Advice.FieldValue;
import net.bytebuddy.asm.Advice.OnMethodEnter;
import net.bytebuddy.asm.Advice.OnMethodExit;
import net.bytebuddy.asm.Advice.This;
import org.apache.flink.runtime.checkpoint.CheckpointException;
import org.apache.flink.runtime.checkpoint.CheckpointProperties;
import org.apache.flink.runtime.checkpoint.PendingCheckpoint;
import org.apache.flink.runtime.executiongraph.ExecutionAttemptID;
import org.apache.flink.runtime.taskexecutor.slot.TaskSlotTable;
import org.apache.flink.runtime.taskmanager.Task;

/** As {@link Advices}, for counts of records, queued output, the ends of checkpoints, and keyed requests. */
final class MeasureAdvices {
  private MeasureAdvices() {}

  interface KeepSubtask {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@This Object made) {
      ((Tagged) made).holdupTag(Hooks.current());
    }
  }

  // This runs for each record, and nearly always only reads a flag.
  interface EndRecord {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@FieldValue("holdupTag") Object subtask) {
      if (subtask != null) {
        ((Subtask) subtask).betweenRecords();
      }
    }
  }

  interface AbortCheckpoint {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(
        @Argument(0) PendingCheckpoint checkpoint,
        @Argument(1) CheckpointProperties kind,
        @Argument(2) CheckpointException cause) {
      Checkpoints.aborting(checkpoint, kind, cause);
    }
  }

  interface HearOfAbort {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@FieldValue("taskSlotTable") TaskSlotTable<Task> slots, @Argument(0) ExecutionAttemptID id) {
      Checkpoints.aborted(slots.getTask(id), (Checkpoints.Carrier) id);
    }
  }

  interface HearOfCompletion {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(
        @FieldValue("taskSlotTable") TaskSlotTable<Task> slots,
        @Argument(0) ExecutionAttemptID id,
        @Argument(1) long checkpoint) {
      Checkpoints.completed(slots.getTask(id), checkpoint);
    }
  }

  // A request holds back only those of its own key.
  interface AskByKey {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@This Object request) {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        ((Tagged) request).holdupTag(subtask.vitals().replies().asked(false));
      }
    }
  }

  // One subclass runs the job's own asynchronous functions. The others serve asynchronous state.
  interface AwaitAnswer {
    @OnMethodEnter(suppress = Throwable.class)
    static void enter(@This Object controller) {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        final boolean calls = controller.getClass().getName().endsWith(".SimpleAsyncExecutionController");
        subtask.awaitAnswer(calls ? "asynchronous calls" : "state backend");
      }
    }

    @OnMethodExit(suppress = Throwable.class, onThrowable = Throwable.class)
    static void exit() {
      final Subtask subtask = Hooks.current();
      if (subtask != null) {
        subtask.awaitAnswer(null);
      }
    }
  }

  interface QueueBuffer {
    @OnMethodExit(suppress = Throwable.class)
    static void exit(@This Object subpartition) {
      final Link link = (Link) ((Tagged) subpartition).holdupTag();
      if (link != null) {
        link.begun();
      }
    }
  }
}
