package holdup.flink;

import java.util.concurrent.atomic.AtomicLong;

/**
 * A native ring, lent to one thread at a time. Borrowing never waits: it gives 0, on which every native call does
 * nothing, while the ring is out or once it is retired. So no order of threads can make the JVM use freed memory.
 */
final class Handle {
  private static final long OUT = -1;
  private final AtomicLong state;

  Handle(long pointer) {
    state = new AtomicLong(pointer);
  }

  long borrow() {
    final long pointer = state.get();
    return pointer != 0 && pointer != OUT && state.compareAndSet(pointer, OUT) ? pointer : 0;
  }

  void giveBack(long pointer) {
    if (pointer != 0) {
      state.setRelease(pointer);
    }
  }

  boolean isRetired() {
    return state.get() == 0;
  }

  /** Takes the pointer for good, once its borrower is done. Later calls return 0. */
  long retire() {
    while (true) {
      final long pointer = state.get();
      if (pointer != OUT && state.compareAndSet(pointer, 0)) {
        return pointer;
      }
      Thread.yield();
    }
  }
}
