package dev.dockslip.server.journal;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.dockslip.client.KeyPage;
import dev.dockslip.client.ListedKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A listed key, as the HTTP API and the command line print it. */
public record KeyJson(String key) {

  /** {@code nextCursor} is null on the last page. */
  public record Page(
      List<KeyJson> keys, @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable String nextCursor) {}

  public static Page convertPage(KeyPage page) {
    return new Page(page.keys().stream().map(KeyJson::convertKey).toList(), page.nextCursor());
  }

  public static KeyJson convertKey(ListedKey key) {
    return new KeyJson(key.getKey());
  }
}
