package dev.dockslip.verification.chaos.load.http;

import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.load.Workload;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Consumes the receipts, and stores its cursor together with them. At random it discards a page, as
 * a rolled-back transaction does, or claims the subscription anew. Not thread-safe.
 */
public final class HttpSubscriber {
  public static final String SUBSCRIPTION = "http";

  private static final double ROLLBACK_PROBABILITY = 0.05;
  private static final double RESTART_PROBABILITY = 0.02;
  private static final String FETCH_ACTION = "fetch?wait_ms=200&max_bytes=4194304";

  private final HttpCluster http;
  private final HistoryRecorder recorder;
  private final RandomGenerator random;
  private @Nullable String cursor;
  private boolean isClaimed;

  public HttpSubscriber(HttpCluster http, HistoryRecorder recorder, RandomGenerator random) {
    this.http = http;
    this.recorder = recorder;
    this.random = random;
  }

  /** Creates subscription {@code name}, so that the cluster keeps all later receipts for it. */
  public static void createSubscription(HttpCluster http, String name, RandomGenerator random)
      throws InterruptedException {
    long deadlineUs = RunClock.computeDeadlineUs(Workload.PROGRESS_TIMEOUT);
    while (!http.sendCall(createCall(name, "claim", null), random).checkSuccess()) {
      if (RunClock.getTimeUs() > deadlineUs) {
        throw new IllegalStateException(
            "cannot create subscription " + name + " within " + Workload.PROGRESS_TIMEOUT);
      }
      Thread.sleep(HttpCluster.RETRY_DELAY);
    }
  }

  /** Throws {@link IllegalStateException} if an answer contradicts the documentation. */
  public void consumePage() throws InterruptedException {
    if (!isClaimed || random.nextDouble() < RESTART_PROBABILITY) {
      claimSubscription();
      return;
    }
    HttpResponse<byte[]> response =
        http.sendRequest(createCall(SUBSCRIPTION, FETCH_ACTION, cursor), random);
    if (response == null || response.statusCode() != 200) {
      var _ = checkSuccess(HttpAnswer.parseResponse(response));
      return;
    }
    EmitPage page = EmitPage.CODEC.decode(response.body());
    if (random.nextDouble() >= ROLLBACK_PROBABILITY) {
      recorder.recordSubscribedReceipts(SUBSCRIPTION, page.getReceipts());
      cursor = page.cursor();
      var _ = checkSuccess(postCursor("acknowledge", cursor));
    }
  }

  private void claimSubscription() throws InterruptedException {
    HttpAnswer claim = postCursor("claim", cursor);
    isClaimed = checkSuccess(claim);
    if (!isClaimed) {
      return;
    }
    String supersededCursor = cursor;
    cursor = claim.body().required("cursor").asString();
    if (supersededCursor != null) {
      HttpAnswer page = postCursor(FETCH_ACTION, supersededCursor);
      if (!page.body().path("emits").isEmpty()) {
        throw new IllegalStateException(
            "cursor " + supersededCursor + " fetched emits after the claim of " + cursor);
      }
    }
  }

  /** A claim that had timed out can still run later, and fence this instance. */
  private boolean checkSuccess(HttpAnswer answer) {
    if (answer.hasProblem("fenced")) {
      isClaimed = false;
      return false;
    }
    return answer.checkSuccess();
  }

  private HttpAnswer postCursor(String action, @Nullable String sentCursor)
      throws InterruptedException {
    return http.sendCall(createCall(SUBSCRIPTION, action, sentCursor), random);
  }

  private static HttpCall createCall(String name, String action, @Nullable String cursor) {
    return HttpCall.createPost(
        "/v1/outputs/%s/subscriptions/%s/%s"
            .formatted(ChaosApplication.RECEIPTS.name(), name, action),
        HttpCall.JSON,
        JsonMapper.shared()
            .writeValueAsString(cursor == null ? Map.of() : Map.of("cursor", cursor)));
  }
}
