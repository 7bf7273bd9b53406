package holdup;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Reads other threads' stacks, for {@link Job#stack} and {@link Job#frame}. It uses JVMTI, which from Java 16 on pauses
 * only the thread that is read, where {@link Thread#getStackTrace} would stop them all.
 *
 * @param <F> what the caller keeps of each method
 */
public final class Stacks<F> {
  /** Whether reading a stack stops every thread of this JVM, so that it should be rare. */
  public static final boolean STOPS_ALL_THREADS = Runtime.version().feature() < 16;

  private static final int MOST_FRAMES = 512;
  private static final int MOST_KNOWN = 16_384;  // some engines generate classes without end
  private static final long IN_NATIVE_CODE = -1;
  private static final Pattern UNTELLING = Pattern.compile(
      "(javax?|jdk|sun|com\\.sun|scala|holdup\\.(flink|spark))\\..*|holdup\\.[^.]*|.*\\$\\$Lambda.*");
  private static final Pattern ENGINE = Pattern.compile("org\\.apache\\.(flink|spark)\\..*");
  private static final Pattern VENDOR = Pattern.compile("^((?:[^.]*\\.){0,2}).*");

  private final long[] places = new long[2 * MOST_FRAMES];
  private final Map<Long, Method<F>> known = new HashMap<>();
  private final BiFunction<Class<?>, String, F> describe;

  private static final class Method<F> {
    final long id;
    final F described;
    final String name;
    final String file;
    final String vendor;  // such as "com.acme.", or null in the language's, the engine's and generated classes
    final boolean telling;
    final boolean hidden;  // its name differs from one JVM to the next
    final Map<Long, String> frames = new HashMap<>();

    Method(long id, Class<?> owner, String method, F described) {
      final String type = owner.getName();
      this.id = id;
      this.described = described;
      name = type + "." + method;
      file = Native.sourceFile(owner);
      telling = isTelling(type);
      final boolean written = telling && file != null && !ENGINE.matcher(type).matches();
      vendor = written ? VENDOR.matcher(type).replaceFirst("$1") : null;
      hidden = type.contains("/");
    }

    String frameAt(long location) {
      final int line = file == null || location == IN_NATIVE_CODE ? 0 : Native.line(id, location);
      final String source = location == IN_NATIVE_CODE ? "Native Method" : file == null ? "Unknown Source" : file;
      return name + "(" + source + (line > 0 ? ":" + line : "") + ")";
    }
  }

  /** `describe` is called when a method is first seen, with its class and its name. */
  public Stacks(BiFunction<Class<?>, String, F> describe) {
    this.describe = describe;
  }

  /** Whether a class is worth showing: not a language's own, not holdup's, and not one that is made for a lambda. */
  public static boolean isTelling(String className) {
    return !UNTELLING.matcher(className).matches();
  }

  /** Outermost frame first. A deep recursion loses its innermost. It is empty until a job has been opened. */
  public List<F> read(Thread thread) {
    return read(thread, Worker.NO_THREAD, stack -> { });
  }

  /**
   * The same, but unless it is empty it first goes to `tell`, with its lines. `kernelThread` is what
   * {@link Worker#thisThread} gave on that thread, or NO_THREAD. With it, a blocking call names its remote address.
   */
  public synchronized List<F> read(Thread thread, int kernelThread, Consumer<Stack> tell) {
    if (known.size() > MOST_KNOWN) {
      known.clear();
    }
    final int depth = Native.isLoaded() ? Native.stack(thread, places) : 0;
    final boolean mayBlock = depth > 0 && places[1] == IN_NATIVE_CODE && kernelThread > 0;
    final String remote = mayBlock ? Native.text(Native.remoteAddress(kernelThread)) : null;
    final List<Method<F>> shown = new ArrayList<>();
    final List<String> frames = new ArrayList<>();
    final List<F> described = new ArrayList<>();
    for (int i = 0; i < depth; i++) {
      final Method<F> method = known.computeIfAbsent(places[2 * i], this::lookUp);
      if (method != null && method.described != null) {
        described.add(method.described);
      }
      if (method != null && !method.hidden) {
        shown.add(method);
        frames.add(method.frames.computeIfAbsent(places[2 * i + 1], method::frameAt));
      }
    }
    if (!frames.isEmpty()) {
      tell.accept(new Stack(frames, ownPlace(shown), remote));
    }
    Collections.reverse(described);
    return described;
  }

  // The engine calls the job's code, which calls libraries. So the job's packages are those of the outermost frame that
  // is neither the language's nor the engine's.
  private int ownPlace(List<Method<F>> innermostFirst) {
    String vendor = null;
    for (Method<F> method : innermostFirst) {
      vendor = method.vendor == null ? vendor : method.vendor;
    }
    for (int i = 0; i < innermostFirst.size(); i++) {
      if (vendor == null ? innermostFirst.get(i).telling : vendor.equals(innermostFirst.get(i).vendor)) {
        return i;
      }
    }
    return 0;
  }

  // The class may have been unloaded since the stack was read.
  private Method<F> lookUp(long method) {
    final Class<?> owner = Native.methodOwner(method);
    final String name = owner == null ? null : Native.methodName(method);
    return name == null ? null : new Method<>(method, owner, name, describe.apply(owner, name));
  }
}
