package dev.dockslip.server.cli;

import static dev.dockslip.server.Conditions.TIMEOUT;
import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.server.TestJar;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.config.SettingsFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The steps of docs/deployments.md, on three nodes. The second version adds a state field. */
class DeployCommandTest {
  private static final int KEY_COUNT = 12;
  private static final KeyType<String> COUNTERS = new KeyType<>("counter", Codec.utf8());
  private static final String SOURCE =
      """
      import dev.dockslip.api.*;

      public class Counters implements ApplicationProvider {
        public record Counter(int count FIELDS) {}

        static final ValueState<Counter> COUNTER = ValueState.of("counter", Counter.class);

        static final java.util.List<long[]> TABLE = new java.util.LinkedList<>();

        static {
          int count = 0;
          INITIALIZER
        }

        public Application createApplication(java.util.Map<String, String> properties) {
          properties.get("PROPERTY").length();
          return Application.builder()
              .addKeyType(new KeyType<>("counter", Codec.utf8()), Counters::handleEvent)
              .build();
        }

        static void handleEvent(Context context, String event) {
          Counter old = context.state(COUNTER).get().orElse(null);
          int count = old == null ? 1 : old.count() + 1;
          Counter counter = UPDATE;
          context.state(COUNTER).set(counter);
          context.reply(counter);
        }
      }
      """;

  @TempDir Path directory;

  private LocalCluster cluster;
  private Producer producer;

