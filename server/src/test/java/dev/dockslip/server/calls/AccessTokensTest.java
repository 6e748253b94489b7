package dev.dockslip.server.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.CallNotProcessedException;
import dev.dockslip.server.calls.AccessTokens.Token;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AccessTokensTest {
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(100);

  private final List<CompletableFuture<Token>> requests = new ArrayList<>();
  private long nowSeconds;
  private final AccessTokens tokens =
      new AccessTokens(this::startRequest, () -> TimeUnit.SECONDS.toNanos(nowSeconds));

  @Test
  void attemptsShareOneRequestAndDoNotWaitForARenewal() {
    List<CompletableFuture<Token>> waiting = List.of(tokens.getToken(), tokens.getToken());
    Token first = completeRequest();
    assertThat(waiting).allSatisfy(future -> assertThat(future).isCompletedWithValue(first));

    nowSeconds = 74;
    assertThat(tokens.getToken()).isCompletedWithValue(first);
    assertThat(requests).hasSize(1);
    nowSeconds = 75;
    assertThat(tokens.getToken()).isCompletedWithValue(first);
    nowSeconds = 95;
    CompletableFuture<Token> late = tokens.getToken();
    assertThat(late).isNotDone();

    Token second = completeRequest();
    assertThat(late).isCompletedWithValue(second);
    assertThat(requests).hasSize(2);
  }

  @Test
  void onlyTheRejectedTokenIsDroppedAndNotWithinASecond() {
    var _ = tokens.getToken();
    Token first = completeRequest();
    tokens.rejectToken(first);
    assertThat(tokens.getToken()).isCompletedWithValue(first);

    nowSeconds = 1;
    assertThat(tokens.getToken()).isNotDone();
    Token second = completeRequest();
    tokens.rejectToken(first);
    nowSeconds = 5;

    assertThat(tokens.getToken()).isCompletedWithValue(second);
    assertThat(requests).hasSize(2);
  }

  @Test
  void failureIsRepeatedUntilItsRetryAfter() {
    var _ = tokens.getToken();
    requests
        .getLast()
        .completeExceptionally(new CallNotProcessedException("429", Duration.ofSeconds(30)));

    nowSeconds = 29;
    assertThat(tokens.getToken()).isCompletedExceptionally();
    nowSeconds = 30;
    assertThat(tokens.getToken()).isNotDone();
  }

  private CompletableFuture<Token> startRequest() {
    requests.add(new CompletableFuture<>());
    return requests.getLast();
  }

  private Token completeRequest() {
    Token token = new Token("value", LIFETIME_NANOS);
    requests.getLast().complete(token);
    return token;
  }
}
