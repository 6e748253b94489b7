package dev.dockslip.engine.replay;

import dev.dockslip.api.Codec;
import dev.dockslip.api.codec.VersionedCodec;
import dev.dockslip.engine.invocation.InvocationContext;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.JournalRecord.StateChange;
import dev.dockslip.protocol.message.JournalRecord.StateOperation;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings recorded values to the versions that the replayed handler writes. Otherwise every write of
 * a migrated state would differ, whether or not the migration is right.
 */
final class StateMigrations implements InvocationContext.StateListener {
  private record StateId(String name, boolean isMap) {}

  private final Map<StateId, Codec<?>> codecs = new HashMap<>();

  @Override
  public void onState(String name, boolean isMap, Codec<?> codec) {
    codecs.put(new StateId(name, isMap), codec);
  }

  StateChange migrateChange(StateChange change) {
    boolean isMap = change.operation() == StateOperation.PUT_ENTRY;
    if (!(codecs.get(new StateId(change.name(), isMap)) instanceof VersionedCodec<?> codec)) {
      return change;
    }
    return new StateChange(
        change.operation(),
        change.name(),
        change.entryKey(),
        migrateValue(codec, change.previousValue()),
        migrateValue(codec, change.value()));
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
