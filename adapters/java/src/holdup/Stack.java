package holdup;

import java.util.List;

/** One sample of a thread's stack, for {@link Job#stack}. {@link Stacks} takes them from the JVM. */
public final class Stack {
  /** Innermost first, each with its file and line where they are known. */
  public final List<String> frames;
  /** The place among them of the innermost that is the job's own code. */
  public final int own;
  /** The address that the thread is blocked on. It is null or empty if there is none. */
  public final String remote;

  public Stack(List<String> frames, int own, String remote) {
    this.frames = List.copyOf(frames);
    this.own = own;
    this.remote = remote;
  }
}
