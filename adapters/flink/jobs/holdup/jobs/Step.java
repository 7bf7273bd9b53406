package holdup.jobs;

import org.apache.flink.api.common.functions.RichMapFunction;

/** A map whose subtasks can be told to have trouble. */
abstract class Step extends RichMapFunction<Long, Long> {
  private static final long serialVersionUID = 1;
  Faults faults;

  final Step troubledBy(Faults given) {
    faults = given;
    return this;
  }

  final int subtask() {
    return getRuntimeContext().getTaskInfo().getIndexOfThisSubtask();
  }
}
