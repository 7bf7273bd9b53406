package holdup.jobs;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;

/**
 * A job whose troubles only a key, a line or an address tells apart. One method holds three regular expressions, and
 * one line calls two services. Its arguments are the file of {@link Faults}, and the services' ports on loopback.
 *
 * <pre>
 * orders -hash- validate, assess, receipts
 * </pre>
 */
public final class Checkout {
  private static final int ORDERS_PER_SECOND = 400;
  private static final long FIRST_CUSTOMER = 7_340_000;
  private static final int CUSTOMERS = 50_000;

  private Checkout() {}

  public static void main(String[] arguments) throws Exception {
    final Faults faults = new Faults(arguments[0]);
    final StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    final DataGeneratorSource<Long> orders = new DataGeneratorSource<>(index -> customer(faults.hotPercent()),
        Long.MAX_VALUE, count -> new Pace((double) ORDERS_PER_SECOND / count), Types.LONG);
    final WatermarkStrategy<Long> arrival = WatermarkStrategy.<Long>forMonotonousTimestamps()
        .withTimestampAssigner((order, previous) -> System.currentTimeMillis());
    env.fromSource(orders, arrival, "orders").setParallelism(1)
        .keyBy(customer -> "customer-" + customer)
        .map(new Validate().troubledBy(faults)).name("validate")
        .map(new Assess(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]))).name("assess")
        .sinkTo(new DiscardingSink<>()).name("receipts");
    env.execute();
  }

  private static long customer(int hotPercent) {
    final ThreadLocalRandom random = ThreadLocalRandom.current();
    return FIRST_CUSTOMER + (random.nextInt(100) < hotPercent ? 0 : random.nextInt(CUSTOMERS));
  }

  private static final class Validate extends Step {
    private static final long serialVersionUID = 1;
    private static final Pattern NAME = Pattern.compile("\\p{L}+( \\p{L}+)*");
    private static final Pattern EMAIL = Pattern.compile("[a-z.]+@[a-z]+(\\.[a-z]+)+");
    private static final Pattern COUPON = Pattern.compile("([A-Z]+-)*\\d+");
    private final HashMap<String, String> fields = new HashMap<>();

    @Override
    public Long map(Long customer) {
      boolean valid = NAME.matcher(field("name", "A Customer")).matches();
      valid &= EMAIL.matcher(field("email", "a.customer@example.org")).matches();
      valid &= COUPON.matcher(field("coupon", "NEW-YEAR-27")).matches();
      return valid ? customer : 0;
    }

    // A fault makes a field so many thousand characters longer.
    private String field(String name, String usual) {
      final int thousands = Math.max(faults.get(name + "_thousands"), 0);
      return fields.computeIfAbsent(name + thousands, absent -> usual.substring(0, 1).repeat(1000 * thousands) + usual);
    }
  }

  private static final class Assess extends Step {
    private static final long serialVersionUID = 1;
    private static final int TIMEOUT_MS = 60_000;
    private final int[] ports;
    private transient Socket[] services;

    Assess(int... ports) {
      this.ports = ports;
    }

    @Override
    public void open(OpenContext context) throws IOException {
      services = new Socket[ports.length];
      for (int i = 0; i < ports.length; i++) {
        services[i] = new Socket(InetAddress.getLoopbackAddress(), ports[i]);
        services[i].setTcpNoDelay(true);
        services[i].setSoTimeout(i * TIMEOUT_MS);  // the JDK blocks in another system call if there is one
      }
    }

    @Override
    public Long map(Long customer) throws IOException {
      int risk = 0;
      for (Socket service : services) {
        service.getOutputStream().write(1);
        risk += service.getInputStream().read();
      }
      return customer + risk;
    }

    @Override
    public void close() throws IOException {
      for (Socket service : services) {
        service.close();
      }
    }
  }
}
