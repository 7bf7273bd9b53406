package holdup.spark;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.Schedulable;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.scheduler.TaskSetManager;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;

/**
 * What the scheduler itself has under way, for when its events were dropped. Spark takes each thing off these lists
 * before it tells of its end, so that event is still to come.
 */
final class Underway {
  /** With their unfinished tasks. */
  final Map<Integer, Integer> stages = new HashMap<>();
  final Map<Long, Integer> stageOfTask = new HashMap<>();
  final Set<String> executors = new HashSet<>(Set.of("driver"));  // that of local mode

  Underway(SparkContext spark) throws ReflectiveOperationException {
    final TaskSchedulerImpl scheduler = (TaskSchedulerImpl) spark.taskScheduler();
    if (scheduler != null) {  // it is null while the context starts or stops
      addStages(scheduler.rootPool());
      scheduler.taskIdToTaskSetManager().forEach((task, tasks) -> stageOfTask.put((Long) task, tasks.stageId()));
      stageOfTask.values().retainAll(stages.keySet());
    }
    if (spark.schedulerBackend() instanceof CoarseGrainedSchedulerBackend) {
      executors.addAll(Scala.seq(spark.schedulerBackend(), "getExecutorIds", String.class));
    }
  }

  private void addStages(Schedulable work) {
    if (!(work instanceof TaskSetManager)) {
      work.schedulableQueue().forEach(this::addStages);
      return;
    }
    final TaskSetManager tasks = (TaskSetManager) work;
    if (!tasks.isZombie()) {
      stages.put(tasks.stageId(), tasks.numTasks() - tasks.tasksSuccessful());
    }
  }
}
