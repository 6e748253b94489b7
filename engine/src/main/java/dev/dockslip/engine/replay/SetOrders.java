package dev.dockslip.engine.replay;

import dev.dockslip.api.codec.JsonCodec;
import dev.dockslip.api.codec.VersionedCodec;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.JournalRecord.StateChange;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes, within one record, the payloads that differ only in the order of a set or map. Data
 * format 1 wrote those as they iterated, so a replay cannot tell whether the handler has changed.
 */
final class SetOrders {
  private final Set<JsonCodec<?>> codecs = new HashSet<>();

  /** The values of state that are neither packed nor marked, and so may be from format 1. */
  private final Set<Object> plainValues = Collections.newSetFromMap(new IdentityHashMap<>());

  private final boolean isLegacyInput;
  private boolean hasFoundReordering;

  SetOrders(boolean isLegacyInput) {
    this.isLegacyInput = isLegacyInput;
  }

  /** Adds a codec that the replayed handler has used. */
  void addCodec(JsonCodec<?> codec) {
    codecs.add(codec);
  }

  @SuppressWarnings("ReferenceEquality") // A plain value is returned as it is.
  byte[] unpackValue(byte[] stored) {
    byte[] value = VersionedCodec.unpackValue(stored);
    if (value == stored) {
      plainValues.add(value);
    }
    return value;
  }

  /** Omits the writes of state that have only sorted the previous value. */
  JournalRecord removeReorderings(JournalRecord record) {
    return record.withChanges(
        record.stateChanges().stream().filter(change -> !isReordering(change)).toList(),
        record.timerChanges());
  }

  /** Returns whether format 1 could have written {@code recorded} for the replayed value. */
  boolean isReordering(Aspect aspect, byte @Nullable [] recorded, byte @Nullable [] replayed) {
    if (recorded == null || replayed == null || Arrays.equals(recorded, replayed)) {
      return false;
    }
    boolean isState = aspect == Aspect.STATE;
    boolean isReordering =
        (!isState || plainValues.contains(recorded))
            && codecs.stream()
                .anyMatch(
                    codec -> codec.matchesFormat1(replayed, recorded, isState || isLegacyInput));
    hasFoundReordering |= isReordering;
    return isReordering;
  }

  boolean hasFoundReordering() {
    return hasFoundReordering;
  }

  private boolean isReordering(StateChange change) {
    return isReordering(Aspect.STATE, change.previousValue(), change.value());
  }
}
