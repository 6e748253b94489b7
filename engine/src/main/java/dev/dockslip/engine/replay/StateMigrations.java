package dev.dockslip.engine.replay;

import dev.dockslip.api.Codec;
import dev.dockslip.api.codec.VersionedCodec;
import dev.dockslip.engine.invocation.InvocationContext;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.JournalRecord.StateChange;
import dev.dockslip.protocol.message.JournalRecord.StateOperation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings recorded values to the versions that the replayed handler writes. Otherwise every write of
 * a migrated state would differ, whether or not the migration is right.
 */
final class StateMigrations implements InvocationContext.StateListener {
  private record StateId(String name, boolean isMap) {}

  private record ValueId(StateOperation operation, String name, String entryKey) {
    ValueId(StateChange change) {
      this(change.operation(), change.name(), change.entryKey());
    }
  }

  private final Map<StateId, Codec<?>> codecs = new HashMap<>();

  @Override
  public void onState(String name, boolean isMap, Codec<?> codec) {
    codecs.put(new StateId(name, isMap), codec);
  }

  StateChange migrateChange(StateChange change) {
    if (!(findCodec(change) instanceof VersionedCodec<?> codec)) {
      return change;
    }
    return new StateChange(
        change.operation(),
        change.name(),
        change.entryKey(),
        migrateValue(codec, change.previousValue()),
        migrateValue(codec, change.value()));
  }

  /**
   * Gives each of {@code replayed} the bytes that data format 1 stored for the same value. Those
   * are in {@code recorded}, or are the previous value if the recorded run has left that unchanged.
   */
  List<StateChange> adoptFormat1Values(List<StateChange> replayed, List<StateChange> recorded) {
    Map<ValueId, StateChange> recordedById = new HashMap<>();
    recorded.forEach(change -> recordedById.put(new ValueId(change), change));
    List<StateChange> changes = new ArrayList<>();
    for (StateChange change : replayed) {
      StateChange original = recordedById.get(new ValueId(change));
      byte[] value = original == null ? change.previousValue() : original.value();
      changes.add(
          matchesFormat1(value, change)
              ? new StateChange(
                  change.operation(),
                  change.name(),
                  change.entryKey(),
                  change.previousValue(),
                  value)
              : change);
    }
    return changes;
  }

  private boolean matchesFormat1(byte @Nullable [] recorded, StateChange change) {
    byte[] value = change.value();
    try {
      return recorded != null
          && value != null
          && findCodec(change) instanceof VersionedCodec<?> codec
          && codec.matchesFormat1(recorded, value);
    } catch (RuntimeException | LinkageError _) {
      return false; // The values are then compared byte for byte.
    }
  }

  private @Nullable Codec<?> findCodec(StateChange change) {
    return codecs.get(new StateId(change.name(), change.operation() == StateOperation.PUT_ENTRY));
  }

  private static <T> byte @Nullable [] migrateValue(
      VersionedCodec<T> codec, byte @Nullable [] stored) {
    try {
      return stored == null || !codec.needsMigration(stored)
          ? stored
          : codec.encodeStored(codec.decodeStored(stored), Limits.MAX_PAYLOAD_BYTES);
    } catch (RuntimeException | LinkageError _) {
      return stored; // It is then reported as a difference, in its recorded form.
    }
  }
}
