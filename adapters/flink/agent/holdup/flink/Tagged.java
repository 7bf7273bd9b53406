package holdup.flink;

/** One more field, which the weaver adds to a few of Flink's classes. It is null until set, and lives as they do. */
public interface Tagged {
  Object holdupTag();

  void holdupTag(Object tag);
}
