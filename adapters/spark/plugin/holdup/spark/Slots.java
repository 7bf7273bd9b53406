package holdup.spark;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.spark.TaskContext;

/**
 * Deals an executor's tasks to its slots. Spark runs each task on any thread of a pool that grows and shrinks, so a
 * worker is a slot and not a thread. There are as many as tasks have run at once. A thread keeps its slot if it can.
 */
final class Slots {
  /** A thread of the pool, with the slot that it has or last had. */
  static final class Runner {
    final CpuMeter meter;
    volatile Slot slot;
    long cpuAtFinishNs;

    Runner(CpuMeter meter) {
      this.meter = meter;
    }
  }

  private static final int NAMES_KEPT = 10_000;
  private static final long SENDING_NS = 500_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  final List<Slot> all = new CopyOnWriteArrayList<>();
  final Map<Thread, Runner> runners = new ConcurrentHashMap<>();
  private final String executorId;
  private final Map<Object, Stage> stages = new LinkedHashMap<>();
  private Session session;
  private Endpoint endpoint;

  Slots(String executorId) {
    this.executorId = executorId;
  }

  synchronized void open(Session opened) {
    session = opened;
    endpoint = new Endpoint(session, executorId);
    add();
  }

  /** Takes encoded stages by their ids. With none, the driver only says that it is there. */
  synchronized void learn(Map<?, ?> names) {
    if (names.isEmpty() && endpoint != null) {
      endpoint.noteContact();
    }
    names.forEach((stage, name) -> stages.put(stage, Stage.decode(name.toString())));
    while (stages.size() > Math.max(NAMES_KEPT, names.size())) {
      stages.remove(stages.keySet().iterator().next());
    }
    all.forEach(slot -> slot.name(stages));
  }

  synchronized void begin(TaskContext task) throws IOException {
    final Runner known = runners.get(Thread.currentThread());
    final Slot slot = known != null && known.slot.task() == null ? known.slot : freeSlot();
    final Runner runner = known != null ? known : new Runner(new CpuMeter(CpuMeter.thisThread()));
    runner.slot = slot;
    runners.put(Thread.currentThread(), runner);
    // Since its last task, the thread has sent that result and deserialized this task. The first is far the less.
    slot.begin(task, Math.max(0, THREADS.getCurrentThreadCpuTime() - runner.cpuAtFinishNs - SENDING_NS));
    slot.name(stages);
  }

  /** `failure` may be null. Spark also calls this for a task that failed before it began. */
  void finish(Throwable failure) {
    final Runner runner = runners.get(Thread.currentThread());
    if (runner != null) {
      runner.slot.finish(failure);
      runner.cpuAtFinishNs = THREADS.getCurrentThreadCpuTime();
    }
  }

  boolean haveWantedTasks() {
    return all.stream().map(Slot::task).anyMatch(task -> task != null && !task.isInterrupted());
  }

  private Slot freeSlot() {
    return all.stream().filter(slot -> slot.task() == null).findFirst().orElseGet(this::add);
  }

  private Slot add() {
    if (all.size() == Numbers.MOST_SLOTS) {
      throw new IllegalStateException("this executor runs more than " + Numbers.MOST_SLOTS + " tasks at once");
    }
    final Slot slot = new Slot(session, endpoint, Numbers.firstSlot(executorId) + all.size(),
        "executor " + executorId + " slot " + (all.size() + 1));
    all.add(slot);
    return slot;
  }
}
