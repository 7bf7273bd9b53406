package holdup.jobs;

import java.io.IOException;
import java.io.Reader;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** What the input is like now, from a file of lines "NAME NUMBER". Each subtask has its own copy. */
final class Input implements Serializable {
  private static final long serialVersionUID = 1;

  private final String directory;
  private final Properties values = new Properties();
  private long readAtMs;

  Input(String directory) {
    this.directory = directory;
  }

  int get(String name) {
    if (System.currentTimeMillis() - readAtMs > 100) {
      readAtMs = System.currentTimeMillis();
      values.clear();
      try (Reader reader = Files.newBufferedReader(Path.of(directory, "input"))) {
        values.load(reader);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    return Integer.parseInt(values.getProperty(name, "0"));
  }

  /** Makes known a key that is processed on this machine, so that it can be made the hot one. */
  void claim(int machine, long key) throws IOException {
    Files.writeString(Path.of(directory, "key-" + machine), Long.toString(key));
  }

  long keyOf(int machine) throws IOException {
    return Long.parseLong(Files.readString(Path.of(directory, "key-" + machine)));
  }
}
