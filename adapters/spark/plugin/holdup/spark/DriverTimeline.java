package holdup.spark;

import holdup.Timeline;
import holdup.Worker;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.spark.scheduler.TaskInfo;

/**
 * The driver's many threads as one worker. It sends each task to an executor and receives its result. It waits while a
 * task of a running stage is out. Otherwise it works, unless its threads are quiet: then it waits for an executor if a
 * stage wants one. If no job or query is under way, it waits for a system that a stream is overdue to hear from, or
 * else for its user or its trigger.
 *
 * <p>Spark tells of events a little late, each with the millisecond at which it happened. An executor's next task is
 * launched before the last one's result has been read, so a launch onto a full executor is held back until that result
 * can be recorded first. Otherwise the critical path would go on through whichever executor had answered before.
 */
final class DriverTimeline {
  private enum State { AWAITS_TASKS, AWAITS_EXECUTOR, AWAITS_SYSTEM, IDLE, SCHEDULES, RUNS_PROGRAM }

  private static final int[] STOP_SIGNALS = {1, 2, 15};
  private static final long MOST_HELD_MS = 20;
  private static final long CAUSED_WITHIN_MS = 50;
  private static final long LAUNCHED_WITHIN_MS = 200;

  final Arrears arrears = new Arrears();
  private final Session session;
  private final Worker worker;
  private final int scheduling;
  private final int program;
  private final int freeExecutor;
  private final Map<String, Integer> allSlots = new HashMap<>();
  private final Map<String, Integer> freeSlots = new HashMap<>();
  private final Map<Integer, Integer> stages = new HashMap<>();  // the running ones, with their unfinished tasks
  private final Map<Long, Integer> stageOfTaskOut = new HashMap<>();
  private final List<TaskInfo> held = new LinkedList<>();
  private final Set<Integer> jobs = new HashSet<>();
  private int queries;
  private String awaitedSystem;
  private boolean quiet;
  private boolean lastTaskThrew;
  private long lastEventMs;
  private State state = State.IDLE;

  DriverTimeline(Session session) {
    this.session = session;
    worker = session.open(Numbers.DRIVER, "driver");
    scheduling = session.op("driver: scheduling");
    program = session.op("driver: program");
    freeExecutor = session.op("a free executor");
  }

  synchronized void executorAdded(String id, int slots) {
    allSlots.put(id, slots);
    freeSlots.put(id, slots);
  }

  synchronized void executorRemoved(String id) {
    allSlots.remove(id);
    freeSlots.remove(id);
  }

  synchronized void startAfresh(long missed, Underway underway) {
    jobs.clear();
    queries = 0;
    stages.clear();
    stages.putAll(underway.stages);
    stageOfTaskOut.clear();
    stageOfTaskOut.putAll(underway.stageOfTask);
    freeSlots.putAll(allSlots);
    worker.lost(missed);
    state = null;  // the gap lasts until a run or a wait is recorded
    wake(System.currentTimeMillis());
  }

  synchronized void queries(long ms, int underWay) {
    queries = underWay;
    wake(ms);
  }

  /** `system` is null if no stream is overdue to hear from one. */
  synchronized void streamAwaits(String system, long ms) {
    if (!Objects.equals(system, awaitedSystem)) {
      awaitedSystem = system;
      settle(ms);
    }
  }

  synchronized void job(int id, long ms, boolean begins) {
    if (begins) {
      jobs.add(id);
    } else {
      jobs.remove(id);
    }
    wake(ms);
  }

  synchronized void stageSubmitted(int stage, int tasks) {
    stages.put(stage, tasks);
  }

  /** Nobody waits for the speculative copies and the failed stage's tasks that may still be out. */
  synchronized void stageCompleted(int stage) {
    stages.remove(stage);
    stageOfTaskOut.values().removeIf(other -> other == stage);
  }

  synchronized void launched(int stage, TaskInfo task) {
    if (stages.containsKey(stage)) {
      stageOfTaskOut.put(task.taskId(), stage);
    }
    final Integer free = freeSlots.computeIfPresent(task.executorId(), (id, slots) -> slots - 1);
    if (free != null && free < 0) {
      held.add(task);
    } else {
      send(task);
    }
  }

