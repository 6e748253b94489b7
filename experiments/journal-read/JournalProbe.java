import dev.dockslip.client.DockslipClient;
import java.util.Arrays;
import java.util.List;

/**
 * Times reads of the last 100 records of the benchmark's keys, while bin/bench runs.
 *
 * <p>java -cp 'target/launcher/benchmarks/*' experiments/journal-read/JournalProbe.java ADDRESS
 */
public class JournalProbe {
  private static final int READ_COUNT = 100;

  public static void main(String[] arguments) {
    try (DockslipClient client = DockslipClient.connect(List.of(arguments[0]))) {
      // The first round warms up the client and the nodes. A higher index is a colder key.
      for (int firstKeyIndex : new int[] {500, 0, 100, 1000}) {
        double[] millis = new double[READ_COUNT];
        int recordCount = 0;
        for (int read = 0; read < READ_COUNT; read++) {
          String key = "SHP-%08d".formatted(firstKeyIndex + read % Math.max(10, firstKeyIndex));
          long startNanos = System.nanoTime();
          recordCount +=
              client.getJournalReader().readJournal("shipment", key, 100).join().records().size();
          millis[read] = (System.nanoTime() - startNanos) / 1e6;
        }
        Arrays.sort(millis);
        System.out.printf(
            "keys from %d: %d records per read, p50 %.1f ms, p90 %.1f ms, max %.1f ms%n",
            firstKeyIndex, recordCount / READ_COUNT, millis[49], millis[89], millis[99]);
      }
    }
  }
}
