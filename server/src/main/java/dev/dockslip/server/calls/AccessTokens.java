package dev.dockslip.server.calls;

import dev.dockslip.api.CallNotProcessedException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The current access token of one service on this node. At most one token request is in flight, and
 * none starts within a second of the previous one's end. Thread-safe.
 */
final class AccessTokens {
  /** A bearer token. It is no record, whose {@code toString} would show the value. */
  static final class Token {
    private final String value;
    private final long lifetimeNanos;

    Token(String value, long lifetimeNanos) {
      this.value = value;
      this.lifetimeNanos = lifetimeNanos;
    }

    String formatHeaderValue() {
      return "Bearer " + value;
    }
  }

  private static final long MIN_REQUEST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_REQUEST_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Supplier<CompletableFuture<Token>> tokenSource;
  private final LongSupplier nanoClock;
  private @Nullable Token currentToken;
  private long currentTokenStartNanos;
  private boolean isCurrentTokenRejected;
  private @Nullable CompletableFuture<Token> latestRequest;
  private long nextRequestNanos;

  AccessTokens(Supplier<CompletableFuture<Token>> tokenSource, LongSupplier nanoClock) {
    this.tokenSource = tokenSource;
    this.nanoClock = nanoClock;
  }

  /**
   * Returns a token, or the failure of the latest request. A token is renewed after three quarters
   * of its lifetime, and used meanwhile for up to 95% of it.
   */
  synchronized CompletableFuture<Token> getToken() {
    long nowNanos = nanoClock.getAsLong();
    Token token = isCurrentTokenRejected ? null : currentToken;
    long ageNanos = nowNanos - currentTokenStartNanos;
    boolean needsRenewal = token == null || ageNanos >= token.lifetimeNanos / 4 * 3;
    if (latestRequest == null
        || (needsRenewal && latestRequest.isDone() && nowNanos - nextRequestNanos >= 0)) {
      latestRequest =
          tokenSource
              .get()
              .whenComplete((result, failure) -> recordResult(result, failure, nowNanos));
    }
    return token != null && ageNanos < token.lifetimeNanos / 20 * 19
        ? CompletableFuture.completedFuture(token)
        : latestRequest;
  }

  /** Reports status 401. The late rejection of an earlier token has no effect. */
  @SuppressWarnings("ReferenceEquality")
  synchronized void rejectToken(Token token) {
    isCurrentTokenRejected |= token == currentToken;
  }

  private synchronized void recordResult(
      @Nullable Token token, @Nullable Throwable failure, long startNanos) {
    Duration delay = failure == null ? Duration.ZERO : describeFailure(failure).getRetryAfter();
    nextRequestNanos =
        nanoClock.getAsLong()
            + Math.clamp(
                TimeUnit.NANOSECONDS.convert(delay),
                MIN_REQUEST_INTERVAL_NANOS,
                MAX_REQUEST_INTERVAL_NANOS);
    if (token != null) {
      currentToken = token;
      currentTokenStartNanos = startNanos;
      isCurrentTokenRejected = false;
    }
  }

  /** Unwraps the failure of a token request. The message of any other may quote the secret. */
  static CallNotProcessedException describeFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    return cause instanceof CallNotProcessedException described
        ? described
        : new CallNotProcessedException(cause.getClass().getName());
  }
}
