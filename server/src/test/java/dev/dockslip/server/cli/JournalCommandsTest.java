package dev.dockslip.server.cli;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step.Action;
import dev.dockslip.server.TestJar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class JournalCommandsTest {
  /** Nothing listens there, so a replay that called the service would fail. */
  private static final String SERVICE_PROPERTY = "service.url=http://127.0.0.1:28999";

  private static ScriptedCluster cluster;
  private static Path jar;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory.resolve("cluster"), Map.of());
    jar =
        new TestJar(directory.resolve("application.jar"))
            .addTestClasses()
            .declareProvider(ChangedApplication.class.getName())
            .writeFile();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void showsEveryPartOfARecord() {
    String key = "complete";
    runEveryEffect(key);

    JsonNode page = runCommand("key", "journal", "script", key, "--json").expectJson();

    assertThat(page.get("truncated").asBoolean()).isFalse();
    assertThat(page.get("records").values())
        .extracting(record -> record.at("/input/type").asString())
        .containsExactly("call_result", "event", "event");
    JsonNode record = page.at("/records/1");
    assertThat(record.get("state_changes").values())
        .extracting(JsonNode::toString)
        .containsExactly(
            "{\"operation\":\"put_entry\",\"name\":\"entries\",\"entry_key\":\"a\",\"value\":\"1\"}",
            "{\"operation\":\"set_value\",\"name\":\"count\",\"previous_value\":1,\"value\":2}",
            "{\"operation\":\"set_value\",\"name\":\"history\",\"value\":"
                + record.get("reply")
                + "}");
    assertThat(record.get("timer_changes").values())
        .extracting(
            change -> change.get("operation").asString() + " " + change.get("name").asString())
        .containsExactly("set new", "cancel old");
    assertThat(record.get("emits").toString())
        .isEqualTo("[{\"output\":\"notes\",\"value\":\"note\"}]");
    assertThat(record.get("messages").toString())
        .isEqualTo("[{\"key_type\":\"mailbox\",\"key\":\"complete-box\",\"event\":\"hello\"}]");
    assertThat(record.at("/calls/0/result").asString()).isEqualTo("SHOUT");
    assertThat(record.at("/calls/1/call_id").asString())
        .isEqualTo(cluster.service.getAttempts(key).getFirst().callId())
        .isEqualTo(page.at("/records/0/input/call_id").asString());
    assertThat(runCommand("key", "journal", "script", key).expectSuccess())
        .contains(
            "  change count: 1 -> 2",
            "  cancel timer old",
            "  emit to notes: \"note\"",
            "-> result: \"SHOUT\"");
    assertThat(
            runCommand("key", "timers", "script", key, "--json")
                .expectJson()
                .at("/timers/0/name")
                .asString())
        .isEqualTo("new");
  }

  @Test
  void pagesWithinAndAcrossEntries() {
    String key = "paged";
    for (int round = 0; round < 4; round++) {
      IntStream.range(0, 25)
          .mapToObj(_ -> cluster.submitScript(key, Action.INCREMENT.toStep()))
          .toList()
          .forEach(ScriptedCluster::awaitReply);
    }

    List<String> changes = new ArrayList<>();
    String token = "";
    do {
      JsonNode page =
          runCommand(
                  "key", "journal", "script", key, "--limit", 7, "--page-token=" + token, "--json")
              .expectJson();
      page.get("records")
          .forEach(
              record ->
                  changes.add(
                      record.at("/state_changes/0/previous_value").asInt(0)
                          + ">"
                          + record.at("/state_changes/0/value")));
      token = page.path("next_page_token").asString("");
      cluster.runScript(key, Action.INCREMENT.toStep());
    } while (!token.isEmpty());

    assertThat(changes.reversed())
        .isEqualTo(IntStream.range(0, 100).mapToObj(count -> count + ">" + (count + 1)).toList());
    runCommand("key", "journal", "script", key, "--page-token=AAAA")
        .expectError("the page token is not from the journal of key script/paged");
  }

  @Test
  void startsANewJournalAfterDeletion() {
    String key = "deleted";
    cluster.runScript(key, Action.INCREMENT.toStep());
    cluster.runScript(key, Action.DELETE_KEY.toStep());
    assertThat(runCommand("key", "journal", "script", key).expectSuccess())
        .contains("has no records");
    runReplay("script", key).expectError("no record could be checked");

    var _ = cluster.submitScript(key, Action.INCREMENT.toStep());
    var _ = cluster.submitScript(key, Action.DELETE_KEY.toStep());
    cluster.runScript(key, Action.EMIT.with("after"));

    assertThat(readJournal(key).records())
        .singleElement()
        .satisfies(record -> assertThat(record.emits()).hasSize(1));
  }

  @ParameterizedTest
  @CsvSource({
    "INCREMENT=2,     state,    set count: 1,       set count: 2",
    "PUT_ENTRY=0,     state,    put entries[a],     set count",
    "CANCEL_TIMER=0,  timers,   cancel timer old,   (nothing)",
    "EMIT=2,          emits,    (nothing),          emit to notes",
    "SEND=0,          messages, send to mailbox,    (nothing)",
    "CALL_ASYNC=2,    calls,    (nothing),          asynchronous call call to remote",
    "CALL_FUNCTION=2, calls,    (nothing),          call call to function",
    "CALL_FUNCTION=0, calls,    call call to function, it returned before that call"
  })
  void replayFindsTheFirstDifference(
      String change, String aspect, String recorded, String replayed) {
    String key = "replayed-" + change;
    runEveryEffect(key);
    assertThat(runReplay("script", key).expectSuccess())
        .contains("0 of 1 keys differ; 3 records match");

    CommandResult result = runReplay("script", key, "--property", change, "--json");

    assertThat(result.exitStatus()).isEqualTo(3);
    JsonNode difference = OutputFormat.JSON.readTree(result.output()).at("/keys/0/difference");
    assertThat(difference.get("aspect").asString()).isEqualTo(aspect);
    assertThat(difference.get("recorded").asString()).contains(recorded);
    assertThat(difference.get("replayed").asString()).contains(replayed);
    assertThat(cluster.service.getAttempts(key))
        .extracting(attempt -> attempt.callId())
        .containsOnly(readJournal(key).records().get(1).calls().getLast().callId());
  }

  @Test
  void replayComparesFailuresAndPassesOverSkippedInvocations() throws IOException {
    String key = "failing";
    String signalFile = cluster.getSignalFile(key);
    var _ = cluster.submitScript(key, Action.FAIL_UNTIL_FILE_EXISTS.with(signalFile));
    awaitResult(
        cluster.admin.skipInvocation(
            "script", key, cluster.waitUntilPaused(key).openInvocationId()));
    awaitResult(
        cluster.submitScript(key, Action.FAIL_TERMINALLY_UNTIL_FILE_EXISTS.with(signalFile)));
    assertThat(runReplay("script", key).expectSuccess())
        .contains("1 records match", "1 records that an operator skipped");

    cluster.createSignalFile(key);

    assertThat(runReplay("script", key).output())
        .contains("differs in its outcome", "scripted terminal failure", "replayed: returned");
  }

  @Test
  void replaysASampleOfRecentKeys() {
    IntStream.range(0, 30)
        .forEach(index -> cluster.runScript("sampled-" + index, Action.INCREMENT.toStep()));

    assertThat(runReplay("--sample", 6).expectSuccess())
        .contains("0 of 6 keys differ; 6 records match");
    assertThat(runReplay("--sample", 6, "--property", "INCREMENT=0").output())
        .contains("6 of 6 keys differ");
    runReplay("script").expectError("Expected either TYPE and KEY, or --sample");
  }

  @Test
  void reportsWhatRetentionHasCut() {
    String key = "truncated";
    cluster.runScript(key, Action.PUT_ENTRY.with("early", "1"), Action.INCREMENT.toStep());
    SplittableRandom random = new SplittableRandom(1);
    waitUntil(
        "the first record is discarded",
        () -> {
          byte[] filler = new byte[500_000];
          random.nextBytes(filler);
          cluster.runScript(
              "filler",
              Action.PUT_ENTRY.with("filler", Base64.getEncoder().encodeToString(filler)));
          return readJournal(key).truncated();
        });
    cluster.runScript(key, Action.INCREMENT.toStep());
    cluster.runScript(key, Action.LIST_ENTRIES.toStep());
    cluster.runScript(
        key,
        Action.INCREMENT.toStep(),
        Action.CLEAR_ENTRIES.toStep(),
        Action.PUT_ENTRY.with("late", "2"));
    cluster.runScript(key, Action.LIST_ENTRIES.toStep());

    assertThat(readJournal(key).records())
        .extracting(JournalRecord::previousStateKnown)
        .containsExactly(true, true, true, false);
    assertThat(runCommand("key", "journal", "script", key).expectSuccess())
        .startsWith("Older records are no longer retained.");
    assertThat(runReplay("script", key).expectSuccess())
        .contains("2 records match", "Not checked: 2 records that depend on state");
  }

  @Test
  void runsTheExamplesOfTheGuide() throws IOException {
    runEveryEffect("SHP-1");
    String guide =
        Files.readString(Path.of("../docs/journal.md"))
            .replace("shipment SHP-1", "script SHP-1")
            .replace("\"shipment\"", "\"script\"")
            .replace("freight.jar", jar.toString())
            .replace("services.url=http://127.0.0.1:7409", SERVICE_PROPERTY);

    assertThat(guide.lines().filter(line -> line.startsWith("bin/dockslip ")))
        .hasSize(5)
        // The sample includes other tests' keys, of which one differs on purpose.
        .allSatisfy(
            line ->
                assertThat(runCommand(Stream.of(line.split(" ")).skip(1).toArray()).exitStatus())
                    .isIn(line.contains("--sample") ? List.of(0, 3) : List.of(0)));
    assertThat(
            Files.readString(
                Path.of("src/test/java/dev/dockslip/server/cli/JournalCommandsTest.java")))
        .contains(guide.lines().dropWhile(line -> !line.equals("```java")).toList().get(1));
  }

  private static void runEveryEffect(String key) {
    cluster.runScript(key, Action.INCREMENT.toStep(), Action.SET_TIMER.with("old", "PT1H"));
    cluster.runScript(
        key,
        Action.INCREMENT.toStep(),
        Action.PUT_ENTRY.with("a", "1"),
        Action.CANCEL_TIMER.with("old"),
        Action.SET_TIMER.with("new", "PT2H"),
        Action.EMIT.with("note"),
        Action.SEND.with(key + "-box", "hello"),
        Action.CALL_FUNCTION.with("shout"),
        Action.CALL_ASYNC.with(key));
    waitUntil("the call's result is recorded", () -> readJournal(key).records().size() == 3);
    waitUntil(
        "the message is recorded",
        () -> !cluster.readHistory(ScriptedApplication.MAILBOXES, key + "-box").isEmpty());
  }

  private static Response.JournalPage readJournal(String key) {
    return awaitResult(cluster.client.getJournalReader().readJournal("script", key, 100));
  }

  private static CommandResult runReplay(Object... arguments) {

    return runCommand(
        Stream.concat(
                Stream.of("replay", "--app", jar, "--property", SERVICE_PROPERTY),
                Stream.of(arguments))
            .toArray());
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--address", cluster.nodes.getClientAddresses().getFirst()))
            .toArray());
  }
}
