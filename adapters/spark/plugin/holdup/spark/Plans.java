package holdup.spark;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.sql.execution.SparkPlanInfo;

/**
 * What a query's plan keeps from one execution to the next: its operations, functions, columns and kinds of join. A
 * listener gets the plan only as text, in which a literal has no quotes. So a word counts only where it must be code.
 */
final class Plans {
  private static final int MOST_NODES = 1_000;
  private static final Pattern CODE = Pattern.compile("(?<![\\p{L}\\w])"
      + "(?:[\\p{L}_][\\p{L}\\w]*+(?=\\(|#(?<column>\\d++))"
      + "|(?:Inner|Cross|(?:Left|Right|Full)(?:Outer|Semi|Anti))\\b|(?<= )(?:LIKE|IN(?=SET | \\()))");
  // Spark names a computed column after its expression, so that name may be a literal too.
  private static final Pattern ALIAS = Pattern.compile(" AS [^#]{0,1000}+#(\\d++)");
  // Spark numbers a lambda's variables afresh for each query, and its own columns, which begin with an underscore.
  private static final Pattern SERIAL_NUMBER = Pattern.compile("(?<=._)\\d++$");
  private static final String LAMBDA = "lambda ";
  // A scan is named after its table, and a job may have one for each tenant or day. Its columns stand for it.
  private static final Pattern TABLE_SCAN = Pattern.compile("^(Scan \\S++|\\w+Scan) \\S.*", Pattern.DOTALL);
  private static final Pattern COLUMNS = Pattern.compile("\\[[^\\[\\]#]*+#[^\\]]*+");
  // A scan of a database is named after the query that it sends.
  private static final String DATABASE_SCAN = "Scan JDBCRelation";
  private static final Pattern SQL_VALUES = Pattern.compile(
      "(?i)(?:'[^']*+'|\\d++),? ?|(?<=Relation\\(|\\bfrom\\s|\\bjoin\\s)[^\\s()]++");

  private Plans() {}

  static int hash(SparkPlanInfo root) throws ReflectiveOperationException {
    int hash = 0;
    final List<String> details = new ArrayList<>();
    final Set<String> aliases = new HashSet<>();
    final Queue<SparkPlanInfo> nodes = new ArrayDeque<>(List.of(root));
    for (int count = 0; count < MOST_NODES && !nodes.isEmpty(); count++) {
      final SparkPlanInfo node = nodes.remove();
      hash = add(hash, withoutValues(node.nodeName()).replaceAll("(?<![\\p{L}\\d])\\p{L}*+\\d[\\p{L}\\d]*+", ""));
      if (nodes.addAll(Scala.seq(node, "children", SparkPlanInfo.class))) {
        details.add(node.simpleString());
        ALIAS.matcher(node.simpleString()).results().forEach(alias -> aliases.add(alias.group(1)));
      } else if (TABLE_SCAN.matcher(node.nodeName()).matches()) {
        COLUMNS.matcher(node.simpleString()).results().limit(1).forEach(columns -> details.add(columns.group()));
      }
    }
    for (String text : details) {
      for (Matcher word = CODE.matcher(text); word.find();) {
        if (!aliases.contains(word.group("column")) && !hasOnlyValues(text, word.end())) {
          final boolean madeUp =
              word.group().startsWith("_") || text.startsWith(LAMBDA, word.start() - LAMBDA.length());
          hash = add(hash, madeUp ? SERIAL_NUMBER.matcher(word.group()).replaceFirst("") : word.group());
        }
      }
    }
    return hash;
  }

  static String withoutValues(String operation) {
    return operation.startsWith(DATABASE_SCAN) ? SQL_VALUES.matcher(operation).replaceAll("")
        : TABLE_SCAN.matcher(operation).replaceFirst("$1");
  }

  // Spark has worked out the calls that take no column, so such brackets are part of a literal.
  private static boolean hasOnlyValues(String text, int bracket) {
    int depth = 0;
    for (int at = bracket; text.startsWith("(", bracket) && at < text.length() && text.charAt(at) != '#'; at++) {
      if (text.charAt(at) == '(') {
        depth++;
      } else if (text.charAt(at) == ')' && --depth == 0) {
        return true;
      }
    }
    return false;
  }

  private static int add(int hash, String word) {
    return 1_000_003 * hash + word.hashCode();
  }
}
