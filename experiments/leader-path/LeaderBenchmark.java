package dev.dockslip.experiments;

import dev.dockslip.benchmarks.workload.GeneratorId;
import dev.dockslip.api.Application;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.benchmarks.fleet.FleetOptions;
import dev.dockslip.benchmarks.fleet.FleetWorkload;
import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.benchmarks.fleet.application.FleetEvent;
import dev.dockslip.benchmarks.fleet.application.ShipmentIds;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs the events of {@code fleet} through one leader on one thread, without calls, firings,
 * turnover, replication or checkpoints. Prints the cost of an event, from admission to the
 * compressed entry. Its argument is the key count, and each line of its input is a batch count.
 */
public final class LeaderBenchmark {
  private static final int BATCH_SIZE = 100;
  private static final int INPUTS_PER_REQUEST = Integer.getInteger("inputs", 5);
  private static final int PRODUCER_COUNT = 67;
  private static final long START_TIME = 20_000L * 86_400_000;
  private static final ObjectWriter WRITER = JsonMapper.shared().writerFor(FleetEvent.class);
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final LeaderFixture fixture = new LeaderFixture();
  private final FleetWorkload workload;
  private final PartitionProcessor leader;
  private int sequence;
  private int producer;
  private final long[] positions = new long[PRODUCER_COUNT];

  public LeaderBenchmark(int keyCount) {
    FleetOptions options = new FleetOptions();
    new picocli.CommandLine(options).parseArgs("--no-calls");
    double[] weights = IntStream.range(0, keyCount).mapToDouble(i -> Math.pow(i + 50, -0.7)).toArray();
    workload = new FleetWorkload(weights, 10, 5_000, 1, options, GeneratorId.SINGLE);
    Application application =
        new FleetApplication()
            .createApplication(
                Map.of(
                    FreightApplication.SERVICES_URL, "http://localhost",
                    FleetApplication.RULES, workload.getRules().formatJson()));
    @SuppressWarnings("unchecked")
    KeyedHandler<FleetEvent> handler =
        (KeyedHandler<FleetEvent>)
            application.keyTypes().get(FleetApplication.SHIPMENTS.name()).handler();
    // Without a subscription, the emits can be discarded.
    leader =
        fixture.createLeader(
            Application.builder()
                .addKeyType(FleetApplication.SHIPMENTS, handler)
                .addOutput(FleetApplication.UPDATES)
                .build());
    for (int producer = 0; producer < PRODUCER_COUNT; producer++) {
      fixture.handleRequest(
          leader, new Request.OpenNamedProducer(0, "producer-" + producer, 0, 0, 1, false, false));
    }
    fixture.runUntilIdle(leader);
    runBatches(keyCount / BATCH_SIZE);
  }

  public static void main(String[] arguments) {
    int keyCount = Integer.parseInt(arguments[0]);
    LeaderBenchmark benchmark = new LeaderBenchmark(keyCount);
    for (Scanner input = new Scanner(System.in); input.hasNextInt(); ) {
      System.out.println(Arrays.toString(benchmark.runBatches(input.nextInt())));
    }
  }

  /** Returns the median ns, and the bytes: allocated, logged, compressed, in a main row. */
  public long[] runBatches(int batchCount) {
    int eventCount = batchCount * BATCH_SIZE;
    long[] batchNanos = new long[batchCount];
    long allocatedBytes = 0;
    long rawBytes = 0;
    long compressedBytes = 0;
    for (int batch = 0; batch < batchNanos.length; batch++) {
      List<Request.Produce> requests =
          Stream.generate(this::createRequest).limit(BATCH_SIZE / INPUTS_PER_REQUEST).toList();
      int proposalCount = fixture.proposals.size();
      allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
      long startNanos = System.nanoTime();
      runBatch(requests);
      batchNanos[batch] = System.nanoTime() - startNanos;
      allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
      for (int index = proposalCount; index < fixture.proposals.size(); index++) {
        byte[] command = fixture.proposals.set(index, null);
        rawBytes += new ByteReader(command, 1, command.length - 1).readVarint();
        compressedBytes += command.length;
      }
      for (Response response : fixture.responses) {
        if (response instanceof Response.Failure) {
          throw new IllegalStateException(response.toString());
        }
      }
      fixture.responses.clear();
    }
    byte[] row =
        fixture.journal.get(
            new KeyId(FleetApplication.SHIPMENTS.name(), ShipmentIds.formatKey(500)).getRowKey());
    Arrays.sort(batchNanos);
    return new long[] {
        batchNanos[batchNanos.length / 2] / BATCH_SIZE,
        allocatedBytes / eventCount,
        rawBytes / eventCount,
        compressedBytes / eventCount,
        row.length
    };
  }

  private void runBatch(List<Request.Produce> requests) {
    fixture.handleRequest(
        leader, new Request.DiscardEmits(0, FleetApplication.UPDATES.name(), new byte[0]));
    requests.forEach(request -> fixture.handleRequest(leader, request));
    fixture.runUntilIdle(leader);
  }

  Request.Produce createRequest() {
    producer = (producer + 1) % PRODUCER_COUNT;
    long previousPosition = positions[producer];
    List<Input> inputs = new ArrayList<>();
    for (; inputs.size() < INPUTS_PER_REQUEST; sequence++) {
      int shipmentNumber = workload.getShipmentNumber(sequence);
      String key = ShipmentIds.formatKey(shipmentNumber);
      FleetEvent event = workload.createEvent(sequence, key, START_TIME + sequence / 300);
      if (shipmentNumber < workload.getKeyCount() && !(event instanceof FleetEvent.Delivery)) {
        inputs.add(
            new Input(
                ++positions[producer],
                FleetApplication.SHIPMENTS.name(), key, WRITER.writeValueAsBytes(event)));
      }
    }
    return new Request.Produce(
        0, "producer-" + producer, 1, previousPosition, previousPosition, inputs);
  }
}