  @Test
  void deploysChecksAndRollsBackWithoutPausingAKeyOrLosingAField() throws IOException {
    Path first = buildJar("first", "", "url", "new Counter(count)");
    Path second =
        buildJar(
            "second",
            ", String note",
            "url",
            "new Counter(count, event.isEmpty() ? (old == null ? null : old.note()) : event)");
    try (LocalCluster started =
            LocalCluster.builder(directory.resolve("cluster"))
                .partitionCount(3)
                .applicationJar(first)
                .applicationProperty("url", "unused")
                .setting("archive.uri", directory.resolve("archive").toString())
                .setting("archive.upload-interval", "200ms")
                .setting("log.retention", "8MiB")
                .setting("limits.min-free-disk", "0")
                .jvmOptions(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"))
                .start();
        DockslipClient client = DockslipClient.connect(started.getClientAddresses())) {
      cluster = started;
      producer = client.openProducer(ProducerSettings.anonymous());
      assertReplies("", "{\"count\":1}");
      assertReplies("", "{\"count\":2}");
      // A build replaces the configured jar before the first deployment.
      Files.move(
          buildJar("rebuilt", "", "url", "new Counter(0)"),
          first,
          StandardCopyOption.REPLACE_EXISTING);
      checkRefusals();
      assertReplies("", "{\"count\":3}");

      JsonNode deployed = runCommand("deploy", second, "--json").expectJson().get("deployment");
      String secondVersion = deployed.get("active_version").asString();
      String firstVersion = deployed.get("previous_versions").get(0).asString();
      waitUntilStatusShows(secondVersion);
      assertReplies("kept", "{\"count\":4,\"note\":\"kept\"}");

      assertThat(runCommand("deploy", "rollback").expectSuccess())
          .contains("version %s, rolled back [%s]".formatted(firstVersion, secondVersion));
      waitUntilStatusShows(firstVersion);
      cluster.getNodes().forEach(LocalNode::kill);
      cluster.getNodes().forEach(LocalNode::start);
      cluster.awaitReady(TIMEOUT);
      assertReplies("", "{\"count\":5}");
      runCommand("deploy", "rollback").expectError("no previous version");
      checkReplayContinuesOnAnotherNode();
      checkExitEndsOnlyOneNode();

      runCommand("deploy", second, "--accept-differences").expectSuccess();
      waitUntilStatusShows(secondVersion);
      restartWithDamagedBundle(cluster.getNode(2), secondVersion);
      assertReplies("", "{\"count\":6,\"note\":\"kept\"}");
      CommandResult.runCommand(
              "cluster", "up", "--data-directory", directory.resolve("cluster"), "--app", first)
          .expectError("dockslip deploy");
      runCommand("deploy", "retire", secondVersion).expectError("cannot be retired");
      assertThat(runCommand("deploy", "retire", firstVersion).expectSuccess())
          .doesNotContain(firstVersion);
      checkRestoreNeedsTheActiveJar(secondVersion, second);
    }
  }

  private void checkRefusals() throws IOException {
    runCommand("deploy", directory.resolve("absent.jar")).expectError("absent.jar", "no such file");
    runCommand("deploy", Files.writeString(directory.resolve("text.jar"), "text"))
        .expectError("cannot deploy", "text.jar");
    runCommand("deploy", buildJar("unconfigured", "", "missing", "new Counter(count)"))
        .expectError("Counters failed with the properties [url]");
    runCommand(
            "deploy",
            buildJar(
                "large",
                "",
                "url",
                "new Counter(count)",
                "while (count >= 0) TABLE.add(new long[1000]);"))
        .expectError("heap");
    runCommand(
            "deploy",
            buildJar("failing", "", "url", "new Counter(count / 0)"),
            "--accept-differences")
        .expectError("/ by zero", "was not activated");
    runCommand("deploy", buildJar("different", "", "url", "new Counter(-count)"))
        .expectError("differs in its state", "--accept-differences");
    waitUntil(
        "no candidate is left",
        () -> runCommand("status").output().contains("Application: as configured on each node\n"));
  }

  /** The candidate differs, so that it is never activated. Its first replay waits for the exit. */
  private void checkReplayContinuesOnAnotherNode() throws IOException {
    Path marker = directory.resolve("replay-started");
    String update =
        """
        switch (count) {
          default -> {
            try {
              if (new java.io.File("%1$s").createNewFile()) {
                new java.io.File("%1$s-" + ProcessHandle.current().pid()).createNewFile();
                Thread.sleep(Long.MAX_VALUE);
              }
            } catch (java.io.IOException | InterruptedException exception) {
              throw new IllegalStateException(exception);
            }
            yield new Counter(-count);
          }
        }"""
            .formatted(marker);
    Path jar = buildJar("interrupted", "", "url", update);
    CompletableFuture<CommandResult> deployment =
        CompletableFuture.supplyAsync(() -> runCommand("deploy", jar), Thread.ofVirtual()::start);
    Predicate<LocalNode> isReplaying = node -> Files.exists(Path.of(marker + "-" + node.getPid()));
    waitUntil(
        "a node replays",
        () -> cluster.getNodes().stream().anyMatch(isReplaying) || deployment.isDone());
    assertThat(deployment).isNotDone();
    LocalNode replaying = cluster.getNodes().stream().filter(isReplaying).findFirst().orElseThrow();

    replaying.stop();

    deployment.join().expectError("differs in its state", "--accept-differences");
    replaying.start();
    cluster.awaitReady(TIMEOUT);
  }

  /** The node cannot intercept the exit of a class that has its own loader. */
  private void checkExitEndsOnlyOneNode() throws IOException {
    Path plugin =
        new TestJar(directory.resolve("plugin.jar"))
            .addSource("Plugin", "public class Plugin { static { System.exit(3); } }")
            .writeFile();
    String update =
        """
        switch (count) {
          default -> {
            try {
              java.net.URL[] urls = {java.net.URI.create("%s").toURL()};
              Class.forName("Plugin", true, new java.net.URLClassLoader(urls));
            } catch (java.io.IOException | ClassNotFoundException exception) {
              throw new IllegalStateException(exception);
            }
            yield old;
          }
        }"""
            .formatted(plugin.toUri());

    CommandResult deployment = runCommand("deploy", buildJar("exiting", "", "url", update));

    assertThat(deployment.errorOutput()).doesNotContain("Repeating on another node");
    waitUntil("a node has exited", () -> !cluster.getNodes().stream().allMatch(LocalNode::isAlive));
    List<LocalNode> exited = cluster.getNodes().stream().filter(node -> !node.isAlive()).toList();
    assertThat(exited).hasSize(1);
    deployment.expectError("on node " + exited.getFirst().getId());
    exited.getFirst().start();
    cluster.awaitReady(TIMEOUT);
  }

  /** On a slow machine, a command may count a node as unreachable, and not wait for it. */
  private void waitUntilStatusShows(String version) {
    waitUntil(
        "every node runs " + version,
        () ->
            runCommand("status")
                    .output()
                    .lines()
                    .filter(line -> line.strip().endsWith("  " + version))
                    .count()
                == 3);
  }

  private void checkRestoreNeedsTheActiveJar(String activeVersion, Path activeJar)
      throws IOException {
    Path file = cluster.getNode(1).getConfigurationFile();
    waitUntil(
        "the archive has the active version",
        () ->
            CommandResult.runCommand("restore", "--config", file, "--dry-run")
                .errorOutput()
                .contains("last deployed application version " + activeVersion));
    cluster.getNodes().forEach(LocalNode::kill);
    CommandResult.runCommand("backup", "verify", "--config", file).expectSuccess();
    CommandResult.runCommand("restore", "--config", file, "--dry-run", "--accept-other-application")
        .expectSuccess();

    Map<String, String> settings = SettingsFile.read(file);
    settings.put("application.jar", activeJar.toString());
    SettingsFile.write(file, settings);
    CommandResult.runCommand("restore", "--config", file, "--dry-run").expectSuccess();
  }

  private void restartWithDamagedBundle(LocalNode node, String version) throws IOException {
    node.kill();
    try (Stream<Path> files =
        Files.walk(node.getDataDirectory().resolve("applications").resolve(version))) {
      Path bundle = files.filter(file -> file.endsWith("bundle.zip")).findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(bundle);
      bytes[bytes.length / 2]++;
      Files.write(bundle, bytes);
    }
    node.start();
    cluster.awaitReady(TIMEOUT);
  }

  private Path buildJar(String name, String fields, String property, String update)
      throws IOException {
    return buildJar(name, fields, property, update, /* initializer= */ "");
  }

  /** The jar names a library of several chunks, which lies in another directory. */
  private Path buildJar(
      String name, String fields, String property, String update, String initializer)
      throws IOException {
    Path library = Files.createDirectories(directory.resolve("lib")).resolve("library.jar");
    if (!Files.exists(library)) {
      StringBuilder text = new StringBuilder();
      new Random(1).ints(1_000_000, ' ', '~').forEach(text::appendCodePoint);
      new TestJar(library).addText("data", text.toString()).writeFile();
    }
    return new TestJar(Files.createDirectories(directory.resolve("target")).resolve(name + ".jar"))
        .addText("META-INF/MANIFEST.MF", "Manifest-Version: 1.0\nClass-Path: ../lib/library.jar\n")
        .addSource(
            "Counters",
            SOURCE
                .replace("FIELDS", fields)
                .replace("PROPERTY", property)
                .replace("UPDATE", update)
                .replace("INITIALIZER", initializer))
        .declareProvider("Counters")
        .writeFile();
  }

  private void assertReplies(String event, String expectedReply) {
    assertThat(
            IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> producer.submit(COUNTERS, "key-" + index, event))
                .toList())
        .map(outcome -> awaitResult(outcome).decodeReply(Codec.utf8()).orElseThrow())
        .containsOnly(expectedReply);
  }

  private CommandResult runCommand(Object... arguments) {
    List<String> options =
        List.of("--timeout", "60", "--address", String.join(",", cluster.getClientAddresses()));
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), options.stream()).toArray());
  }
}
