package dev.dockslip.engine.message;

import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.time.Duration;

/**
 * The time in which an event with an idempotency key can repeat one that this partition's recovery
 * has lost. A later one reuses an expired key, so no receiver may drop its messages.
 */
public final class RepetitionWindow {
  /** The time for which every idempotency key is remembered. */
  private static final Duration DURATION_AFTER_ACCEPTANCE = Duration.ofHours(24);

  private static final byte[] ROW_KEY = Table.REPETITION_WINDOW.getPrefix();

  private RepetitionWindow() {}

  /** Stores the window's end. Called when an operator accepts the loss. */
  public static void recordAcceptance(LeaderContext context) {
    long endTime = context.clock().getTime() + DURATION_AFTER_ACCEPTANCE.toMillis();
    context.journal().put(ROW_KEY, new ByteWriter().writeVarint(endTime));
  }

  /** Returns {@code trigger}, with a mark if it has waited in an inbox past the window's end. */
  public static Trigger markIfDelayed(LeaderContext context, Trigger trigger, long submitTime) {
    if (context.journal().getHeader().recoveryId == 0
        || !(trigger instanceof Trigger.Event event)
        || !MessageOrigins.hasReusableIdentity(event)
        || context.host().getPlacement().formatVersion() < MessageOrigins.FORMAT_VERSION) {
      return trigger;
    }
    long endTime = readEndTime(context.journal());
    return submitTime < endTime && endTime <= context.clock().getTime()
        ? event.withOrigin(event.origin() | MessageOrigins.DELAYED_FLAG)
        : trigger;
  }

  /** Returns whether the partition has had a recovery, whose window has ended by {@code time}. */
  static boolean hasEnded(Journal journal, long time) {
    return journal.getHeader().recoveryId != 0 && readEndTime(journal) <= time;
  }

  private static long readEndTime(Journal journal) {
    if (journal.getHeader().areMessagesSuspended()) {
      return Long.MAX_VALUE;
    }
    byte[] value = journal.get(ROW_KEY);
    return value == null ? 0 : new ByteReader(value).readVarint();
  }
}
