package holdup.spark;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.spark.scheduler.StageInfo;
import org.apache.spark.storage.RDDInfo;

/**
 * Names stages so that those which run the same code share a name, and no others do. A stage's id never recurs, and
 * Spark gives all stages of a query one name. So a stage is known by its shape: the operations that it holds, and its
 * query's plan. The name is its call site, with a count for each further shape from there.
 */
final class StageNames {
  private static final int MOST_NAMES = 3_000;  // of the 4,096 operators that a job may have
  private static final Pattern DIRECTORIES = Pattern.compile("(?<= at ).*/");
  // Its call sites go on with the request, which has the session's id and may have the query's text.
  private static final String CONNECT = "Spark Connect";

  private final Map<List<Object>, Stage> byShape = new HashMap<>();
  private final Map<String, Integer> shapesAt = new HashMap<>();

  /** `query` is null for a stage that is not of SQL. */
  Stage describe(StageInfo stage, Query query) throws ReflectiveOperationException {
    final String site = steady(query == null || query.callSite == null ? stage.name() : query.callSite);
    final Set<String> operations = new HashSet<>();
    final List<RDDInfo> rdds = Scala.seq(stage, "rddInfos", RDDInfo.class);
    for (RDDInfo rdd : rdds) {
      final String scope = rdd.scope().isDefined() ? rdd.scope().get().name() : "";
      operations.add(Plans.withoutValues(scope) + steady(rdd.callSite()));
    }
    final List<Object> shape =
        List.of(site, operations.hashCode(), stage.shuffleDepId().isDefined(), query == null ? 0 : query.plan);
    if (byShape.size() >= MOST_NAMES) {
      return byShape.getOrDefault(shape, Stage.OTHER);
    }
    return byShape.computeIfAbsent(shape, unknown -> {
      final String name = "stage " + DIRECTORIES.matcher(site).replaceFirst("");
      final int count = shapesAt.merge(name, 1, Integer::sum);
      return new Stage(count == 1 ? name : name + " #" + count,
          rdds.stream().anyMatch(rdd -> "PythonRDD".equals(rdd.name())));
    });
  }

  /** PySpark calls by reflection, whose frame has one name for the first 15 calls and another after them. */
  private static String steady(String site) {
    if (site.startsWith(CONNECT)) {
      return CONNECT;
    }
    return site.replace(" at NativeMethodAccessorImpl.java:0", " at <unknown>:0");
  }
}
