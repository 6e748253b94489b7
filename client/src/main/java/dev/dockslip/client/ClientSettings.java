package dev.dockslip.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The timeouts and credentials of a {@link DockslipClient}.
 *
 * @param requestTimeout how long connecting, opening a named producer, a read or a command is
 *     retried
 * @param silenceTimeout how long a node may leave pings unanswered before its connection is
 *     replaced. Failover does not wait for this. Raise it on links too slow to carry 2 MiB in that
 *     time
 * @param credentials null for a cluster without TLS
 */
public record ClientSettings(
    Duration requestTimeout, Duration silenceTimeout, @Nullable Credentials credentials) {
  public static final ClientSettings DEFAULTS =
      new ClientSettings(Duration.ofSeconds(30), Duration.ofSeconds(3), null);

  public ClientSettings {
    Ranges.checkRange("requestTimeout", requestTimeout, Duration.ofMillis(1), Duration.ofDays(1));
    Ranges.checkRange("silenceTimeout", silenceTimeout, Duration.ofSeconds(1), Duration.ofDays(1));
  }

  public ClientSettings withRequestTimeout(Duration timeout) {
    return new ClientSettings(timeout, silenceTimeout, credentials);
  }

  public ClientSettings withSilenceTimeout(Duration timeout) {
    return new ClientSettings(requestTimeout, timeout, credentials);
  }

  public ClientSettings withCredentials(Credentials newCredentials) {
    return new ClientSettings(requestTimeout, silenceTimeout, newCredentials);
  }
}
