package dev.dockslip.server.cli;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.ScriptedCluster.awaitReply;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.Conditions;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step;
import dev.dockslip.server.Step.Action;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class AdminCommandsTest {
  @AutoClose private static ScriptedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of());
  }

  @Test
  void showsPausesAndResumesKey() {
    String key = "@key with spaces";
    cluster.runScript(key, Action.INCREMENT.toStep(), Action.SET_TIMER.with("reminder", "PT1H"));

    runCommand("key", "pause", "script", key).expectSuccess();

    JsonNode state = runCommand("key", "state", "script", key, "--json").expectJson();
    assertThat(state.at("/values/count").asInt()).isEqualTo(1);
    assertThat(state.at("/timers/0/name").asString()).isEqualTo("reminder");
    assertThat(Instant.parse(state.at("/timers/0/due_time").asString())).isAfter(Instant.now());
    assertThat(state.get("paused").asBoolean()).isTrue();
    assertThat(runCommand("key", "list-paused").expectSuccess())
        .contains(key, "paused by an operator");
    runCommand("key", "retry", "script", key, "--json").expectJson();
    assertThat(runCommand("key", "state", "script", key).expectSuccess())
        .contains("active", "value count: 1", "timer reminder: ");
  }

  @Test
  void showsTheCallsOfAPausedKeyAndSkipsOnlyIfTheyAreAbandoned() {
    var _ =
        cluster.submitScript(
            "held",
            Action.CALL_FUNCTION.with("hold"),
            Action.FAIL_TERMINALLY_UNTIL_FILE_EXISTS.with(cluster.getSignalFile("never")));
    long id = cluster.waitUntilPaused("held").openInvocationId();

    assertThat(runCommand("key", "state", "script", "held").expectSuccess())
        .contains("CALL_FUNCTION", "to function", "-> result", "HOLD");
    assertThat(runCommand("status").expectSuccess()).containsPattern("Paused keys: [1-9]");
    runCommand("key", "skip", "script", "held", id).expectError("--abandon-calls");
    runCommand("key", "skip", "script", "held", id, "--abandon-calls").expectSuccess();

    runCommand("dead-letter", "discard", "script", "held", id).expectSuccess();
  }

  @Test
  void skipsListsRedrivesAndDiscardsFailedInvocations() throws IOException {
    String key = "failing\u001b[2J";
    String signalFile = cluster.getSignalFile("failing");
    awaitResult(
        cluster.submitScript(
            key,
            Action.FAIL_TERMINALLY_UNTIL_FILE_EXISTS.with(signalFile),
            Action.RECORD.with("discarded")));
    var _ =
        cluster.submitScript(
            key, Action.FAIL_UNTIL_FILE_EXISTS.with(signalFile), Action.RECORD.with("redriven"));
    long skippedId = cluster.waitUntilPaused(key).openInvocationId();

    runCommand("key", "skip", "script", key, skippedId + 1)
        .expectError("is not the open invocation");
    runCommand("key", "skip", "script", key, skippedId).expectSuccess();

    assertThat(runCommand("dead-letter", "list").expectSuccess())
        .contains("failing\\u001b[2J", "scripted terminal failure");
    assertThat(
            runCommand("dead-letter", "list", "--limit", 1, "--json")
                .expectJson()
                .get("has_more")
                .asBoolean())
        .isTrue();
    cluster.createSignalFile("failing");
    runCommand(
            "dead-letter",
            "discard",
            "script",
            key,
            cluster.listDeadLetters(key).getFirst().invocationId())
        .expectSuccess();
    runCommand("dead-letter", "redrive", "script", key, skippedId).expectSuccess();
    waitUntil("the dead letter has run", () -> !cluster.readHistory(key).isEmpty());
    assertThat(cluster.readHistory(key)).containsExactly("redriven");
    assertThat(cluster.listDeadLetters(key)).isEmpty();
  }

  @Test
  void resolvesCallsAsResponseOrRefusal() {
    cluster.service.makeUnavailable("expired");
    var answered = cluster.submitScript("answered", Action.CALL_WITH_SHORT_WINDOW.with("expired"));
    var refused = cluster.submitScript("refused", Action.CALL_WITH_SHORT_WINDOW.with("expired"));

    runCommand(
            "key",
            "resolve-call",
            "script",
            "answered",
            cluster.waitUntilPaused("answered").openCallIds().getFirst(),
            "--response",
            "held")
        .expectSuccess();
    runCommand(
            "key",
            "resolve-call",
            "script",
            "refused",
            cluster.waitUntilPaused("refused").openCallIds().getFirst(),
            "--response",
            "declined",
            "--refusal-status",
            402)
        .expectSuccess();

    assertThat(awaitReply(answered)).containsExactly("held");
    assertThat(awaitResult(refused).error()).contains("402", "declined");
  }

  @Test
  void listsStopsAndResolvesACallThatBlocksATimer() {
    cluster.service.makeUnavailable("503");
    runCommand("key", "pause", "script", "blocked").expectSuccess();
    var _ = cluster.submitScript("blocked", Action.SET_TIMER.with("deadline", "PT1S"));
    var call = cluster.submitScript("blocked", Action.CALL.with("503"));
    waitUntil("both events wait", () -> cluster.readKey("blocked").inboxSize() == 2);
    runCommand("key", "retry", "script", "blocked").expectSuccess();

    waitUntil(
        "the timer is listed",
        () ->
            runCommand("key", "list-blocked-timers").expectSuccess().contains("timer 'deadline'"));
    waitUntil("an attempt has failed", () -> !cluster.readKey("blocked").error().isEmpty());
    String callId = cluster.service.getAttempts("503").getFirst().callId();
    String[] details = {
      callId, "script/blocked", "service: remote", "request: 503", "last error: HTTP status 503"
    };
    assertThat(runCommand("key", "list-open-calls", "--min-age", 0).expectSuccess())
        .contains(details);
    assertThat(runCommand("key", "list-open-calls", "--min-age", 3600).expectSuccess())
        .contains("No call");
    assertThat(runCommand("key", "state", "script", "blocked").expectSuccess()).contains(details);

    runCommand("key", "stop-call", "script", "blocked", "other").expectError("no open call other");
    runCommand("key", "stop-call", "script", "blocked", callId).expectSuccess();
    assertThat(
            runCommand("key", "list-open-calls", "--json")
                .expectJson()
                .at("/entries/0/state")
                .asString())
        .isEqualTo("unresolved");
    runCommand("key", "resolve-call", "script", "blocked", callId, "--response", "held")
        .expectSuccess();

    assertThat(awaitReply(call)).containsExactly("held");
    waitUntil("the timer has fired", () -> cluster.readKey("blocked").timers().isEmpty());
  }

  @Test
  void purgesAnInboxAndDiscardsSelectedDeadLetters() {
    String key = "purged";
    var _ =
        cluster.submitScript(key, Action.FAIL_UNTIL_FILE_EXISTS.with(cluster.getSignalFile(key)));
    var waiting = cluster.submitScript(key, Action.RECORD.with("waiting"));
    long invocationId = cluster.waitUntilPaused(key).openInvocationId();
    waitUntil("the second event waits", () -> cluster.readKey(key).inboxSize() == 1);

    assertThat(runCommand("key", "purge-inbox", "script", key).expectSuccess())
        .contains("Discarded 1 inputs");
    assertThat(awaitResult(waiting).error()).contains("purged");
    runCommand("key", "skip", "script", key, invocationId).expectSuccess();
    runCommand("key", "purge-inbox", "script", key).expectError("pause key");

    assertThat(runCommand("dead-letter", "discard-all", "--dry-run").expectSuccess()).contains(key);
    runCommand("dead-letter", "discard-all", "--key-type", "mailbox").expectSuccess();
    runCommand("dead-letter", "discard-all", "--key-type", "").expectError("unknown key type");
    assertThat(cluster.listDeadLetters(key)).hasSize(1);
    runCommand("dead-letter", "discard-all", "--error-contains", "skipped").expectSuccess();
    assertThat(cluster.listDeadLetters(key)).isEmpty();
  }

  @Test
  void discardsOnlyTheEmitsOfAnOutputWithoutSubscription() {
    runCommand("output", "discard", "notes").expectError("has subscription 'declared'");
    runCommand("output", "discard", "missing").expectError("no output 'missing'");
    String key = "discarding";
    Step failure = Action.FAIL_TERMINALLY_UNTIL_FILE_EXISTS.with(cluster.getSignalFile(key));
    // Each commit ends a block, and one commit deletes at most 256 blocks.
    int emitCount = 300;
    for (int count = 0; count < emitCount; count++) {
      awaitResult(cluster.submitScript(key, failure));
    }

    JsonNode result = runCommand("output", "discard", "dead-letters", "--json").expectJson();

    assertThat(result.get("discarded_count").asInt()).isGreaterThanOrEqualTo(emitCount);
    int partition = cluster.client.getPlacement().findPartition(key).id();
    assertThat(awaitResult(cluster.admin.getPartitionStatus(partition)).subscriptions())
        .contains(new Response.SubscriptionLag("dead-letters", "", 0));
    List<Response.FailedInvocation> letters =
        awaitResult(cluster.admin.listDeadLetters(1000)).stream()
            .filter(letter -> letter.key().equals(key))
            .toList();
    assertThat(letters).hasSize(emitCount);
    letters.stream()
        .map(
            letter -> cluster.admin.discardDeadLetter(letter.keyType(), key, letter.invocationId()))
        .toList()
        .forEach(Conditions::awaitResult);
  }

  @Test
  void statusShowsLeadersAndSubscriptionsUntilDeleted() {
    cluster.runScript("emitting", Action.EMIT.with("note"));
    try (OutputConsumer _ =
        cluster.client.subscribe(
            ScriptedApplication.NOTES, ConsumerSettings.named("temporary"), _ -> {})) {
      waitUntil(
          "the subscription exists",
          () -> runCommand("status").expectSuccess().contains("notes/temporary"));
    }

    runCommand("subscription", "delete", "notes", "temporary").expectSuccess();

    assertThat(runCommand("status").expectSuccess())
        .contains("3 of 3 partitions serve", "notes/declared: 1 unacknowledged")
        .doesNotContain("temporary");
    JsonNode status =
        CommandResult.runCommand(
                "status", "--json", "--data-directory", cluster.nodes.getDirectory())
            .expectJson();
    assertThat(status.get("partitions").values())
        .hasSize(3)
        .allSatisfy(partition -> assertThat(partition.get("leader_id").asInt()).isBetween(1, 3));
  }

  @Test
  void statusFailsWithoutQuorum() {
    cluster.nodes.getNode(2).kill();
    cluster.nodes.getNode(3).kill();
    try {
      CommandResult result = runCommand("status", "--timeout", 3);

      assertThat(result.exitStatus()).isEqualTo(1);
      assertThat(result.output()).contains("0 of 3 partitions serve");
    } finally {
      cluster.nodes.start();
    }
  }

  @Test
  void reportsBadInputAsOneMessage() {
    CommandResult unknownType = runCommand("key", "state", "parcel", "key", "--json");

    unknownType.expectError("parcel");
    assertThat(OutputFormat.JSON.readTree(unknownType.output()).get("error").asString())
        .contains("parcel");
    runCommand("key", "skip", "script", "key")
        .expectError("Missing required parameter", "INVOCATION");
    runCommand("key", "purge-type", "script").expectError("has key type 'script'");
    runCommand("dead-letter", "list", "--limit", 0).expectError("--limit 0");
    CommandResult.runCommand("status", "--address", "no-port").expectError("host:port");
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--address", cluster.nodes.getNode(1).getClientAddress()))
            .toArray());
  }
}
