package holdup.jobs;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.w3c.dom.Element;
import org.xml.sax.InputSource;

/** Warehouses report movements of stock in XML. Each article's level is summed, and upserted into PostgreSQL. */
public final class Stock {
  private static final int BATCH = 200;

  private Stock() {}

  static String movement(Random random, long timeMs) {
    final StringBuilder xml = new StringBuilder("<movement article='" + random.nextInt(30_000) + "' change='");
    xml.append(random.nextInt(21) - 10).append("' at='").append(timeMs).append("'>");
    for (int scan = 200 * (100 + Drill.setting("longer_percent")) / 100; scan > 0; scan--) {
      xml.append("<scan gate='").append(random.nextInt(40)).append("'>").append(random.nextInt()).append("</scan>");
    }
    return xml.append("</movement>").toString();
  }

  static final class Parse extends RichMapFunction<String, Tuple2<Integer, Long>> {
    private transient DocumentBuilder parser;

    @Override
    public void open(OpenContext context) throws ParserConfigurationException {
      parser = DocumentBuilderFactory.newInstance().newDocumentBuilder();
    }

    @Override
    public Tuple2<Integer, Long> map(String xml) throws Exception {
      final Element root = parser.parse(new InputSource(new StringReader(xml))).getDocumentElement();
      return Tuple2.of(Integer.valueOf(root.getAttribute("article")), Long.valueOf(root.getAttribute("change")));
    }
  }

  static final class Upsert implements SinkWriter<Tuple2<Integer, Long>> {
    private final Map<Integer, Long> levels = new TreeMap<>();
    private final Connection database;
    private final PreparedStatement upsert;

    Upsert() throws IOException {
      try {
        database = Drill.postgres();
        upsert = database.prepareStatement("INSERT INTO stock SELECT * FROM unnest(?, ?)"
            + " ON CONFLICT (article) DO UPDATE SET level = excluded.level");
      } catch (SQLException failure) {
        throw new IOException(failure);
      }
    }

    @Override
    public void write(Tuple2<Integer, Long> level, Context context) throws IOException {
      levels.put(level.f0, level.f1);
      if (levels.size() >= BATCH) {
        flush(false);
      }
      Drill.done(level);
    }

    @Override
    public void flush(boolean isLast) throws IOException {
      try {
        upsert.setArray(1, database.createArrayOf("int4", levels.keySet().toArray()));
        upsert.setArray(2, database.createArrayOf("int8", levels.values().toArray()));
        upsert.executeUpdate();
        levels.clear();
      } catch (SQLException failure) {
        throw new IOException(failure);
      }
    }

    @Override
    public void close() throws SQLException {
      database.close();
    }
  }

  public static void main(String[] arguments) throws Exception {
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    final Sink<Tuple2<Integer, Long>> toPostgres = context -> new Upsert();
    Partitions.read(env, "movements", Types.STRING, 1, Stock::movement).map(new Parse()).name("parse")
        .keyBy(movement -> movement.f0, Types.INT).sum(1).name("level")
        .sinkTo(toPostgres).name("upsert");
    env.execute();
  }
}
