package dev.dockslip.server.cli;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Outcome;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step;
import dev.dockslip.server.Step.Action;
import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.JavaCommand;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** {@code submit}, {@code tail}, the bulk repairs and {@code completion}. */
@Timeout(180)
class StreamCommandsTest {
  private static ScriptedCluster cluster;
  @TempDir Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) throws IOException {
    cluster = new ScriptedCluster(clusterDirectory, Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void submitResumesAfterResavingAndAppendingButRefusesChangedFile() throws IOException {
    String first = formatMail("file", "a");
    String second = formatMail("file", "b");
    Path file = Files.writeString(directory.resolve("growing.ndjson"), first + second);
    assertThat(runCommand("submit", file).expectSuccess()).contains("2 events: 2 processed");

    Files.writeString(
        file,
        "\uFEFF" + (first + "\n" + second + formatMail("file", "ü")).replace("\n", "\r\n").strip());
    JsonNode result = runCommand("submit", file, "--json").expectJson();
    assertThat(result.get("duplicate_count").asInt()).isEqualTo(2);
    assertThat(result.get("processed_count").asInt()).isEqualTo(1);

    for (String changed : List.of(first, second + first + formatMail("file", "ü") + first)) {
      runCommand("submit", Files.writeString(file, changed))
          .expectError("does not start with the 3 events", "--name");
    }
    runCommand("submit", Files.writeString(file, first), "--name", "again").expectSuccess();
    assertThat(readMail("file")).containsExactly("a", "b", "ü", "a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"key_type":"mailbox","key":"k","event":     | line 3: expected one JSON object
          {"key_type":"parcel","key":"k","event":1}    | line 3: unknown key type 'parcel'
          {"key_type":"mailbox","key":"","event":1}    | line 3: key is empty
          {"key_type":"mailbox","event":1}             | line 3: field 'key' is missing
          {"key_type":"mailbox","key":"k","event":"é"} | line 3: expected one JSON object in UTF-8
          """)
  void submitAppliesNothingOfFileWithInvalidLine(String line, String expectedMessage)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("invalid.ndjson"),
            formatMail("invalid", "a") + "\n" + line,
            StandardCharsets.ISO_8859_1);

    runCommand("submit", file).expectError(expectedMessage, "nothing was submitted");

    assertThat(readMail("invalid")).isEmpty();
  }

  @Test
  void submitAppliesEachEventOnceAfterSigkill() throws IOException {
    int keyCount = 30;
    int countPerKey = 2000;
    Path file =
        Files.writeString(
            directory.resolve("large.ndjson"),
            IntStream.range(0, keyCount * countPerKey)
                .mapToObj(
                    index -> formatScript("count-" + index % keyCount, Action.INCREMENT.toStep()))
                .collect(Collectors.joining()));
    try (ChildProcess process = startProcess(List.of(), "submit", file.toString())) {
      waitUntil("the first event is applied", () -> readCount("count-0") > 0 || !process.isAlive());
    }

    runCommand("submit", file).expectSuccess();

    for (int index = 0; index < keyCount; index++) {
      String key = "count-" + index;
      waitUntil(key + " has no waiting input", () -> readCount(key) >= countPerKey);
      assertThat(readCount(key)).isEqualTo(countPerKey);
    }
  }

  @Test
  void submitReadsDocumentedFormatFromStandardInputOnce() throws IOException {
    String documentedLine =
        Files.readAllLines(Path.of("../docs/cli.md")).stream()
            .filter(line -> line.startsWith("{\"key_type\""))
            .findFirst()
            .orElseThrow();
    String input =
        documentedLine
            .replace("\"shipment\"", "\"mailbox\"")
            .replaceFirst("\"event\": .*", "\"event\": \"piped\"}");
    Path file = Files.writeString(directory.resolve("piped"), input);
    for (int run = 0; run < 2; run++) {
      try (ChildProcess process =
          startProcess(List.of("sh", "-c", "cat \"$0\" | \"$@\"", file.toString()), "submit")) {
        waitUntil("submit has exited", () -> !process.isAlive());
      }
    }

    assertThat(directory.resolve("process.log"))
        .content()
        .contains("1 processed", "1 submitted earlier");
    assertThat(readMail("SHP-1")).containsExactly("piped");
  }

  @Test
  void submitReportsDeadLettersAndRedriveAllKeepsTheirOrder() throws IOException {
    Step failure = Action.FAIL_TERMINALLY_UNTIL_FILE_EXISTS.with(cluster.getSignalFile("redrive"));
    List<String> entries = IntStream.range(0, 20).mapToObj(Integer::toString).toList();
    Path file =
        Files.writeString(
            directory.resolve("failing.ndjson"),
            entries.stream()
                .map(entry -> formatScript("redriven", failure, Action.RECORD.with(entry)))
                .collect(Collectors.joining()));

    CommandResult submission = runCommand("submit", file, "--json");

    submission.expectError("20 events became dead letters");
    assertThat(OutputFormat.JSON.readTree(submission.output()).at("/failures/1/line").asInt())
        .isEqualTo(2);
    CommandResult repeat = runCommand("submit", file);
    repeat.expectError("20 events became dead letters");
    assertThat(repeat.output())
        .contains("line 2 failed: ", "scripted terminal failure", "20 failed, 0 submitted earlier");

    cluster.createSignalFile("redrive");
    assertThat(
            runCommand("dead-letter", "redrive-all", "--dry-run", "--json")
                .expectJson()
                .get("entries"))
        .hasSize(20);
    assertThat(runCommand("dead-letter", "redrive-all", "--key-type", "mailbox").expectSuccess())
        .contains("0 of 0");
    assertThat(runCommand("dead-letter", "redrive-all").expectSuccess()).contains("20 of 20");
    waitUntil("the dead letters have run", () -> cluster.readHistory("redriven").size() == 20);
    assertThat(cluster.readHistory("redriven")).isEqualTo(entries);
    assertThat(runCommand("submit", file).expectSuccess())
        .contains("0 failed, 20 submitted earlier");
  }

  @Test
  void retryAllResumesFailedKeysButNotThosePausedOnRequest() throws IOException {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (String key : List.of("paused-1", "paused-2")) {
      outcomes.add(
          cluster.submitScript(
              key, Action.FAIL_UNTIL_FILE_EXISTS.with(cluster.getSignalFile("retry"))));
      cluster.waitUntilPaused(key);
    }
    var _ =
        cluster.submitScript(
            "failed-and-held", Action.FAIL_UNTIL_FILE_EXISTS.with(cluster.getSignalFile("retry")));
    cluster.waitUntilPaused("failed-and-held");
    List<String> heldKeys = List.of("held", "failed-and-held");
    heldKeys.forEach(key -> runCommand("key", "pause", "script", key).expectSuccess());
    cluster.createSignalFile("retry");

    assertThat(runCommand("key", "retry-all", "--error-contains", "other").expectSuccess())
        .contains("0 of 0");
    assertThat(runCommand("key", "retry-all", "--json").expectJson().get("repaired_count").asInt())
        .isEqualTo(2);

    outcomes.forEach(ScriptedCluster::awaitReply);
    assertThat(heldKeys).allMatch(key -> cluster.readKey(key).paused());
  }

  @Test
  void tailPrintsKeptAndNewEmitsWithoutSubscribing() {
    cluster.runScript("tailed", Action.EMIT.with("old"));
    cluster.runScript("other", Action.EMIT.with("filtered"));
    for (int run = 0; run < 2; run++) {
      assertThat(
              runCommand("tail", "notes", "--from-start", "--key", "tailed", "--limit", 1)
                  .expectSuccess()
                  .strip())
          .isEqualTo("script/tailed \"old\"");
    }

    var tail =
        CompletableFuture.supplyAsync(() -> runCommand("tail", "notes", "--limit", 1, "--json"));
    cluster.killLeader("tailed");
    waitUntil(
        "tail has printed an emit",
        () -> {
          cluster.runScript("tailed", Action.EMIT.with("new"));
          return tail.isDone();
        });
    cluster.nodes.start();

    assertThat(tail.join().expectJson().get("value").asString()).isEqualTo("new");
    assertThat(awaitResult(cluster.admin.getPartitionStatus(0)).subscriptions())
        .extracting(lag -> lag.subscription())
        .isSubsetOf("", "declared");
    runCommand("tail", "absent").expectError("no output 'absent'");
  }

  @Test
  void completionScriptCompletesSubcommandsInBash() throws Exception {
    Path script =
        Files.writeString(
            directory.resolve("completion"),
            CommandResult.runCommand("completion").expectSuccess());
    String probe =
        "source \"$0\"; COMP_LINE='dockslip dead-letter redr'; COMP_WORDS=($COMP_LINE); COMP_CWORD=2; _complete_dockslip; echo \"${COMPREPLY[@]}\"";

    Process bash = new ProcessBuilder("bash", "-c", probe, script.toString()).start();

    assertThat(bash.inputReader(UTF_8).readLine()).isEqualTo("redrive redrive-all");
  }

  @Test
  void usageErrorIsPrintedAsJson() {
    CommandResult result = CommandResult.runCommand("tail", "--json");

    assertThat(result.exitStatus()).isEqualTo(2);
    assertThat(OutputFormat.JSON.readTree(result.output()).get("error").asString())
        .contains("OUTPUT");
  }

  private ChildProcess startProcess(List<String> prefix, String... arguments) {
    List<String> command = new ArrayList<>(prefix);
    command.addAll(
        JavaCommand.create(
            List.of("-Xmx128m", "-XX:TieredStopAtLevel=1"),
            List.of(),
            DockslipCommand.class.getName(),
            List.of(arguments)));
    command.addAll(
        List.of("--timeout", "60", "--data-directory", cluster.nodes.getDirectory().toString()));
    return ChildProcess.start(command, Map.of(), directory.resolve("process.log"));
  }

  private static String formatMail(String key, String text) {
    return formatLine("mailbox", key, text);
  }

  private static String formatScript(String key, Step... steps) {
    return formatLine("script", key, steps);
  }

  private static String formatLine(String keyType, String key, Object event) {
    return OutputFormat.JSON.writeValueAsString(
            Map.of("key_type", keyType, "key", key, "event", event))
        + "\n";
  }

  private static List<String> readMail(String key) {
    return cluster.readHistory(ScriptedApplication.MAILBOXES, key);
  }

  private static int readCount(String key) {
    return awaitResult(
            cluster
                .client
                .getStateReader()
                .readValue(ScriptedApplication.SCRIPTS, key, ScriptedApplication.COUNT))
        .orElse(0);
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--timeout", 60, "--data-directory", cluster.nodes.getDirectory()))
            .toArray());
  }
}
