package dev.dockslip.client;

import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.MapState;
import dev.dockslip.api.ValueState;
import dev.dockslip.api.codec.VersionedCodec;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.StateValues;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the state of keys. Each read is linearizable: it sees every invocation that committed
 * before the read began, and nothing uncommitted. Thread-safe.
 */
public final class StateReader {
  private static final String ALL_VALUES = "";

  /**
   * Entries of a map state, in the order of their keys' UTF-8 bytes.
   *
   * @param nextEntryKey the {@code firstEntryKey} of the next page, or null on the last one
   */
  public record MapPage<V>(Map<String, V> entries, @Nullable String nextEntryKey) {}

  private final Router router;

  StateReader(Router router) {
    this.router = router;
  }

  /** Reads one value state, which is empty if the key has not set it. */
  public <T> CompletableFuture<Optional<T>> readValue(
      KeyType<?> keyType, String key, ValueState<T> state) {
    return readValues(keyType.name(), key, state.name())
        .thenApply(keyState -> findValue(keyState.values(), state.name(), state.codec()));
  }

  /** Reads one entry of a map state. */
  public <V> CompletableFuture<Optional<V>> readMapEntry(
      KeyType<?> keyType, String key, MapState<V> map, String entryKey) {
    Limits.checkKey("entry key", entryKey);
    return readEntries(keyType.name(), key, map.name(), entryKey, 1)
        .thenApply(page -> findValue(page.entries(), entryKey, map.valueCodec()));
  }

  /**
   * Reads up to {@code limit} entries of a map state. Each page is a separate read.
   *
   * @param firstEntryKey the lowest entry key to return, or empty for the first page
   */
  public <V> CompletableFuture<MapPage<V>> readMapPage(
      KeyType<?> keyType, String key, MapState<V> map, String firstEntryKey, int limit) {
    return readEntries(keyType.name(), key, map.name(), firstEntryKey, limit)
        .thenApply(
            page -> decodePage(page, VersionedCodec.fromCodec(map.valueCodec())::decodeStored));
  }

  /** Like {@link #readMapPage}, with each value as the codec of its version encodes it. */
  public CompletableFuture<MapPage<byte[]>> readEncodedMapPage(
      String keyType, String key, String mapName, String firstEntryKey, int limit) {
    return readEntries(keyType, key, mapName, firstEntryKey, limit)
        .thenApply(page -> decodePage(page, VersionedCodec::unpackValue));
  }

  /** Lists up to 100 of the key's maps that have entries. */
  public CompletableFuture<Response.MapNames> listMapNames(String keyType, String key) {
    return router.call(
        new Request.ListMapNames(router.findPartition(key), keyType, key), Response.MapNames.class);
  }

  /** Reads a key's encoded value states, timers, inbox size and open invocation together. */
  public CompletableFuture<Response.KeyState> readKey(String keyType, String key) {
    return readValues(keyType, key, ALL_VALUES)
        .thenApply(state -> StateValues.convertValues(state, VersionedCodec::unpackValue));
  }

  private CompletableFuture<Response.KeyState> readValues(
      String keyType, String key, String valueName) {
    return router.call(
        new Request.ReadKey(router.findPartition(key), keyType, key, valueName),
        Response.KeyState.class);
  }

  private CompletableFuture<Response.MapEntries> readEntries(
      String keyType, String key, String mapName, String firstEntryKey, int limit) {
    Ranges.checkRange("limit", limit, 1, Integer.MAX_VALUE);
    return router.call(
        new Request.ReadMapEntries(
            router.findPartition(key), keyType, key, mapName, firstEntryKey, limit),
        Response.MapEntries.class);
  }

  static <T> Optional<T> findValue(List<Response.NamedValue> values, String name, Codec<T> codec) {
    return values.stream()
        .filter(value -> value.name().equals(name))
        .findFirst()
        .map(value -> VersionedCodec.fromCodec(codec).decodeStored(value.value()));
  }

  private static <V> MapPage<V> decodePage(Response.MapEntries page, Function<byte[], V> decoder) {
    Map<String, V> entries = new LinkedHashMap<>();
    String lastEntryKey = "";
    for (Response.NamedValue entry : page.entries()) {
      entries.put(entry.name(), decoder.apply(entry.value()));
      lastEntryKey = entry.name();
    }
    // No string sorts between a key and the same key followed by U+0000.
    return new MapPage<>(
        Collections.unmodifiableMap(entries), page.hasMore() ? lastEntryKey + '\0' : null);
  }
}
