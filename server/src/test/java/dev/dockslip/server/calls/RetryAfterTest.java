package dev.dockslip.server.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Instant;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The dates are long past by this machine's clock, as they would be by a fast one. */
class RetryAfterTest {
  private static final OptionalLong CLUSTER_TIME =
      OptionalLong.of(Instant.parse("2021-03-01T10:00:00Z").toEpochMilli());

  private final HttpHeaders headers =
      new DefaultHttpHeaders().add("Retry-After", "Mon, 01 Mar 2021 10:00:09 GMT");

  @Test
  void dateIsRelativeToThatOfTheResponse() {
    headers.add("Date", "Mon, 01 Mar 2021 10:00:05 GMT");
    assertThat(RetryAfter.parseMillis(headers, () -> CLUSTER_TIME)).isEqualTo(4_000);
  }

  @Test
  void dateOfAResponseWithoutOneIsRelativeToTheMajoritysTime() {
    assertThat(RetryAfter.parseMillis(headers, () -> CLUSTER_TIME)).isEqualTo(9_000);
  }
}
