package dev.dockslip.engine.invocation;

import dev.dockslip.api.codec.ExtendedValue;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The values with added fields that one run has read. Its writes carry those fields over. */
final class ExtendedReads {
  /** {@code entryKey} is null for a value state. */
  private record Slot(String name, @Nullable String entryKey) {}

  private final Map<Slot, ExtendedValue<?>> readsBySlot = new HashMap<>();

  /** An object that the handler moves to another entry or state takes its added fields along. */
  private final IdentityHashMap<Object, ExtendedValue<?>> readsByValue = new IdentityHashMap<>();

  void addRead(String name, @Nullable String entryKey, ExtendedValue<?> read) {
    readsBySlot.put(new Slot(name, entryKey), read);
    readsByValue.put(read.getValue(), read);
  }

  /** Returns the value that {@code newValue} succeeds, or null if that had no added fields. */
  @Nullable ExtendedValue<?> findPredecessor(
      String name, @Nullable String entryKey, Object newValue) {
    ExtendedValue<?> read = readsByValue.get(newValue);
    return read != null ? read : readsBySlot.get(new Slot(name, entryKey));
  }

  void removeSlot(String name, @Nullable String entryKey) {
    readsBySlot.remove(new Slot(name, entryKey));
  }

  void removeMap(String name) {
    readsBySlot.keySet().removeIf(slot -> slot.entryKey() != null && slot.name().equals(name));
  }

  void removeAllSlots() {
    readsBySlot.clear();
  }
}
