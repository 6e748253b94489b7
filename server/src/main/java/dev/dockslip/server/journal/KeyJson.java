package dev.dockslip.server.journal;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.dockslip.client.KeyPage;
import dev.dockslip.client.ListedKey;
import dev.dockslip.protocol.message.KeyEntry;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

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
    Map<String, Map<String, JsonNode>> maps = new LinkedHashMap<>();
    for (KeyEntry.MapEntry entry : key.getEncodedMapEntries()) {
      maps.computeIfAbsent(entry.mapName(), _ -> new LinkedHashMap<>())
          .put(entry.entryKey(), PayloadJson.convertToJson(entry.value()));
    }
    return new KeyJson(
        key.getKey(),
        key.isContinuation(),
        PayloadJson.convertValues(key.getEncodedValues()),
        maps,
        key.getTimers().stream().map(KeyJson::convertTimer).toList());
  }

  private static Timer convertTimer(KeyEntry.Timer timer) {
    return new Timer(
        timer.name(),
        Instant.ofEpochMilli(timer.dueTimeMillis()),
        timer.payload().length == 0 ? null : PayloadJson.convertToJson(timer.payload()));
  }
}
