package holdup.flink;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads other threads' stacks through JVMTI, which from Java 16 on pauses only the thread that is read.
 * {@link Thread#getStackTrace} would stop them all. One thread at a time may use it.
 */
final class Stacks {
  private static final int MOST_FRAMES = 512;

  private final long[] methods = new long[MOST_FRAMES];
  private final Map<Long, Frame> known = new HashMap<>();

  /** Outermost frame first. A deep recursion loses its innermost. */
  List<Frame> read(Thread thread) {
    final List<Frame> stack = new ArrayList<>();
    for (int i = Native.stack(thread, methods) - 1; i >= 0; i--) {
      stack.add(known.computeIfAbsent(methods[i], id -> new Frame(Native.methodOwner(id), Native.methodName(id))));
    }
    return stack;
  }
}
