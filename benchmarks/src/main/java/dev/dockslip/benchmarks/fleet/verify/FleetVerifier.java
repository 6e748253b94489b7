package dev.dockslip.benchmarks.fleet.verify;

import dev.dockslip.benchmarks.fleet.application.ServiceRequest;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.examples.freight.mock.ServiceName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Verifies the services' logs and the stored data after the last event. Timers keep firing
 * meanwhile, so a shipment that differs is read again if one of its timers was due during the pass.
 */
public final class FleetVerifier {
  private static final int THREAD_COUNT = 8;
  private static final int BATCH_SIZE = 1_024;
  private static final int MAX_PASS_COUNT = 50;

  /** The services' logs, which include every firing that was due by {@code startTime}. */
  private record Pass(long startTime, CallLog holds, CallLog texts, boolean isLast) {}

  private final FleetLedger ledger;
  private final Path serviceLogDirectory;
  private final Supplier<ShipmentReader> readerFactory;
  private final Violations violations;

  public FleetVerifier(
      FleetLedger ledger,
      Path serviceLogDirectory,
      Supplier<ShipmentReader> readerFactory,
      Violations violations) {
    this.ledger = ledger;
    this.serviceLogDirectory = serviceLogDirectory;
    this.readerFactory = readerFactory;
    this.violations = violations;
  }

  /**
   * Adds every difference to the violations, and returns the counts of what was verified, by name.
   *
   * @param readBackInterval 1 to read every live and deleted key, or n to read every nth
   */
  public Map<String, Long> verifyRun(int sentCount, int readBackInterval)
      throws IOException, InterruptedException {
    if (ledger.eventCount.sum() != sentCount) {
      violations.add(ledger.eventCount + " events have an emit, expected " + sentCount);
    }
    CallLog holds = new CallLog(serviceLogDirectory, ServiceName.PAYMENTS);
    holds.checkCalls(ledger.expectedHolds, ledger.expectedHolds, violations);
    CallLog texts = checkTexts();
    int[] shipmentNumbers =
        IntStream.range(0, ledger.getShipmentCount())
            .filter(number -> number % readBackInterval == 0)
            .toArray();
    checkShipments(shipmentNumbers, holds);

    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("verified_event_count", (long) sentCount);
    counts.put("verified_firing_count", ledger.firingCount.sum());
    counts.put("verified_delivery_count", ledger.deliveryCount.sum());
    counts.put("verified_hold_count", (long) holds.getExecutedCount());
    counts.put("verified_text_count", (long) texts.getExecutedCount());
    counts.put("verified_key_count", (long) shipmentNumbers.length);
    counts.put("rate_limited_text_count", (long) texts.getRateLimitedCount());
    return counts;
  }

  /** A text is logged after its timer is due, and before its emit arrives. */
  private CallLog checkTexts() throws IOException, InterruptedException {
    List<ServiceRequest> required = List.copyOf(ledger.expectedTexts);
    CallLog texts = new CallLog(serviceLogDirectory, ServiceName.TEXTS);
    var _ = ledger.awaitDueFirings();
    texts.checkCalls(required, ledger.expectedTexts, violations);
    return texts;
  }

  private void checkShipments(int[] shipmentNumbers, CallLog holds)
      throws IOException, InterruptedException {
    List<ShipmentReader> readers = Stream.generate(readerFactory).limit(THREAD_COUNT).toList();
    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      int[] remaining = shipmentNumbers;
      for (int passCount = 1; remaining.length > 0; passCount++) {
        Pass pass =
            new Pass(
                ledger.awaitDueFirings(),
                holds,
                new CallLog(serviceLogDirectory, ServiceName.TEXTS),
                passCount == MAX_PASS_COUNT);
        Queue<int[]> batches = splitIntoBatches(remaining);
        List<CompletableFuture<List<Integer>>> tasks =
            readers.stream()
                .map(
                    reader ->
                        CompletableFuture.supplyAsync(
                            () -> checkBatches(batches, reader, pass), threads))
                .toList();
        remaining =
            tasks.stream()
                .flatMap(task -> task.join().stream())
                .mapToInt(Integer::intValue)
                .toArray();
      }
    } catch (CompletionException exception) {
      violations.add("cannot read the shipments: " + exception.getCause());
    } finally {
      readers.forEach(ShipmentReader::close);
    }
  }

  private static Queue<int[]> splitIntoBatches(int[] numbers) {
    Queue<int[]> batches = new ConcurrentLinkedQueue<>();
    for (int start = 0; start < numbers.length; start += BATCH_SIZE) {
      batches.add(Arrays.copyOfRange(numbers, start, Math.min(numbers.length, start + BATCH_SIZE)));
    }
    return batches;
  }

  /** Empties {@code batches}, and returns the numbers of the shipments to read again. */
  private List<Integer> checkBatches(Queue<int[]> batches, ShipmentReader reader, Pass pass) {
    List<Integer> undecided = new ArrayList<>();
    for (int[] batch = batches.poll(); batch != null; batch = batches.poll()) {
      List<StoredShipment> shipments =
          reader.readShipments(Arrays.stream(batch).mapToObj(ledger.workload::formatKey).toList());
      for (int index = 0; index < batch.length; index++) {
        if (!tryCheckShipment(ledger.getHistory(batch[index]), shipments.get(index), pass)) {
          undecided.add(batch[index]);
        }
      }
    }
    return undecided;
  }

  /** Returns false, without a violation, if a concurrent firing may explain a difference. */
  private boolean tryCheckShipment(ShipmentHistory history, StoredShipment stored, Pass pass) {
    synchronized (history) {
      List<String> differences =
          new ShipmentComparison(ledger.workload, history, stored)
              .findDifferences(pass.holds(), pass.texts());
      if (!differences.isEmpty() && !pass.isLast() && wasDueSince(history, pass.startTime())) {
        return false;
      }
      differences.forEach(violations::add);
      return true;
    }
  }

  private boolean wasDueSince(ShipmentHistory history, long startTime) {
    boolean hasFired =
        history.firingCount > 0
            && history.computeDueAt(ledger.workload, history.firingCount - 1) > startTime;
    return !history.isDelivered && (hasFired || history.nextDueAt <= ledger.clock.millis());
  }
}
