package dev.dockslip.engine.call;

import dev.dockslip.api.Application;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.raft.Timeouts;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows of its predecessors' attempts. In general, any open call may have had one.
 * Two kinds of rows say more: each at-most-once call's marker, and the row of a planned handover. A
 * forced recovery voids both, because it may have lost their latest changes.
 */
final class CallAttemptRows {
  private static final byte[] HANDOVER_KEY = Table.CALL_HANDOVER.getPrefix();

  /** Bounds the handover's row to about 1 MiB. Further calls are treated as after a failover. */
  private static final int MAX_RETRY_STATE_COUNT = 50_000;

  /** The first format version whose handover row has states above its last sequence. */
  private static final int SPARSE_HANDOVER_FORMAT_VERSION = 5;

  private final LeaderContext context;
  private final Journal journal;

  /** Earlier leaders created the calls up to this sequence. */
  private final long lastInheritedSequence;

  /**
   * Earlier leaders may have attempted any call up to this sequence, but a later one only if it has
   * a retry state or stored attempts.
   */
  private final long lastAttemptedSequence;

  private final boolean hasHandoverRow;

  /** By sequence, as of {@link #termStartNanos}, until the call is resumed. */
  private final Map<Long, RetryState> retryStates = new HashMap<>();

  private final long termStartNanos;

  CallAttemptRows(LeaderContext context) {
    this.context = context;
    journal = context.journal();
    PartitionHeader header = journal.getHeader();
    byte[] handoverRow = journal.get(HANDOVER_KEY);
    hasHandoverRow = handoverRow != null;
    lastInheritedSequence = header.lastCallSequence;
    termStartNanos = context.host().getNanoTime();
    if (handoverRow == null || header.areCallsSuspended) {
      lastAttemptedSequence = lastInheritedSequence;
    } else {
      ByteReader reader = new ByteReader(handoverRow);
      lastAttemptedSequence = reader.readVarint();
      while (reader.hasRemaining()) {
        retryStates.put(reader.readVarint(), RetryState.readFrom(reader));
      }
    }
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

  /**
   * Records the attempts of {@code calls}, by sequence, and of the evicted calls up to {@code
   * lastEvictedSequence}. This leader will make no other.
   */
  void recordHandover(Map<Long, PendingCall> calls, long lastEvictedSequence) {
    long nowNanos = context.host().getNanoTime();
    boolean isSparse =
        context.host().getPlacement().formatVersion() >= SPARSE_HANDOVER_FORMAT_VERSION;
    // A call that this leader has not resumed keeps the state that its predecessor has recorded.
    NavigableMap<Long, RetryState> states = new TreeMap<>(retryStates);
    calls.forEach(
        (sequence, call) -> {
          if (!isSparse || !call.isUnsent || call.getAttemptCount() > 0) {
            states.put(sequence, call.getRetryState(nowNanos));
          }
        });
    long lastSequence = lastAttemptedSequence;
    if (!isSparse) {
      lastSequence =
          calls.entrySet().stream()
              .filter(entry -> entry.getValue().getAttemptCount() > 0)
              .mapToLong(Map.Entry::getKey)
              .reduce(Math.max(lastSequence, lastEvictedSequence), Math::max);
      states.tailMap(lastSequence, /* inclusive= */ false).clear();
    }
    while (states.size() > MAX_RETRY_STATE_COUNT) {
      lastSequence = Math.max(lastSequence, states.pollLastEntry().getKey());
    }
    ByteWriter row = new ByteWriter().writeVarint(lastSequence);
    states.forEach((sequence, state) -> state.writeTo(row.writeVarint(sequence)));
    journal.put(HANDOVER_KEY, row.toByteArray());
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
   *
   * @param clearCallback runs in each entry that clears the call's marker
   */
  void configureCall(
      long sequence, StoredCall storedCall, PendingCall call, Runnable clearCallback) {
    Application.ServiceBinding current =
        context.application().services().get(storedCall.request().service());
    call.requiresArchivedIntent =
        call.service.policy().requiresArchivedIntents()
            || (current != null && current.policy().requiresArchivedIntents());
    byte[] marker = findInheritedMarker(sequence);
    if (marker != null || isAtMostOnce(storedCall)) {
      call.markAtMostOnce(new Marker(createMarkerKey(sequence), clearCallback));
    }
    RetryState state = retryStates.remove(sequence);
    boolean mayHaveAttempt =
        storedCall.mayHaveLostAttempt()
            || (marker == null
                ? sequence <= lastAttemptedSequence
                    || state != null
                    || (sequence <= lastInheritedSequence && storedCall.attempts().mayBeAmbiguous())
                : !Arrays.equals(marker, encodeMarker(/* isSet= */ false)));
    call.isUnsent = !mayHaveAttempt && storedCall.attempts().count() == 0 && state == null;
    call.postponeUntil(
        Math.max(storedCall.attempts().retryTime(), state == null ? 0 : state.retryTime()));
    Long abandonNanos =
        mayHaveAttempt ? findAbandonNanos(storedCall, marker == null ? state : null) : null;
    if (abandonNanos != null) {
      call.markInherited(
          abandonNanos,
          context
              .services()
              .getMaxProcessingTime(storedCall.request().service(), storedCall.origin()));
    }
  }

  /** Returns when the earlier attempts with an unknown outcome end, or null if there is none. */
  private @Nullable Long findAbandonNanos(StoredCall call, @Nullable RetryState state) {
    if (state == null) {
      // The end of a term does not abandon its attempts, and its lease may outlast it.
      return context.host().getNanoTime()
          + Timeouts.MAX_LEASE_DELAY
          + context.services().getMaxTimeout(call.request().service(), call.origin()).toNanos();
    }
    Long ageMillis = state.ambiguityAgeMillis();
    return ageMillis == null ? null : termStartNanos - TimeUnit.MILLISECONDS.toNanos(ageMillis);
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

  static byte[] createMarkerKey(long sequence) {
    return Table.CALL_MARKER.startKey().writeLong(sequence).toByteArray();
  }

  private final class Marker implements AttemptMarker {
    private final byte[] key;
    private final Runnable clearCallback;

    Marker(byte[] key, Runnable clearCallback) {
      this.key = key;
      this.clearCallback = clearCallback;
    }

    @Override
    public void set(Runnable callback) {
      context.host().post(() -> commitMarker(callback));
    }

    @Override
    public void clear() {
      context.host().post(this::clearMarker);
    }

    private void clearMarker() {
      journal.put(key, encodeMarker(/* isSet= */ false));
      clearCallback.run();
    }

    private void commitMarker(Runnable callback) {
      journal.put(key, encodeMarker(/* isSet= */ true));
      journal.afterCommit(callback);
    }
  }
}
