package dev.dockslip.engine.recovery;

import dev.dockslip.engine.input.ProducerRow;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.message.Outbox;
import dev.dockslip.engine.message.RepetitionWindow;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.engine.replication.GroupHistory;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a partition has lost, from its recovery or restore until an operator accepts that. It spans
 * all recoveries in between.
 *
 * @param firstRecoveryId that of the rows before the first of them
 * @param startTime the time of the last entry that survived the first one, or the start of a
 *     history that one has discarded
 * @param endTime when the partition first served after the last one
 * @param lostMessageCount the acknowledged messages that senders have reported and that it lacks
 */
public record RecoveryLoss(
    int recoveryId, int firstRecoveryId, long startTime, long endTime, long lostMessageCount) {
  private static final int ROW_VERSION = 1;
  private static final int MAX_RECOVERY_ID_COUNT = 1_000;
  private static final byte[] ROW_KEY = Table.RECOVERY_LOSS.getPrefix();

  /**
   * Records the lost interval, if the header's recovery has none yet.
   *
   * @param previousRecoveryId with {@code previousTime}, from the header before this leader's term
   */
  public static void recordInterval(
      Journal journal,
      Placement.Partition group,
      int previousRecoveryId,
      long previousTime,
      long time) {
    PartitionHeader header = journal.getHeader();
    if (!header.areCallsSuspended) {
      return;
    }
    RecoveryLoss stored = loadLoss(journal);
    // Elections advance the time of a copy whose nodes run in isolation.
    long startTime =
        Math.min(previousTime, GroupHistory.findDiscardedStartTime(group, previousRecoveryId));
    if (stored == null) {
      new RecoveryLoss(header.recoveryId, previousRecoveryId, startTime, time, 0).save(journal);
    } else if (stored.recoveryId != header.recoveryId) {
      new RecoveryLoss(
              header.recoveryId,
              stored.firstRecoveryId,
              Math.min(stored.startTime, startTime),
              time,
              stored.lostMessageCount)
          .save(journal);
    }
  }

  /** Counts messages that a sender has reported as acknowledged, unless the loss is accepted. */
  public static void addLostMessages(Journal journal, long count) {
    RecoveryLoss stored = loadLoss(journal);
    if (stored != null) {
      new RecoveryLoss(
              stored.recoveryId,
              stored.firstRecoveryId,
              stored.startTime,
              stored.endTime,
              stored.lostMessageCount + count)
          .save(journal);
    }
  }

  /** Reports the loss, and how far this partition has sent and received messages. */
  public static Response.PartitionLoss createReport(
      LeaderContext context, Collection<Outbox> outboxes, List<Integer> senderRecoveryIds) {
    if (senderRecoveryIds.size() > MAX_RECOVERY_ID_COUNT) {
      throw new RequestException(
          ErrorCode.INVALID_REQUEST,
          "the request has %d recovery ids, above the limit of %d"
              .formatted(senderRecoveryIds.size(), MAX_RECOVERY_ID_COUNT));
    }
    Journal journal = context.journal();
    RecoveryLoss stored = loadLoss(journal);
    RecoveryLoss loss =
        stored != null ? stored : new RecoveryLoss(journal.getHeader().recoveryId, 0, 0, 0, 0);
    List<Response.MessageFlow> received = new ArrayList<>();
    for (Placement.Partition source : context.host().getPlacement().partitions()) {
      Set<Integer> recoveryIds = new TreeSet<>(senderRecoveryIds);
      recoveryIds.add(0);
      source.recoveries().forEach(recovery -> recoveryIds.add(recovery.id()));
      for (int recoveryId : recoveryIds) {
        Response.MessageFlow flow = ProducerRow.readOutboxFlow(journal, source.id(), recoveryId);
        if (flow != null) {
          received.add(flow);
        }
      }
    }
    return new Response.PartitionLoss(
        /* callsSuspended= */ stored != null,
        loss.recoveryId,
        loss.firstRecoveryId,
        loss.startTime,
        loss.endTime,
        loss.lostMessageCount,
        outboxes.stream().flatMap(outbox -> outbox.describeFlows().stream()).toList(),
        received);
  }

  /** Resumes calls, unless the partition has had a recovery after that with {@code recoveryId}. */
  public static void acceptLoss(LeaderContext context, int recoveryId) {
    Journal journal = context.journal();
    if (recoveryId != journal.getHeader().recoveryId) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "the accepted loss is that of recovery %d, but partition %d is in recovery %d; read its loss again"
              .formatted(recoveryId, context.partition(), journal.getHeader().recoveryId));
    }
    if (journal.getHeader().areMessagesSuspended()) {
      RepetitionWindow.recordAcceptance(context);
    }
    journal.getHeader().areCallsSuspended = false;
    journal.delete(ROW_KEY);
    journal.afterCommit(() -> context.host().setCallsSuspended(false));
  }

  /** Returns null once the loss is accepted. */
  public static @Nullable RecoveryLoss loadLoss(Journal journal) {
    byte[] value = journal.get(ROW_KEY);
    if (value == null) {
      return null;
    }
    ByteReader reader = new ByteReader(value);
    int version = reader.readByte();
    if (version != ROW_VERSION) {
      throw new MalformedDataException(
          "the row of a recovery's loss has version " + version + "; expected " + ROW_VERSION);
    }
    return new RecoveryLoss(
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint());
  }

  private void save(Journal journal) {
    journal.put(
        ROW_KEY,
        new ByteWriter()
            .writeByte(ROW_VERSION)
            .writeVarint(recoveryId)
            .writeVarint(firstRecoveryId)
            .writeVarint(startTime)
            .writeVarint(endTime)
            .writeVarint(lostMessageCount));
  }
}
