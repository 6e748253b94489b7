package dev.dockslip.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Attribute;
import dev.dockslip.api.MapState;
import dev.dockslip.api.ValueState;
import dev.dockslip.api.codec.VersionedCodec;
import dev.dockslip.protocol.message.KeyEntry;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An entry of a {@link KeyPage}. Its state is decoded on the thread that asks for it, and is only
 * present if the query has {@link KeyQuery#withState}.
 */
public final class ListedKey {
  private final KeyEntry entry;

  ListedKey(KeyEntry entry) {
    this.entry = entry;
  }

  public String getKey() {
    return entry.key();
  }

  public boolean hasState() {
    return entry.state() != null;
  }

  /**
   * Returns whether this entry only adds timers and map entries to the previous one, which has the
   * same key. Each entry is one linearizable read, so the parts of a large key may differ in time.
   */
  public boolean isContinuation() {
    return getStoredState().isContinuation();
  }

  /** Returns a value state, which is empty if the key has not set it. */
  public <T> Optional<T> getValue(ValueState<T> state) {
    return StateReader.findValue(getStoredState().values(), state.name(), state.codec());
  }

  /** Returns a search attribute, which is empty if the key has not set it. */
  public <T> Optional<T> getAttribute(Attribute<T> attribute) {
    return getStoredState().values().stream()
        .filter(value -> value.name().equals(attribute.getValueName()))
        .findFirst()
        .map(value -> attribute.parseValue(new String(value.value(), UTF_8)));
  }

  /** Returns the entries of a map state, in the order of their keys' UTF-8 bytes. */
  public <V> Map<String, V> getMapEntries(MapState<V> map) {
    VersionedCodec<V> codec = VersionedCodec.fromCodec(map.valueCodec());
    Map<String, V> entries = new LinkedHashMap<>();
    getStoredState().mapEntries().stream()
        .filter(item -> item.mapName().equals(map.name()))
        .forEach(item -> entries.put(item.entryKey(), codec.decodeStored(item.value())));
    return entries;
  }

  /** Returns the timers by due time. */
  public List<KeyEntry.Timer> getTimers() {
    return getStoredState().timers().stream()
        .sorted(Comparator.comparingLong(KeyEntry.Timer::dueTimeMillis))
        .toList();
  }

  @Override
  public String toString() {
    return entry.key();
  }

  /**
   * Returns all values and map entries, in the form that {@link VersionedCodec#unpackValue} takes.
   */
  public KeyEntry.State getStoredState() {
    KeyEntry.State state = entry.state();
    if (state == null) {
      throw new IllegalStateException(
          "key '" + entry.key() + "' was listed without KeyQuery.withState");
    }
    return state;
  }
}
