package holdup.spark;

import holdup.Stack;
import holdup.Stacks;
import java.util.function.Consumer;

/** Says where a thread is. One thread at a time may use it. */
final class Frames {
  static final String PYTHON = "Python or another child process";

  private static final String SPILL = "spill to disk";
  private static final String UNTELLING = "";
  private static final int EVERY_SLICES = Stacks.STOPS_ALL_THREADS ? 10 : 2;

  private final Stacks<String> stacks = new Stacks<>(Frames::describe);
  private int slices;

  /** Call it once a slice. */
  boolean isDue() {
    slices = (slices + 1) % EVERY_SLICES;
    return slices == 0;
  }

  /**
   * The innermost method worth showing, or null. All that a spill does, from sorting to writing, is one frame. The
   * whole stack goes to `tell`.
   */
  String of(Thread thread, int kernelThread, Consumer<Stack> tell) {
    String innermost = null;
    for (String frame : stacks.read(thread, kernelThread, tell)) {
      if (frame.equals(SPILL)) {
        return SPILL;
      }
      innermost = frame.equals(UNTELLING) ? innermost : frame;
    }
    return innermost;
  }

  private static String describe(Class<?> owner, String method) {
    final String type = owner.getName();
    if (type.startsWith("org.apache.spark.") && (method.equals("spill") || method.startsWith("mergeSpillsWith"))) {
      return SPILL;
    }
    return Stacks.isTelling(type) ? type + "." + method : UNTELLING;
  }
}