  /** A task has not `answered` if its executor was lost. */
  synchronized void ended(TaskInfo task, boolean answered) {
    final String executor = task.executorId();
    stages.computeIfPresent(stageOfTaskOut.remove(task.taskId()), (id, left) -> task.successful() ? left - 1 : left);
    freeSlots.computeIfPresent(executor, (id, slots) -> Math.min(slots + 1, allSlots.get(id)));
    final TaskInfo next = held.stream().filter(other -> other.executorId().equals(executor)).findFirst().orElse(null);
    final long resultMs = next == null ? task.finishTime() : Math.min(task.finishTime(), next.launchTime());
    if (answered) {
      at(resultMs).recv(Numbers.endpoint(executor), 0, task.taskId());
      state = isWorking() ? state : State.SCHEDULES;
    }
    if (next != null) {
      held.remove(next);
      send(next);
    } else {
      wake(resultMs);
    }
  }

  synchronized void output(Action action, long endMs) {
    at(endMs).output(action.records, timeOf(action.beganMs));
  }

  /** The unfinished tasks. By this an application that has nothing to do is told from one that is starved. */
  synchronized long backlog() {
    final boolean hasWork = jobs.size() + queries > 0 || awaitedSystem != null;
    return Math.max(hasWork ? 1 : 0, stages.values().stream().mapToLong(left -> left).sum());
  }

  /** The result that a launch is held for may be a large one, which takes long to fetch. */
  synchronized void sendOverdue() {
    while (!held.isEmpty() && System.currentTimeMillis() - held.get(0).launchTime() > MOST_HELD_MS) {
      final TaskInfo task = held.remove(0);
      lastEventMs = task.launchTime();
      send(task);
    }
  }

  /** Says whether the driver's threads have been quiet since that time. */
  synchronized void sampled(long sinceMs, boolean wereQuiet) {
    // Handing a stage to the executors takes brief waits of its own.
    if (sinceMs >= lastEventMs + (stages.isEmpty() ? 0 : LAUNCHED_WITHIN_MS)) {
      quiet = wereQuiet;
      settle(sinceMs);
    }
  }

  synchronized boolean isWorking() {
    return state == State.SCHEDULES || state == State.RUNS_PROGRAM;
  }

  synchronized void taskEnded(boolean succeeded) {
    lastTaskThrew = !succeeded;
  }

  /** Of a program whose own cannot be read: few go on to exit with 0 when their last task has thrown. */
  synchronized int likelyStatus() {
    return lastTaskThrew ? 1 << Byte.SIZE : 0;
  }

  /** For a program in another process. Its status is as `wait` gives it. */
  synchronized void programExited(int status) {
    if (isFailure(status)) {
      worker.abandon();
    } else if (status != 0) {
      worker.terminate();
    }
  }

  static boolean isFailure(int status) {
    return status != 0
        && Arrays.stream(STOP_SIGNALS).noneMatch(signal -> status == signal || status == (128 + signal) << Byte.SIZE);
  }

  /** Spark stops the context in the same way when the program has failed, which only its exit status shows. */
  synchronized void end() {
    worker.endInDoubt();
  }

  private void send(TaskInfo task) {
    final Timeline then = at(task.launchTime());
    if (!isWorking() && task.launchTime() - lastEventMs > CAUSED_WITHIN_MS) {
      then.run(scheduling);  // a timer, a new executor or another job has woken it
      state = State.SCHEDULES;
    }
    then.send(Numbers.endpoint(task.executorId()), 0, task.taskId());
    wake(task.launchTime());
  }

  private void wake(long ms) {
    quiet = false;
    lastEventMs = ms;
    settle(ms);
  }

  private void settle(long ms) {
    final State due = dueState();
    if (due == state) {
      return;
    }
    state = due;
    if (isWorking()) {
      at(ms).run(due == State.SCHEDULES ? scheduling : program);
    } else if (due == State.AWAITS_EXECUTOR) {
      at(ms).waitFor(scheduling, freeExecutor);
    } else if (due == State.AWAITS_SYSTEM) {
      at(ms).waitFor(scheduling, session.op(awaitedSystem));
    } else {
      at(ms).idle(scheduling);
    }
  }

  private State dueState() {
    if (!stageOfTaskOut.isEmpty()) {
      return State.AWAITS_TASKS;
    }
    if (!jobs.isEmpty() || !stages.isEmpty()) {
      return quiet && !stages.isEmpty() ? State.AWAITS_EXECUTOR : State.SCHEDULES;
    }
    if (!quiet || queries > 0) {
      return State.RUNS_PROGRAM;
    }
    return awaitedSystem == null ? State.IDLE : State.AWAITS_SYSTEM;
  }

  private Timeline at(long ms) {
    return worker.at(timeOf(ms));
  }

  // From this machine's clock to the cluster's.
  private long timeOf(long ms) {
    final Instant now = Instant.now();
    return worker.now() - Math.max(0, (now.getEpochSecond() * 1_000 - ms) * 1_000_000 + now.getNano());
  }
}
