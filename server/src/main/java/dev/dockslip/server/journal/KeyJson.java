package dev.dockslip.server.journal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.dockslip.api.codec.VersionedCodec;
import dev.dockslip.client.KeyPage;
import dev.dockslip.client.ListedKey;
import dev.dockslip.protocol.message.KeyEntry;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.util.RawValue;

/**
 * A listed key, as the HTTP API and the command line print it. The other fields are null without
 * its state.
 *
 * @param continued see {@link ListedKey#isContinuation}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record KeyJson(
    String key,
    @Nullable Boolean continued,
    @Nullable Map<String, JsonNode> values,
    @Nullable Map<String, Map<String, JsonNode>> maps,
    @Nullable List<Timer> timers) {

  /** {@code payload} is null if it is empty. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Timer(String name, Instant dueTime, @Nullable JsonNode payload) {}

  /** {@code nextCursor} is null on the last page. */
  public record Page(
      List<KeyJson> keys, @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable String nextCursor) {}

  public static Page convertPage(KeyPage page) {
    return new Page(page.keys().stream().map(KeyJson::convertKey).toList(), page.nextCursor());
  }

  public static KeyJson convertKey(ListedKey key) {
    if (!key.hasState()) {
      return new KeyJson(key.getKey(), null, null, null, null);
    }
    Map<String, JsonNode> values = new LinkedHashMap<>();
    key.getStoredState()
        .values()
        .forEach(value -> values.put(value.name(), convertValue(value.value())));
    Map<String, Map<String, JsonNode>> maps = new LinkedHashMap<>();
    for (KeyEntry.MapEntry entry : key.getStoredState().mapEntries()) {
      maps.computeIfAbsent(entry.mapName(), _ -> new LinkedHashMap<>())
          .put(entry.entryKey(), convertValue(entry.value()));
    }
    return new KeyJson(
        key.getKey(),
        key.isContinuation(),
        values,
        maps,
        key.getTimers().stream().map(KeyJson::convertTimer).toList());
  }

  /** Validating and compacting the JSON of a packed value would take longer than producing it. */
  private static JsonNode convertValue(byte[] stored) {
    byte[] json = VersionedCodec.unpackToJson(stored);
    return json == null
        ? PayloadJson.convertToJson(VersionedCodec.unpackValue(stored))
        : JsonNodeFactory.instance.rawValueNode(new RawValue(new String(json, UTF_8)));
  }

  private static Timer convertTimer(KeyEntry.Timer timer) {
    return new Timer(
        timer.name(),
        Instant.ofEpochMilli(timer.dueTimeMillis()),
        timer.payload().length == 0 ? null : PayloadJson.convertToJson(timer.payload()));
  }
}
