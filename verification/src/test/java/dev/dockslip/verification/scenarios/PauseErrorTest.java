package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The error of a paused key names what still keeps it paused. */
class PauseErrorTest extends SimulatedScenario {
  PauseErrorTest() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    eventHandler =
        (context, event) -> {
          if (event.equals("fail")) {
            throw new IllegalStateException("no rate table");
          }
          context.callAsync("text", TEXTS, event);
        };
  }

  @Test
  void failureOutlastsAnUnresolvedCall() {
    String callId = startCalls(1).getFirst();
    var _ = submitEvent("key", "fail");
    String error = waitUntilPaused("key").error();

    stopCall(callId);
    assertThat(readKey("key").error()).contains("no rate table", "must be resolved");
    resolveCall(callId);

    assertThat(readKey("key").error()).isEqualTo(error);
  }

  @Test
  void errorNamesACallThatIsStillUnresolved() {
    List<String> callIds = startCalls(2);
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), "key"));
    callIds.forEach(this::stopCall);

    resolveCall(callIds.getLast());
    assertThat(readKey("key").error()).contains(callIds.getFirst());
    resolveCall(callIds.getFirst());

    assertThat(readKey("key").error()).isEqualTo("paused by an operator");
  }

  @Test
  void skipLeavesOnlyTheErrorOfTheUnresolvedCall() {
    String callId = startCalls(1).getFirst();
    var _ = submitEvent("key", "fail");
    long invocationId = waitUntilPaused("key").openInvocationId();
    stopCall(callId);

    awaitResult(client.getAdmin().skipInvocation(ITEMS.name(), "key", invocationId));

    assertThat(readKey("key").error()).contains(callId).doesNotContain("no rate table");
  }

  private List<String> startCalls(int callCount) {
    startCluster();
    createNames("text", callCount).forEach(event -> processEvent("key", event));
    waitUntil("the calls are sent", () -> services.getCallIds().size() == callCount);
    return services.getCallIds();
  }

  private void stopCall(String callId) {
    awaitResult(client.getAdmin().stopCall(ITEMS.name(), "key", callId));
  }

  private void resolveCall(String callId) {
    awaitResult(client.getAdmin().resolveCall(ITEMS.name(), "key", callId, new byte[0]));
  }
}
