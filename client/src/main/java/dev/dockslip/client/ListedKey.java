package dev.dockslip.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Attribute;
import dev.dockslip.api.MapState;
import dev.dockslip.api.ValueState;
import dev.dockslip.api.codec.VersionedCodec;
import dev.dockslip.protocol.message.KeyEntry;
import dev.dockslip.protocol.message.Response;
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
    return getState().isContinuation();
  }

  /** Returns a value state, which is empty if the key has not set it. */
  public <T> Optional<T> getValue(ValueState<T> state) {
    return StateReader.findValue(getState().values(), state.name(), state.codec());
  }

  /** Returns a search attribute, which is empty if the key has not set it. */
  public <T> Optional<T> getAttribute(Attribute<T> attribute) {
    return getState().values().stream()
        .filter(value -> value.name().equals(attribute.getValueName()))
        .findFirst()
        .map(value -> attribute.parseValue(new String(value.value(), UTF_8)));
  }

  /** Returns the entries of a map state, in the order of their keys' UTF-8 bytes. */
  public <V> Map<String, V> getMapEntries(MapState<V> map) {
    VersionedCodec<V> codec = VersionedCodec.fromCodec(map.valueCodec());
    Map<String, V> entries = new LinkedHashMap<>();
    getState().mapEntries().stream()
        .filter(item -> item.mapName().equals(map.name()))
        .forEach(item -> entries.put(item.entryKey(), codec.decodeStored(item.value())));
    return entries;
  }

  /** Returns the timers by due time. */
  public List<KeyEntry.Timer> getTimers() {
    return getState().timers().stream()
        .sorted(Comparator.comparingLong(KeyEntry.Timer::dueTimeMillis))
        .toList();
  }

  /** Returns all value states, each as the codec of its version encodes it. */
  public List<Response.NamedValue> getEncodedValues() {
    return getState().values().stream()
        .map(
            value ->
                new Response.NamedValue(value.name(), VersionedCodec.unpackValue(value.value())))
        .toList();
  }

  /** Like {@link #getEncodedValues}, for the entries of all map states. */
  public List<KeyEntry.MapEntry> getEncodedMapEntries() {
    return getState().mapEntries().stream()
        .map(
            item ->
                new KeyEntry.MapEntry(
                    item.mapName(), item.entryKey(), VersionedCodec.unpackValue(item.value())))
        .toList();
  }

  @Override
  public String toString() {
    return entry.key();
  }

  private KeyEntry.State getState() {
    KeyEntry.State state = entry.state();
    if (state == null) {
      throw new IllegalStateException(
          "key '" + entry.key() + "' was listed without KeyQuery.withState");
    }
    return state;
  }
}
