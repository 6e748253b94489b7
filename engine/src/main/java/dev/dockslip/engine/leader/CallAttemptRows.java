package dev.dockslip.engine.leader;

import dev.dockslip.api.Application;
import dev.dockslip.engine.call.AttemptMarker;
import dev.dockslip.engine.call.PendingCall;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows of its predecessors' attempts. In general, any open call may have had one.
 * Two kinds of rows say more: each at-most-once call's marker, and the row of a planned handover. A
 * forced recovery voids both, because it may have lost their latest changes.
 */
final class CallAttemptRows {
  private static final byte[] HANDOVER_KEY = Table.CALL_HANDOVER.getPrefix();

  private final LeaderContext context;
  private final Journal journal;

  /** Earlier leaders created the calls up to this sequence. */
  private final long lastInheritedSequence;

  /** Earlier leaders may have attempted the calls up to this sequence. */
  private final long lastAttemptedSequence;

  private final boolean hasHandoverRow;

  CallAttemptRows(LeaderContext context) {
    this.context = context;
    journal = context.journal();
    PartitionHeader header = journal.getHeader();
    byte[] handoverRow = journal.get(HANDOVER_KEY);
    hasHandoverRow = handoverRow != null;
    lastInheritedSequence = header.lastCallSequence;
    lastAttemptedSequence =
        handoverRow == null || header.areCallsSuspended
            ? lastInheritedSequence
            : new ByteReader(handoverRow).readVarint();
  }

  /** Runs {@code resumeCalls} once no committed row claims that those calls had no attempt. */
  void consumeHandover(Runnable resumeCalls) {
    if (hasHandoverRow) {
      journal.delete(HANDOVER_KEY);
      journal.afterCommit(resumeCalls);
    } else {
      resumeCalls.run();
    }
  }

  /** Records that this leader has attempted no open call after {@code sequence}, and never will. */
  void recordHandover(long sequence) {
    journal.put(
        HANDOVER_KEY,
        new ByteWriter().writeVarint(Math.max(sequence, lastAttemptedSequence)).toByteArray());
  }

  void addCall(long sequence, StoredCall call) {
    if (isAtMostOnce(call)) {
      journal.insert(createMarkerKey(sequence), encodeMarker(/* isSet= */ false));
    }
  }

  void removeCall(long sequence, StoredCall call) {
    if (isAtMostOnce(call) || findInheritedMarker(sequence) != null) {
      journal.delete(createMarkerKey(sequence));
    }
  }

  /**
   * Marks {@code call} as at-most-once and as inherited, where those apply. A call with a marker
   * stays at-most-once under an application version whose policy differs.
   */
  void configureCall(long sequence, StoredCall storedCall, PendingCall call) {
    byte[] marker = findInheritedMarker(sequence);
    if (marker != null || isAtMostOnce(storedCall)) {
      call.markAtMostOnce(new Marker(createMarkerKey(sequence)));
    }
    boolean mayHaveAttempt =
        marker == null
            ? sequence <= lastAttemptedSequence
            : !Arrays.equals(marker, encodeMarker(/* isSet= */ false));
    if (mayHaveAttempt) {
      String service = storedCall.request().service();
      call.markInherited(
          context.services().getMaxTimeout(service, storedCall.origin()),
          context.services().getMaxProcessingTime(service, storedCall.origin()));
    }
  }

  private byte @Nullable [] findInheritedMarker(long sequence) {
    return sequence <= lastInheritedSequence ? journal.get(createMarkerKey(sequence)) : null;
  }

  /** The current version counts too: it may have found that the service does not deduplicate. */
  private boolean isAtMostOnce(StoredCall call) {
    String service = call.request().service();
    return isAtMostOnce(context.application().services().get(service))
        || isAtMostOnce(context.services().selectBinding(service, call.origin()));
  }

  private static boolean isAtMostOnce(Application.@Nullable ServiceBinding binding) {
    return binding != null && binding.policy().isAtMostOnce();
  }

  private byte[] encodeMarker(boolean isSet) {
    return new ByteWriter()
        .writeBoolean(isSet)
        .writeVarint(journal.getHeader().recoveryId)
        .toByteArray();
  }

  private static byte[] createMarkerKey(long sequence) {
    return Table.CALL_MARKER.startKey().writeLong(sequence).toByteArray();
  }

  private final class Marker implements AttemptMarker {
    private final byte[] key;

    Marker(byte[] key) {
      this.key = key;
    }

    @Override
    public void set(Runnable callback) {
      context.host().post(() -> commitMarker(callback));
    }

    @Override
    public void clear() {
      context.host().post(() -> journal.put(key, encodeMarker(/* isSet= */ false)));
    }

    private void commitMarker(Runnable callback) {
      journal.put(key, encodeMarker(/* isSet= */ true));
      journal.afterCommit(callback);
    }
  }
}
