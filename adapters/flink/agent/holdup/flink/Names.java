package holdup.flink;

import java.util.Set;
import java.util.regex.Pattern;

/** Flink's names as they are sent. Flink SQL may make them from a query's text, whose literals are the job's data. */
final class Names {
  // The library cuts names at 1,024 bytes, which must not lose what tells two of them apart.
  private static final int MAX_CODE_POINTS = 240;
  private static final Pattern QUERY = Pattern.compile("[(\\s]*(SELECT|VALUES|WITH)\\s.*[`'].*", Pattern.DOTALL);
  private static final Pattern LITERAL = Pattern.compile("'[^']*'");
  private static final Set<String> DEFAULTS = Set.of("Flink Streaming Job", "Flink Exec Table Job", "collect");

  private Names() {}

  static String ofJob(String name, Object id) {
    return QUERY.matcher(name).matches() ? "query-" + id : shorten(name);
  }

  static boolean isDefaultOfJob(String name) {
    return DEFAULTS.contains(name);
  }

  /** Of an operator, or of a chain of them. */
  static String ofOperator(String name) {
    return shorten(name.contains("=[") ? LITERAL.matcher(name).replaceAll("?") : name);
  }

  private static String shorten(String name) {
    return name.codePointCount(0, name.length()) <= MAX_CODE_POINTS
        ? name
        : name.substring(0, name.offsetByCodePoints(0, MAX_CODE_POINTS)) + "...";
  }
}
