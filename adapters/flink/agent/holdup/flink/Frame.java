package holdup.flink;

import holdup.Stacks;
import java.lang.reflect.Modifier;

/** A method that has been seen on a stack. */
final class Frame {
  private static final String TASKS = "org.apache.flink.streaming.runtime.tasks.";

  final Class<?> owner;
  final String name;
  /** Its class is neither abstract nor Object, so it says what kind of thing is at work. */
  final boolean concrete;
  /** It is worth showing: not the JDK's, not the agent's, and not the class that the JVM makes for a lambda. */
  final boolean telling;
  /** It passes a record or a watermark from one operator of a chain to the next. */
  final boolean chains;
  /** It is in the embedded store of a state backend. */
  final boolean inStateStore;

  Frame(Class<?> owner, String method) {
    final String type = owner.getName();
    this.owner = owner;
    name = type + "." + method;
    concrete = !Modifier.isAbstract(owner.getModifiers()) && owner != Object.class;
    telling = Stacks.isTelling(type);
    chains = type.equals(TASKS + "ChainingOutput") || type.equals(TASKS + "CopyingChainingOutput");
    inStateStore = type.startsWith("org.rocksdb.") || type.startsWith("org.forstdb.");
  }
}
