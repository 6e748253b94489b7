package dev.dockslip.server.calls;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the header {@code Retry-After}, without this machine's wall clock. */
final class RetryAfter {
  private static final Pattern DELAY_SECONDS = Pattern.compile("[0-9]{1,9}");

  private RetryAfter() {}

  /**
   * Parses seconds or an HTTP date. Returns 0 if the header is absent, malformed or past.
   *
   * @param clusterTimeMillis what a date is relative to if the response has no {@code Date}
   */
  static long parseMillis(HttpHeaders headers, Supplier<OptionalLong> clusterTimeMillis) {
    String header = headers.get(HttpHeaderNames.RETRY_AFTER);
    if (header != null && DELAY_SECONDS.matcher(header).matches()) {
      return TimeUnit.SECONDS.toMillis(Long.parseLong(header));
    }
    OptionalLong retryTime = parseDate(header);
    if (retryTime.isEmpty()) {
      return 0;
    }
    long timeMillis =
        parseDate(headers.get(HttpHeaderNames.DATE))
            .orElseGet(() -> clusterTimeMillis.get().orElse(retryTime.getAsLong()));
    return Math.max(0, retryTime.getAsLong() - timeMillis);
  }

  private static OptionalLong parseDate(@Nullable String text) {
    var date = text == null ? null : DateFormatter.parseHttpDate(text);
    return date == null ? OptionalLong.empty() : OptionalLong.of(date.toInstant().toEpochMilli());
  }
}
