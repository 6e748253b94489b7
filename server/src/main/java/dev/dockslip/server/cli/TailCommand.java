package dev.dockslip.server.cli;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Output;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.EmitPage;
import dev.dockslip.client.Emitted;
import dev.dockslip.protocol.EmitSequences;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.journal.PayloadJson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/**
 * Prints emits as they commit. It has no subscription: one that outlived a killed process would
 * keep emits until the cluster refused input, and the only one of an output would release them.
 */
@Command(
    name = "tail",
    description = "Print an output's emits, without affecting its subscriptions.")
final class TailCommand extends AdminCommand {
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);
  private static final long END_OF_OUTPUT = Long.MAX_VALUE;

  record PrintedEmit(
      int partition,
      long sequence,
      String keyType,
      String key,
      long invocationId,
      JsonNode value) {}

  /** {@code lastPosition} ends the previous page, or is {@link #END_OF_OUTPUT} if there is none. */
  private record Read(int partition, long lastPosition, CompletableFuture<EmitPage<byte[]>> page) {}

  @Parameters(paramLabel = "OUTPUT", description = "The output's name, or dead-letters.")
  String outputName = "";

  @Option(
      names = "--from-start",
      description = "Start with the oldest emits that the cluster keeps.")
  boolean readsFromStart;

  @Option(names = "--key", paramLabel = "KEY", description = "Only the emits of this key.")
  @Nullable String key;

  @Option(names = "--limit", paramLabel = "N", description = "Exit after this many emits.")
  long remainingCount = Long.MAX_VALUE;

  /** Holds at most one read per partition. */
  private final BlockingQueue<Read> finishedReads = new LinkedBlockingQueue<>();

  /** By child, the first reads that wait for the earlier emits of its keys. */
  private final Map<Integer, Read> heldReads = new HashMap<>();

  /** By held child, a sequence of its parent that no emit from before the split exceeds. */
  private final Map<Integer, Long> parentEndSequences = new HashMap<>();

  private final Set<Integer> startedIds = new HashSet<>();

  @Override
  void execute(DockslipClient client) {
    if (remainingCount < 1) {
      throw new IllegalArgumentException("--limit " + remainingCount + " must be at least 1");
    }
    Output<byte[]> source = new Output<>(outputName, Codec.bytes());
    Placement placement = client.getPlacement();
    List<Placement.Partition> partitions =
        key == null || readsFromStart
            ? listSourcePartitions(placement)
            : List.of(placement.findPartition(key));
    for (Placement.Partition partition : partitions) {
      // A position that is fixed at once survives a failover of the first waiting read.
      long afterSequence = readsFromStart ? 0 : END_OF_OUTPUT;
      Read read =
          new Read(
              partition.id(),
              /* lastPosition= */ END_OF_OUTPUT,
              client.peekEmits(source, partition.id(), afterSequence, Duration.ZERO));
      startedIds.add(partition.id());
      if (readsFromStart && partition.origin() != null) {
        heldReads.put(partition.id(), read);
      } else {
        enqueueWhenDone(read);
      }
    }
    // System.out hides a closed pipe until it is asked.
    while (remainingCount > 0 && !System.out.checkError()) {
      Read read = takeRead();
      EmitPage<byte[]> page = read.page().join();
      enqueueWhenDone(
          new Read(
              read.partition(),
              EmitSequences.toPosition(page.getLastSequence(), page.historyId()),
              client.peekNextEmits(source, read.partition(), page, MAX_WAIT)));
      long missedCount =
          EmitSequences.toPosition(page.previousSequence(), page.historyId()) - read.lastPosition();
      if (missedCount > 0) {
        output.printProgress(
            "warning: emits %d to %d of partition %d were acknowledged and deleted before they could be printed"
                .formatted(
                    page.previousSequence() - missedCount + 1,
                    page.previousSequence(),
                    read.partition()));
      }
      page.emits().stream()
          .filter(emit -> key == null || key.equals(emit.key()))
          .limit(remainingCount)
          .forEach(this::printEmit);
      if (remainingCount > 0) {
        followChildren(client, source, read.partition(), page.getLastSequence());
      }
    }
  }

  /** Returns all partitions, or those that have owned {@link #key}. */
  private List<Placement.Partition> listSourcePartitions(Placement placement) {
    if (key == null) {
      return placement.partitions();
    }
    List<Placement.Partition> owners = new ArrayList<>(List.of(placement.findPartition(key)));
    for (Placement.Origin origin; (origin = owners.getLast().origin()) != null; ) {
      owners.add(placement.getGroup(origin.parentId()));
    }
    return owners;
  }

  /**
   * Releases each child whose earlier emits are among those up to {@code printedSequence} of its
   * parent.
   */
  private void followChildren(
      DockslipClient client, Output<byte[]> source, int parentId, long printedSequence) {
    for (Placement.Partition child : listSourcePartitions(client.getPlacement())) {
      if (!child.isChildOf(parentId)) {
        continue;
      }
      if (startedIds.add(child.id())) {
        heldReads.put(
            child.id(),
            new Read(
                child.id(),
                /* lastPosition= */ 0,
                client.peekEmits(source, child.id(), /* afterSequence= */ 0, Duration.ZERO)));
      }
      Read read = heldReads.get(child.id());
      if (read != null
          && printedSequence
              >= parentEndSequences.computeIfAbsent(
                  child.id(),
                  _ ->
                      client
                          .peekEmits(source, parentId, END_OF_OUTPUT, Duration.ZERO)
                          .join()
                          .getLastSequence())) {
        heldReads.remove(child.id());
        enqueueWhenDone(read);
      }
    }
  }

  private void enqueueWhenDone(Read read) {
    var _ = read.page().whenComplete((_, _) -> finishedReads.add(read));
  }

  private Read takeRead() {
    try {
      return finishedReads.take();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for emits", exception);
    }
  }

  private void printEmit(Emitted<byte[]> emit) {
    JsonNode value = PayloadJson.convertToJson(emit.value());
    output.printResult(
        new PrintedEmit(
            emit.partition(),
            emit.sequence(),
            emit.keyType(),
            emit.key(),
            emit.invocationId(),
            value),
        List.of(emit.keyType() + "/" + emit.key() + " " + value));
    remainingCount--;
  }
}
