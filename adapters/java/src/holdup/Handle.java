package holdup;

import java.util.function.LongUnaryOperator;

/**
 * A native pointer, which is used only under this object's monitor. So no order of threads can make the JVM use freed
 * memory. Unlike any lock that a call must release, a monitor is also released when the stack overflows.
 */
final class Handle {
  private volatile long pointer;

  Handle(long pointer) {
    this.pointer = pointer;
  }

  /** For the holder of the monitor. It is 0 once it is retired. */
  long pointer() {
    return pointer;
  }

  /** What `call` makes of the pointer, or 0 once that is retired. */
  synchronized long lend(LongUnaryOperator call) {
    return isRetired() ? 0 : call.applyAsLong(pointer);
  }

  boolean isRetired() {
    return pointer == 0;
  }

  /** Takes the pointer for good. Later calls return 0. */
  synchronized long retire() {
    final long taken = pointer;
    pointer = 0;
    return taken;
  }
}
