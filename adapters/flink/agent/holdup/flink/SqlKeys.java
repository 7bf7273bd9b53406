package holdup.flink;

import java.util.StringJoiner;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.keyselector.RowDataKeySelector;
import org.apache.flink.table.types.logical.LogicalType;

/** A key in Flink SQL is a row of bytes, whose types only its selector knows. This is loaded only for such jobs. */
final class SqlKeys {
  private SqlKeys() {}

  static String textOf(Object selector, Object key) {
    if (!(selector instanceof RowDataKeySelector)) {
      return String.valueOf(key);
    }
    final LogicalType[] types =
        ((RowDataKeySelector) selector).getProducedType().toRowType().getChildren().toArray(LogicalType[]::new);
    final StringJoiner text = types.length == 1 ? new StringJoiner("") : new StringJoiner(",", "(", ")");
    for (int i = 0; i < types.length; i++) {
      text.add(String.valueOf(RowData.createFieldGetter(types[i], i).getFieldOrNull((RowData) key)));
    }
    return text.toString();
  }
}
