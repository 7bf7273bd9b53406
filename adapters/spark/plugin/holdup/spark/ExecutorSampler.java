package holdup.spark;

import holdup.Job;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.TaskContext;

/**
 * Watches an executor's running tasks: their fetch waits, records, CPU time and frames. A slot's CPU time is that of
 * its threads, and a share of that of the executor's child processes, such as Python's. Spark does not say which child
 * serves which task, so the shares follow the time for which each slot's threads were blocked.
 */
final class ExecutorSampler implements Guard.Sampler {
  private static final int SEARCH_EVERY_SLICES = 5;

  private final Job job;
  private final Slots slots;
  private final Fetches fetches = new Fetches();
  private final Threads compilers = Threads.compilers();
  private final Frames frames = new Frames();
  private final Map<String, CpuMeter> children = new HashMap<>();
  private long measuredAt = System.nanoTime();
  private long slices;

  ExecutorSampler(Job job, Slots slots) {
    this.job = job;
    this.slots = slots;
  }

  @Override
  public void sample(boolean endsSlice) throws IOException, IllegalAccessException {
    for (Slot slot : slots.all) {
      final TaskContext task = slot.task();
      if (task != null) {
        slot.fetching(task, fetches.awaitedBy(task, slot.thread()));
      }
    }
    if (endsSlice) {
      slots.all.forEach(Slot::countRecords);
      if (slices++ % SEARCH_EVERY_SLICES == 0) {
        meters().forEach(meter -> meter.children().forEach(id -> children.computeIfAbsent(id, CpuMeter::new)));
      }
      measure();
    }
  }

  @Override
  public void close() throws IOException {
    compilers.close();
    for (CpuMeter meter : meters()) {
      meter.close();
    }
  }

  private List<CpuMeter> meters() {
    final List<CpuMeter> meters = new ArrayList<>(children.values());
    slots.runners.values().forEach(runner -> meters.add(runner.meter));
    return meters;
  }

  private void measure() throws IOException {
    final long periodNs = System.nanoTime() - measuredAt;
    measuredAt += periodNs;
    final Map<Slot, CpuTime> ofThreads = readThreads();
    final CpuTime ofChildren = readChildren();
    final Map<Slot, Long> blockedNs = new HashMap<>();
    long allBlockedNs = 1;
    for (Slot slot : slots.all) {
      blockedNs.put(slot, Math.max(0, slot.takeBusyNs() - ofThreads.getOrDefault(slot, CpuTime.NONE).demandNs()));
      allBlockedNs += blockedNs.get(slot);
    }
    final long compilingNs = compilers.read().onCoreNs;
    final boolean framesAreDue = frames.isDue();
    for (Slot slot : blockedNs.keySet()) {
      final CpuTime own = ofThreads.getOrDefault(slot, CpuTime.NONE);
      final CpuTime share = ofChildren.times((double) blockedNs.get(slot) / allBlockedNs);
      if (CpuMeter.AVAILABLE) {
        own.plus(share).tell(job, slot.number, periodNs, compilingNs);
      }
      if (framesAreDue && slot.task() != null) {
        job.frame(slot.number, share.onCoreNs > own.onCoreNs ? Frames.PYTHON
            : frames.of(slot.thread(), slot.kernelThread(), stack -> job.stack(slot.number, stack)));
      }
    }
  }

  private Map<Slot, CpuTime> readThreads() throws IOException {
    final Map<Slot, CpuTime> used = new HashMap<>();
    for (Map.Entry<Thread, Slots.Runner> entry : slots.runners.entrySet()) {
      final Slots.Runner runner = entry.getValue();
      used.merge(runner.slot, runner.meter.read(), CpuTime::plus);
      if (!entry.getKey().isAlive()) {
        slots.runners.remove(entry.getKey()).meter.close();
      }
    }
    return used;
  }

  private CpuTime readChildren() throws IOException {
    CpuTime sum = CpuTime.NONE;
    for (CpuMeter child : children.values()) {
      sum = sum.plus(child.read());
    }
    children.values().removeIf(CpuMeter::isGone);
    return sum;
  }
}
