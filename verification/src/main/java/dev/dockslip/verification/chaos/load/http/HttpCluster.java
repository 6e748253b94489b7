package dev.dockslip.verification.chaos.load.http;

import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RunClock;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Sends each request to a random node, whether or not that node runs. Thread-safe. */
public final class HttpCluster implements AutoCloseable {

  static final Duration RETRY_DELAY = Duration.ofMillis(50);

  /** Ends while a request waits in a paused node, which then runs it after its successors. */
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);

  /** Outlasts a node's wait for a leader, so that the node's own answer arrives. */
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(12);

  private static final double LONG_TIMEOUT_PROBABILITY = 0.25;

  private final List<URI> urls;
  private final HistoryRecorder recorder;
  private final Duration bodyTimeout;
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  public HttpCluster(List<URI> urls, HistoryRecorder recorder) {
    this(urls, recorder, /* bodyTimeout= */ LONG_TIMEOUT);
  }

  /** A response whose body takes longer than {@code bodyTimeout} is recorded as stalled. */
  HttpCluster(List<URI> urls, HistoryRecorder recorder, Duration bodyTimeout) {
    this.urls = List.copyOf(urls);
    this.recorder = recorder;
    this.bodyTimeout = bodyTimeout;
  }

  static String getKeyPath(int key) {
    return "/v1/keys/" + ChaosApplication.LEDGERS.name() + "/" + key;
  }

  HttpAnswer sendCall(HttpCall call, RandomGenerator random) throws InterruptedException {
    return HttpAnswer.parseResponse(sendRequest(call, random));
  }

  /** Returns the unparsed response, or null if the request failed or timed out. */
  @Nullable HttpResponse<byte[]> sendRequest(HttpCall call, RandomGenerator random)
      throws InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(chooseUrl(random).resolve(call.path()))
            .method(call.method(), BodyPublishers.ofString(call.body()));
    call.headers().forEach(request::header);
    long startUs = RunClock.getTimeUs();
    CompletableFuture<Boolean> head = new CompletableFuture<>();
    CompletableFuture<HttpResponse<byte[]>> exchange =
        client.sendAsync(
            request.build(),
            info -> {
              head.complete(true);
              return BodyHandlers.ofByteArray().apply(info);
            });
    boolean awaitsBody = false;
    try {
      // HttpRequest.timeout does not cover the body, which a node that lost power never ends.
      CompletableFuture.anyOf(head, exchange)
          .get(chooseTimeout(random).toMillis(), TimeUnit.MILLISECONDS);
      awaitsBody = true;
      return exchange.get(bodyTimeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      if (awaitsBody) {
        recorder.recordStalledResponse(new Interval(startUs, RunClock.getTimeUs()));
      }
      return null;
    } catch (ExecutionException _) {
      return null;
    } finally {
      exchange.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  /** Sends {@code calls} on a new connection, without waiting for an answer in between. */
  List<HttpAnswer> pipelineCalls(List<HttpCall> calls, RandomGenerator random) {
    return HttpPipeline.sendCalls(chooseUrl(random), calls, chooseTimeout(random));
  }

  private URI chooseUrl(RandomGenerator random) {
    return urls.get(random.nextInt(urls.size()));
  }

  private static Duration chooseTimeout(RandomGenerator random) {
    return random.nextDouble() < LONG_TIMEOUT_PROBABILITY ? LONG_TIMEOUT : SHORT_TIMEOUT;
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
