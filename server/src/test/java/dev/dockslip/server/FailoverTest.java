package dev.dockslip.server;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.ScriptedApplication.MAILBOXES;
import static dev.dockslip.server.ScriptedCluster.awaitReply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.Outcome;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.RecordingService.Attempt;
import dev.dockslip.server.Step.Action;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open invocations and operators' commands when the key's leader is killed halfway. */
class FailoverTest {
  private static final String KEY_TYPE = ScriptedApplication.SCRIPTS.name();

  @AutoClose private static ScriptedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of());
  }

  @Test
  void replayHasSameTimeRandomNumbersIdsAndRequest() {
    cluster.service.makeUnavailable("replay");
    var submission =
        cluster.submitScript(
            "replay",
            Action.SEND.with("replay", "sent"),
            Action.CALL_WITH_STABLE_VALUES.with("replay"));
    waitUntil("the call is sent", () -> !cluster.service.getAttempts("replay").isEmpty());
    assertThat(cluster.readHistory(MAILBOXES, "replay")).isEmpty();

    cluster.killLeader("replay");
    cluster.service.makeAvailable("replay");

    List<String> reply = awaitReply(submission);
    assertThat(Set.copyOf(cluster.service.getAttempts("replay")))
        .map(Attempt::request)
        .containsExactly("replay " + reply.getFirst());
    assertThat(cluster.readHistory("replay")).isEqualTo(reply);
    cluster.runScript("replay", Action.SEND.with("replay", "last"));
    waitUntil(
        "the messages arrive", () -> cluster.readHistory(MAILBOXES, "replay").contains("last"));
    assertThat(cluster.readHistory(MAILBOXES, "replay")).containsExactly("sent", "last");
  }

  @Test
  void newLeaderFiresTimersAndFinishesAsyncCalls() {
    cluster.nodes.start();
    cluster.service.makeUnavailable("pending");
    String callId =
        cluster
            .runScript(
                "pending",
                Action.CALL_ASYNC.with("pending"),
                Action.SET_TIMER.with("reminder", "PT1S"))
            .getFirst();

    cluster.killLeader("pending");
    cluster.service.makeAvailable("pending");

    waitUntil("both have arrived", () -> cluster.readHistory("pending").size() >= 3);
    assertThat(cluster.readHistory("pending"))
        .containsExactlyInAnyOrder(
            callId, "timer reminder due after PT1S", callId + ": re: pending");
    assertThat(cluster.service.getAttempts("pending")).containsOnly(new Attempt(callId, "pending"));
  }

  @Test
  void operatorPauseHoldsInputsUntilRetry() {
    awaitResult(cluster.admin.pauseKey(KEY_TYPE, "paused"));
    var first = cluster.submitScript("paused", Action.RECORD.with("first"));
    var second = cluster.submitScript("paused", Action.RECORD.with("second"));
    waitUntil("both inputs wait", () -> cluster.readKey("paused").inboxSize() == 2);

    cluster.killLeader("paused");

    assertThat(cluster.readKey("paused").paused()).isTrue();
    assertThat(cluster.readHistory("paused")).isEmpty();
    awaitResult(cluster.admin.retryKey(KEY_TYPE, "paused"));
    assertThat(awaitReply(first)).containsExactly("first");
    assertThat(awaitReply(second)).containsExactly("second");
    assertThat(cluster.readHistory("paused")).containsExactly("first", "second");
  }

  @Test
  void retryReusesJournaledCallResult() throws IOException {
    var submission =
        cluster.submitScript(
            "retried",
            Action.CALL.with("retried"),
            Action.FAIL_UNTIL_FILE_EXISTS.with(cluster.getSignalFile("retried")));
    assertThat(cluster.waitUntilPaused("retried").error()).contains("scripted failure");
    List<Attempt> attempts = List.copyOf(cluster.service.getAttempts("retried"));

    cluster.killLeader("retried");

    assertThat(awaitResult(cluster.admin.listPausedKeys(10)))
        .map(Response.FailedInvocation::key)
        .contains("retried");
    cluster.createSignalFile("retried");
    awaitResult(cluster.admin.retryKey(KEY_TYPE, "retried"));
    assertThat(awaitReply(submission)).containsExactly("re: retried");
    assertThat(cluster.service.getAttempts("retried")).isEqualTo(attempts);
  }

  @Test
  void skippedInvocationIsRedrivenWithItsCallResult() throws IOException {
    var skipped =
        cluster.submitScript(
            "skipped",
            Action.CALL.with("skipped"),
            Action.FAIL_UNTIL_FILE_EXISTS.with(cluster.getSignalFile("skipped")));
    var next = cluster.submitScript("skipped", Action.RECORD.with("next"));
    long invocationId = cluster.waitUntilPaused("skipped").openInvocationId();
    List<Attempt> attempts = List.copyOf(cluster.service.getAttempts("skipped"));

    cluster.killLeader("skipped");
    awaitResult(cluster.admin.skipInvocationAndAbandonCalls(KEY_TYPE, "skipped", invocationId));
    assertThat(awaitResult(skipped).status()).isEqualTo(Outcome.Status.FAILED);
    awaitReply(next);
    cluster.killLeader("skipped");

    assertThat(cluster.listDeadLetters("skipped"))
        .map(Response.FailedInvocation::invocationId)
        .containsExactly(invocationId);
    cluster.createSignalFile("skipped");
    awaitResult(cluster.admin.redriveDeadLetter(KEY_TYPE, "skipped", invocationId));
    waitUntil("the dead letter has run", () -> cluster.readHistory("skipped").size() >= 2);
    assertThat(cluster.readHistory("skipped")).containsExactly("next", "re: skipped");
    assertThat(cluster.service.getAttempts("skipped")).isEqualTo(attempts);
    assertThat(cluster.listDeadLetters("skipped")).isEmpty();
  }

  @Test
  void expiredCallIsNotSentAgainAndTakesOperatorsResult() {
    cluster.service.makeUnavailable("expired");
    var submission = cluster.submitScript("expired", Action.CALL_WITH_SHORT_WINDOW.with("expired"));
    String callId = cluster.waitUntilPaused("expired").openCallIds().getFirst();
    List<Attempt> attempts = List.copyOf(cluster.service.getAttempts("expired"));
    cluster.service.makeAvailable("expired");

    cluster.killLeader("expired");

    assertThatThrownBy(() -> awaitResult(cluster.admin.retryKey(KEY_TYPE, "expired")))
        .hasMessageContaining("resolve the call first");
    awaitResult(cluster.admin.resolveCall(KEY_TYPE, "expired", callId, "resolved".getBytes(UTF_8)));
    assertThat(awaitReply(submission)).containsExactly("resolved");
    assertThat(cluster.service.getAttempts("expired"))
        .isEqualTo(attempts)
        .allMatch(attempt -> attempt.callId().equals(callId));
  }
}
