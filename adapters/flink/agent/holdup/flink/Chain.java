package holdup.flink;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.flink.streaming.api.graph.StreamConfig;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.AbstractStreamOperatorV2;
import org.apache.flink.streaming.api.operators.AbstractUdfStreamOperator;
import org.apache.flink.streaming.api.operators.StreamOperator;
import org.apache.flink.streaming.runtime.tasks.StreamTask;

/**
 * A subtask's operators, and which of them a stack is in. One operator calls the next through a chaining output, so
 * those frames cut a stack into one part for each. It does not change once made.
 */
final class Chain {
  private static final class Operator {
    String name;
    StreamOperator<?> instance;
    final List<Operator> next = new ArrayList<>();

    // Many operators have the same class, so their function's says more.
    int likeness(List<Frame> part) {
      final Class<?> function = instance instanceof AbstractUdfStreamOperator
          ? ((AbstractUdfStreamOperator<?, ?>) instance).getUserFunction().getClass()
          : instance.getClass();
      return (part.stream().anyMatch(frame -> frame.owner == function) ? 2 : 0)
          + (part.stream().anyMatch(frame -> frame.concrete && frame.owner.isInstance(instance)) ? 1 : 0);
    }
  }

  private final List<Operator> operators = new ArrayList<>();
  private final Operator head;

  Chain(StreamTask<?, ?> task, List<StreamOperator<?>> instances) {
    final ClassLoader loader = task.getEnvironment().getUserCodeClassLoader().asClassLoader();
    final Map<Integer, Operator> byNode = new HashMap<>();
    for (StreamOperator<?> instance : instances) {
      if (configOf(instance) != null) {
        final Operator operator = new Operator();
        operator.name = nameOf(instance);
        operator.instance = instance;
        operators.add(operator);
        byNode.put(configOf(instance).getVertexID(), operator);
      }
    }
    for (Operator operator : operators) {
      configOf(operator.instance).getChainedOutputs(loader).stream()
          .map(edge -> byNode.get(edge.getTargetId())).filter(Objects::nonNull).forEach(operator.next::add);
    }
    head = byNode.get(task.getConfiguration().getVertexID());
  }

  static String nameOf(StreamOperator<?> instance) {
    return Names.ofOperator(configOf(instance).getOperatorName());
  }

  // Null for an operator that was written without either base class.
  private static StreamConfig configOf(StreamOperator<?> instance) {
    if (instance instanceof AbstractStreamOperatorV2) {
      return ((AbstractStreamOperatorV2<?>) instance).getOperatorConfig();
    }
    return instance instanceof AbstractStreamOperator
        ? ((AbstractStreamOperator<?>) instance).getOperatorConfig()
        : null;
  }

  /** The operator that a stack, outermost frame first, ends in. Null if it is in none, or could be in several. */
  String operatorAt(List<Frame> stack) {
    Operator current = null;
    int start = 0;
    for (int end = 0; end <= stack.size(); end++) {
      if (end < stack.size() && !stack.get(end).chains) {
        continue;
      }
      // A timer may start anywhere in the chain, and everything else starts at its head.
      if (end > start) {
        current = likeliest(current == null ? operators : current.next, stack.subList(start, end),
            start == 0 ? head : null);
      }
      start = end + 1;
    }
    final boolean between = current == head && head != null && head.likeness(stack) == 0;
    return current == null || between ? null : current.name;
  }

  private static Operator likeliest(List<Operator> candidates, List<Frame> part, Operator favourite) {
    final int best = candidates.stream().mapToInt(operator -> operator.likeness(part)).max().orElse(0);
    final List<Operator> alike =
        candidates.stream().filter(operator -> operator.likeness(part) == best).collect(Collectors.toList());
    return alike.size() == 1 ? alike.get(0) : alike.contains(favourite) ? favourite : null;
  }
}
