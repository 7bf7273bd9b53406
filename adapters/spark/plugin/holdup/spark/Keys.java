package holdup.spark;

/**
 * Lets a task's code tell the keys of its records, which Spark shows to no plugin. A `skew` finding then gives the
 * heaviest keys' shares. Outside a task that is being recorded, it does nothing.
 */
public final class Keys {
  static final ThreadLocal<Slot> SLOT = new ThreadLocal<>();

  private Keys() {}

  /** The calling task handles so many records with this key. Keys are told apart by their text. */
  public static void count(Object key, long records) {
    final Slot slot = SLOT.get();
    if (slot != null) {
      slot.key(String.valueOf(key), records);
    }
  }
}
