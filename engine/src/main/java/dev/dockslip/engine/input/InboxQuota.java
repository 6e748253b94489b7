package dev.dockslip.engine.input;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyLogging;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.message.ErrorCode;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps single keys from filling their partition's backlog quota. An inbox is full once it is as
 * large as what all inboxes leave of the quota, so one key gets half of it, and each of n keys that
 * grow together gets 1/(n+1). A full inbox refuses external input. Messages and call results cannot
 * be refused, so they are kept as its excess, which does not count toward the quota.
 */
public final class InboxQuota {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboxQuota.class);

  /**
   * If more inboxes than this share the quota, the partition is overloaded and no key is blamed.
   */
  private static final int MAX_FULL_INBOX_COUNT = 256;

  private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final LeaderContext context;
  private long nextWarningNanos;

  /** The key with the largest inbox that this leader has changed. */
  private @Nullable KeyId largestKeyId;

  private long largestBytes;

  public InboxQuota(LeaderContext context) {
    this.context = context;
    nextWarningNanos = context.clock().getNanoTime();
  }

  /** Returns false if no inbox is full, without reading a row. */
  boolean mayHaveFullInbox() {
    return getCountedBytes() >= getMinFullBytes();
  }

  public boolean isFull(KeyRow row) {
    long freeBytes = context.settings().maxBacklogBytes() - getCountedBytes();
    return row.inboxBytes >= Math.max(freeBytes, getMinFullBytes());
  }

  /** Refuses a request that has an input for a full inbox. */
  void checkNotFull(KeyRow row) {
    if (isFull(row)) {
      throw new RequestException(ErrorCode.OVERLOADED, describeFullInbox(row));
    }
  }

  public void countAddedItem(KeyRow row, int byteCount) {
    if (isFull(row)) {
      row.excessInboxBytes += byteCount;
    } else {
      context.journal().countBacklog(Table.INBOX.getPrefix(), byteCount);
    }
    row.inboxBytes += byteCount;
    trackLargestInbox(row);
    if (isFull(row) && context.clock().getNanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = context.clock().getNanoTime() + WARNING_INTERVAL_NANOS;
      KeyLogging.addKey(LOGGER.atWarn(), row.id).log("Refusing input: {}", describeFullInbox(row));
    }
  }

  public void countRemovedItem(KeyRow row, int byteCount) {
    context.journal().countBacklog(Table.INBOX.getPrefix(), -row.removeInboxBytes(byteCount));
    trackLargestInbox(row);
  }

  String describeLargestInbox() {
    return largestBytes == 0
        ? "look for paused keys and open calls"
        : "key %s has %d bytes in its inbox".formatted(largestKeyId, largestBytes);
  }

  private void trackLargestInbox(KeyRow row) {
    if (row.inboxBytes > largestBytes || row.id.equals(largestKeyId)) {
      largestKeyId = row.id;
      largestBytes = row.inboxBytes;
    }
  }

  private long getCountedBytes() {
    return context.journal().getHeader().backlogParts.getBytes(Table.INBOX);
  }

  private long getMinFullBytes() {
    return Math.ceilDiv(context.settings().maxBacklogBytes(), MAX_FULL_INBOX_COUNT);
  }

  private static String describeFullInbox(KeyRow row) {
    String cause = "it receives input faster than it runs";
    if (row.isPaused()) {
      cause = "the key is paused";
    } else if (row.isWaitingForCall) {
      cause = "the key waits for a call";
    }
    return "the inbox of key %s is full, with %d inputs of %d bytes; %s"
        .formatted(row.id, row.getInboxSize(), row.inboxBytes, cause);
  }
}
