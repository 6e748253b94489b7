package dev.dockslip.kafka;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Output;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.kafka.SinkCheckpoint.Position;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds up to which emits a sink's topic agrees with a cluster that has lost some. */
final class SharedPositions {
  /** How the refusal of a cursor names the last sequence that it shares with the cluster. */
  private static final Pattern SHARED_SEQUENCE_PATTERN =
      Pattern.compile("ends at sequence (\\d+);");

  private final DockslipClient client;
  private final ManualConsumer<byte[]> consumer;
  private final Future<?> stopRequest;

  SharedPositions(SinkSettings settings, DockslipClient client, Future<?> stopRequest) {
    this.client = client;
    this.stopRequest = stopRequest;
    consumer =
        client
            .getManualConsumer(new Output<>(settings.output(), Codec.bytes()), settings.name())
            .withAssignedPartitions(_ -> true);
  }

  /**
   * Returns the last shared position of each partition of {@code storedPositions} for which one is
   * known. Fences the subscription's consumers.
   */
  SortedMap<Integer, Position> findAll(Map<Integer, Position> storedPositions) {
    SortedMap<Integer, Position> positions = new TreeMap<>();
    storedPositions.forEach(
        (partition, stored) -> {
          if (client.getPlacement().findPartitionById(partition) != null) {
            findPosition(partition, stored).ifPresent(shared -> positions.put(partition, shared));
          }
        });
    return positions;
  }

  private Optional<Position> findPosition(int partition, Position candidate) {
    try {
      ClusterRequests.retryRequest(
          "check the position of partition " + partition,
          stopRequest,
          () ->
              consumer
                  .claimPartition(partition)
                  .thenApply(Cursor::epoch)
                  .thenCompose(
                      epoch ->
                          consumer.fetchEmits(
                              partition,
                              candidate.toCursor(epoch),
                              /* maxBytes= */ 1,
                              Duration.ZERO)));
      return Optional.of(candidate);
    } catch (CompletionException exception) {
      if (!ClusterRequests.hasReason(exception, DockslipException.Reason.CONFLICT)) {
        throw exception;
      }
      Matcher matcher = SHARED_SEQUENCE_PATTERN.matcher(String.valueOf(exception.getMessage()));
      return matcher.find()
          ? findPosition(
              partition, new Position(Long.parseLong(matcher.group(1)), candidate.historyId()))
          : Optional.empty();
    }
  }
}
