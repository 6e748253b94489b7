package dev.dockslip.server;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.ScriptedApplication.COUNT;
import static dev.dockslip.server.ScriptedApplication.ENTRIES;
import static dev.dockslip.server.ScriptedApplication.MAILBOXES;
import static dev.dockslip.server.ScriptedApplication.NOTES;
import static dev.dockslip.server.ScriptedApplication.SCRIPTS;
import static dev.dockslip.server.ScriptedCluster.awaitReply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.DeadLetter;
import dev.dockslip.api.Output;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.client.Preview;
import dev.dockslip.client.PreviewStream;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.RecordingService.Attempt;
import dev.dockslip.server.Step.Action;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The handler API on three healthy node processes, through the real client. */
class HandlerApiTest {
  @AutoClose private static ScriptedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of());
  }

  @Test
  void valueStateAndEmitsFollowInputOrder() {
    List<String> expected = IntStream.range(0, 2000).mapToObj(Integer::toString).toList();
    List<String> received = new CopyOnWriteArrayList<>();

    expected.forEach(
        value -> {
          var _ =
              cluster.submitScript("ordered", Action.INCREMENT.toStep(), Action.EMIT.with(value));
        });
    cluster.producer.flush();

    assertThat(awaitResult(cluster.client.getStateReader().readValue(SCRIPTS, "ordered", COUNT)))
        .contains(2000);
    try (OutputConsumer _ =
        cluster.client.subscribe(
            NOTES,
            ConsumerSettings.named("declared"),
            batch -> received.addAll(batch.emits().stream().map(Emitted::value).toList()))) {
      waitUntil("all emits have arrived", () -> received.size() >= expected.size());
    }
    assertThat(received).isEqualTo(expected);
  }

  @Test
  void mapStateSeesCommittedAndOwnChanges() {
    cluster.runScript(
        "map",
        Action.PUT_ENTRY.with("b", "2"),
        Action.PUT_ENTRY.with("c", "3"),
        Action.PUT_ENTRY.with("a", "1"));

    assertThat(
            cluster.runScript(
                "map",
                Action.REMOVE_ENTRY.with("c"),
                Action.PUT_ENTRY.with("d", "4"),
                Action.LIST_ENTRIES.with("b")))
        .containsExactly("[b=2, d=4]");
    assertThat(readEntries("map")).isEqualTo(Map.of("a", "1", "b", "2", "d", "4"));
    assertThat(
            cluster.runScript(
                "map",
                Action.CLEAR_ENTRIES.toStep(),
                Action.PUT_ENTRY.with("e", "5"),
                Action.LIST_ENTRIES.toStep()))
        .containsExactly("[e=5]");
    assertThat(readEntries("map")).isEqualTo(Map.of("e", "5"));
  }

  @Test
  void timersFireOnceInDueOrderUnlessReplacedOrCancelled() {
    cluster.runScript(
        "timers",
        Action.SET_TIMER.with("replaced", "PT1H"),
        Action.SET_TIMER.with("cancelled", "PT1H"),
        Action.SET_TIMER.with("distant", "PT2H"));
    cluster.runScript(
        "timers",
        Action.SET_TIMER.with("replaced", "PT0.4S"),
        Action.CANCEL_TIMER.with("cancelled"),
        Action.SET_TIMER.with("first", "PT0.1S"));

    waitUntil("two timers have fired", () -> cluster.readHistory("timers").size() >= 2);

    assertThat(cluster.readHistory("timers"))
        .containsExactly("timer first due after PT0.1S", "timer replaced due after PT0.4S");
    assertThat(cluster.readKey("timers").timers())
        .map(Response.Timer::name)
        .containsExactly("distant");
  }

  @Test
  void previewReachesWatcherOfItsKey() {
    Queue<Preview<String>> previews = new ConcurrentLinkedQueue<>();

    try (PreviewStream _ = cluster.client.watchPreviews(NOTES, "watched", previews::add)) {
      // Previews are dropped until the watch has reached the leader.
      waitUntil(
          "a preview arrives",
          () -> {
            cluster.runScript("unwatched", Action.PREVIEW.with("hidden"));
            cluster.runScript("watched", Action.PREVIEW.with("visible"));
            return !previews.isEmpty();
          });
    }

    assertThat(previews).containsOnly(new Preview<>("script", "watched", "visible"));
  }

  @Test
  void eachCallOfInvocationIsSentOnceWithItsOwnId() {
    List<String> reply =
        cluster.runScript(
            "calls",
            Action.CALL.with("twice a"),
            Action.CALL_FUNCTION.with("local"),
            Action.CALL.with("twice b"));

    assertThat(reply).containsExactly("re: twice a", "LOCAL", "re: twice b");
    assertThat(cluster.service.getAttempts("twice"))
        .map(Attempt::callId)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void waitingCallHoldsBackOnlyItsOwnKey() {
    cluster.service.makeUnavailable("waiting");
    var call = cluster.submitScript("waiting", Action.CALL.with("waiting"));
    var laterInput = cluster.submitScript("waiting", Action.RECORD.with("later"));
    waitUntil("the call is retried", () -> cluster.service.getAttempts("waiting").size() >= 2);

    runScriptsOnAllPartitions();
    assertThat(laterInput).isNotDone();
    cluster.service.makeAvailable("waiting");

    awaitReply(call);
    awaitReply(laterInput);
    assertThat(cluster.readHistory("waiting")).containsExactly("re: waiting", "later");
    assertThat(Set.copyOf(cluster.service.getAttempts("waiting"))).hasSize(1);
  }

  @Test
  void asyncCallDoesNotHoldBackItsKey() {
    cluster.service.makeUnavailable("async");
    String callId = cluster.runScript("async", Action.CALL_ASYNC.with("async")).getFirst();
    cluster.runScript("async", Action.RECORD.with("meanwhile"));
    cluster.service.makeAvailable("async");

    waitUntil("the result arrives", () -> cluster.readHistory("async").size() >= 3);

    assertThat(cluster.readHistory("async"))
        .containsExactly(callId, "meanwhile", callId + ": re: async");
    assertThat(cluster.service.getAttempts("async")).containsOnly(new Attempt(callId, "async"));
  }

  @Test
  void messagesArriveOnceAndInOrderOnEveryPartition() {
    List<String> expected = IntStream.range(0, 50).mapToObj(Integer::toString).toList();
    List<String> targets = IntStream.range(0, 12).mapToObj(index -> "target-" + index).toList();

    for (String value : expected) {
      var _ =
          cluster.submitScript(
              "sender",
              targets.stream().map(target -> Action.SEND.with(target, value)).toArray(Step[]::new));
    }

    for (String target : targets) {
      waitUntil(
          target + " has all messages",
          () -> cluster.readHistory(MAILBOXES, target).size() >= expected.size());
      assertThat(cluster.readHistory(MAILBOXES, target)).isEqualTo(expected);
    }
  }

  @Test
  void deletedKeyLosesStateAndTimersAndReusesNoId() {
    List<String> before =
        cluster.runScript(
            "deleted",
            Action.CALL_WITH_STABLE_VALUES.with("deleted"),
            Action.PUT_ENTRY.with("a", "1"),
            Action.SET_TIMER.with("timer", "PT1H"));
    cluster.runScript("deleted", Action.DELETE_KEY.toStep());

    assertThat(cluster.readKey("deleted").values()).isEmpty();
    assertThat(cluster.readKey("deleted").timers()).isEmpty();
    assertThat(readEntries("deleted")).isEmpty();
    List<String> after =
        cluster.runScript("deleted", Action.CALL_WITH_STABLE_VALUES.with("deleted"));
    assertThat(List.of(after.getFirst().split(" ", 3)).subList(1, 3))
        .doesNotContain(before.getFirst().split(" ", 3));
    assertThat(cluster.service.getAttempts("deleted"))
        .map(Attempt::callId)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void refusalAndUndecodableInputBecomeDeadLettersWithoutEffect() {
    List<DeadLetter> letters = new CopyOnWriteArrayList<>();

    Outcome refused =
        awaitResult(
            cluster.submitScript("failing", Action.INCREMENT.toStep(), Action.CALL.with("refuse")));
    Outcome undecodable =
        awaitResult(
            cluster.producer.submit(Submission.ofBytes("script", "failing", "{".getBytes(UTF_8))));

    assertThat(refused.status()).isEqualTo(Outcome.Status.FAILED);
    assertThat(refused.error()).contains("402");
    assertThat(undecodable.status()).isEqualTo(Outcome.Status.FAILED);
    assertThat(cluster.readKey("failing").values()).isEmpty();
    assertThat(cluster.runScript("failing", Action.RECORD.with("continues")))
        .containsExactly("continues");
    try (OutputConsumer _ =
        cluster.client.subscribe(
            Output.DEAD_LETTERS,
            ConsumerSettings.named("audit"),
            batch -> letters.addAll(batch.emits().stream().map(Emitted::value).toList()))) {
      waitUntil("both dead letters have arrived", () -> letters.size() >= 2);
    }
    assertThat(letters)
        .map(DeadLetter::callIds)
        .containsExactly(
            List.of(cluster.service.getAttempts("refuse").getFirst().callId()), List.of());
    assertThat(letters.getLast().payload()).asString(UTF_8).isEqualTo("{");
  }

  @Test
  void blockedAndSpinningHandlersHoldBackOnlyTheirOwnKeys() throws IOException {
    String signalFile = cluster.getSignalFile("slow");
    List<CompletableFuture<Outcome>> slowInputs = new ArrayList<>();
    slowInputs.add(
        cluster.submitScript(
            "spinning",
            Action.SPIN_UNTIL_FILE_EXISTS.with(signalFile),
            Action.RECORD.with("first")));
    slowInputs.add(cluster.submitScript("spinning", Action.RECORD.with("second")));
    for (int index = 0; index < 100; index++) {
      slowInputs.add(
          cluster.submitScript(
              "blocked-" + index, Action.BLOCK_UNTIL_FILE_EXISTS.with(signalFile)));
    }

    runScriptsOnAllPartitions();
    assertThat(slowInputs).noneMatch(CompletableFuture::isDone);
    cluster.createSignalFile("slow");

    slowInputs.forEach(ScriptedCluster::awaitReply);
    assertThat(cluster.readHistory("spinning")).containsExactly("first", "second");
  }

  private static void runScriptsOnAllPartitions() {
    for (int index = 0; index < 20; index++) {
      cluster.runScript("unaffected-" + index, Action.INCREMENT.toStep());
    }
  }

  private static Map<String, String> readEntries(String key) {
    return awaitResult(cluster.client.getStateReader().readMapPage(SCRIPTS, key, ENTRIES, "", 10))
        .entries();
  }
}
