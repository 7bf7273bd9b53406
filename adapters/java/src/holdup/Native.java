package holdup;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The calls of holdup/holdup.h, and a few of JVMTI. Handles are pointers, which the caller must keep from being freed
 * meanwhile. Text is UTF-8, because JNI's own encoding of strings differs from that beyond the basic plane.
 */
final class Native {
  /** In place of a time: the library reads its clock. */
  static final long NOW = -Long.MAX_VALUE;

  /** In place of a job: its cluster's addresses or its credentials cannot be used. */
  static final long BAD_SETTINGS = -1;

  static final int RUN = 0;
  static final int ADD_RECORDS = 1;
  static final int TASK = 2;
  static final int WAIT = 3;
  static final int WAIT_FOR = 4;
  static final int WAIT_ON = 5;
  static final int WAIT_GROUP = 6;
  static final int AWAITS = 7;
  static final int SEND = 8;
  static final int RECV = 9;
  static final int OUTPUT = 10;
  static final int OUTPUT_RECORDS = 11;
  static final int BACKLOG = 12;
  static final int LOST = 13;
  static final int END = 14;
  static final int TAKE = 15;

  private static boolean loaded;

  private Native() {}

  static synchronized boolean isLoaded() {
    return loaded;
  }

  /** Unpacks the libraries from the jar into a private directory, loads them, and removes the files. */
  static synchronized void load() {
    if (loaded) {
      return;
    }
    try {
      final Path directory = Files.createTempDirectory("holdup-java-");
      try {
        load(directory.resolve("libholdup.so"));
        load(directory.resolve("libholdup_jni.so"));
        loaded = true;
      } finally {
        Files.delete(directory);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot unpack the library into java.io.tmpdir: " + failure, failure);
    }
  }

  private static void load(Path file) throws IOException {
    try (InputStream packed = Native.class.getResourceAsStream(file.getFileName().toString())) {
      if (packed == null) {
        throw new FileNotFoundException("the jar lacks " + file.getFileName());
      }
      Files.copy(packed, file);
      System.load(file.toAbsolutePath().toString());
    } finally {
      Files.deleteIfExists(file);
    }
  }

  static byte[] bytes(String text) {
    return text == null ? null : text.getBytes(StandardCharsets.UTF_8);
  }

  static String text(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8);
  }

  static native long open(byte[] name, int workers, byte[] run, byte[] cluster, byte[] credentials, long bufferBytes,
      int ringEvents, long pacedFromNs, boolean quiet, byte[] program, byte[] objectives, byte[] labels);

  static native byte[] error();

  static native int watchProcess(long id);

  static native int collectedStatus(int watched, int ifUnknown);

  static native long[] close(long job, int flushMs);

  static native long[] counters(long job);

  static native byte[] problem(long job);

  static native int operator(long job, byte[] name);

  static native long openClock(long job);

  /** It is 0 once the clock is stopped. */
  static native long now(long clock);

  /** Returns when no reader can still reach the job. */
  static native void stopClock(long clock);

  static native long openWorker(long job, int number, byte[] name, byte[] process, byte[] host);

  /** `a` to `c` are the arguments of that event's call, in order. */
  static native void record(long worker, int event, long t, long a, long b, long c);

  static native void abandon(long worker);

  static native void terminate(long worker);

  static native void endInDoubt(long job, long worker);

  static native void shouldRun(long job);

  static native boolean tellStatus(byte[] name, byte[] run, byte[] cluster, byte[] credentials, byte[] program,
      byte[] objectives, byte[] labels, int status, byte[] reason, long submittedMs, int patienceMs);

  static native boolean withdrawEnds(long job);

  static native void withdrawClosedEnds(int flushMs);

  static native int vouch(long job, int first, int count);

  static native int adopt(long job, int first, int count);

  static native int dismiss(long job, int number, boolean lost);

  static native int coordinate(long job);

  static native void advance(long worker, long t);

  static native void setClock(long worker, long t, long offsetNs, long uncertaintyNs);

  static native long room(long worker);

  static native void vital(long job, int number, long t, int sign, long value);

  static native void frame(long job, int number, long t, byte[] text);

  static native void planned(long job, int number, long t, byte[] name, long limitMs);

  /** Each of the `frames` ends in a zero byte. */
  static native void tellStack(long job, int number, long t, byte[] frames, int own, byte[] remote);

  static native byte[] remoteAddress(int thread);

  static native void key(long worker, int op, byte[] key, long records);

  static native void setThread(long worker, int thread);

  static native int thisThread();

  static native void runtimePaused(long job, boolean paused);

  static native long openRelay(long job);

  static native void relaySend(long relay, long t, int from, int to, int ch, long seq);

  static native void closeRelay(long relay);

  /**
   * Fills `places` with the outermost of a thread's frames, innermost first, each as a method and a location in it.
   * Returns how many frames there are.
   */
  static native int stack(Thread thread, long[] places);

  static native Class<?> methodOwner(long method);

  static native String methodName(long method);

  /** Null if the class was compiled without it. */
  static native String sourceFile(Class<?> type);

  /** 0 if it is not known. */
  static native int line(long method, long location);
}
