package dev.dockslip.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.benchmarks.fleet.application.FleetRules;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.mock.MockServer;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@Tag("program:ps")
class BenchCommandTest {
  /** By default, each node touches 4 GiB of heap at its start, and optimizes code for minutes. */
  private static final List<String> NODE_JVM_OPTIONS =
      List.of(
          "-Xms512m",
          "-Xmx512m",
          "-XX:NewSize=128m",
          "-XX:MaxNewSize=128m",
          "-XX:TieredStopAtLevel=1");

  @TempDir Path directory;

  @Test
  void measuresAndVerifiesEachRateOnLocalCluster() {
    CommandRun run = runLocalBench("--rate=500,max");

    assertThat(run.exitStatus()).as(run.toString()).isZero();
    assertThat(run.parseJsonLines())
        .extracting(report -> report.get("rate").asString())
        .containsExactly("500", "max");
    for (JsonNode report : run.parseJsonLines()) {
      assertThat(report.get("verified").asBoolean()).isTrue();
      for (String field :
          List.of(
              "events_per_second",
              "commit_p99_ms",
              "call_free_commit_p99_ms",
              "emit_p99_ms",
              "cpu_us_per_event",
              "server_rss_mib")) {
        assertThat(report.get(field).asDouble()).as(field).isPositive();
      }
    }
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"java", "http"})
  void measuresAndVerifiesAnOverload(String clientInterface) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "overload",
                "--interface=" + clientInterface,
                "--handler-micros=1000",
                "--keys=500",
                "--clients=2",
                "--callers=64",
                "--warm-up=3",
                "--duration=2",
                "--max-backlog=2",
                "--data-directory=" + directory,
                "--json"));
    NODE_JVM_OPTIONS.forEach(option -> arguments.add("--server-jvm-option=" + option));

    CommandRun run = CommandRun.execute(new BenchCommand(), arguments.toArray(String[]::new));

    assertThat(run.exitStatus()).as(run.toString()).isZero();
    JsonNode report = run.parseJsonLines().getFirst();
    assertThat(report.get("verified").asBoolean()).isTrue();
    assertThat(report.get("failed_ping_count").asInt()).isZero();
    assertThat(report.get("capacity_events_per_second").asInt()).isPositive();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void runWhoseCallsWentElsewhereFailsWithoutFiguresAndIsNotRepeated() throws IOException {
    try (MockServer otherServices = MockServer.start(0, directory.resolve("other"), 1, Map.of());
        LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .nodeCount(1)
                .applicationProvider(WorkloadApplication.class)
                .applicationProperty(
                    FreightApplication.SERVICES_URL, otherServices.getUri().toString())
                .start()) {
      String[] arguments = {
        "--rate=500", "--service-port=0", "--addresses=" + cluster.getNode(1).getClientAddress()
      };
      CommandRun run = runBench(arguments);

      assertThat(run.exitStatus()).isEqualTo(1);
      JsonNode report = run.parseJsonLines().getLast();
      assertThat(report.get("verified").asBoolean()).isFalse();
      assertThat(report.has("events_per_second")).isFalse();
      assertThat(report.get("violations").get(0).asString()).contains("was never executed");
      assertThat(runBench(arguments).errorOutput()).contains("needs an empty cluster");
    }
  }

  @Test
  void generatorsShareTheRateAndReportTheSameMergedFigures() {
    int firstPort = LoopbackPorts.reserveRange(2);
    try (LocalCluster cluster =
        LocalCluster.builder(directory.resolve("cluster"))
            .nodeCount(1)
            .applicationProvider(WorkloadApplication.class)
            .applicationProperty(
                FreightApplication.SERVICES_URL,
                "http://127.0.0.1:%d,http://127.0.0.1:%d".formatted(firstPort, firstPort + 1))
            .start()) {
      List<CompletableFuture<CommandRun>> runs = new ArrayList<>();
      for (int index = 0; index < 2; index++) {
        String[] arguments = {
          "--rate=500",
          "--reminder-interval=10",
          "--generators=2",
          "--generator-index=" + index,
          "--service-port=" + (firstPort + index),
          "--addresses=" + cluster.getNode(1).getClientAddress()
        };
        runs.add(
            CompletableFuture.supplyAsync(() -> runBench(arguments), Thread.ofPlatform()::start));
      }
      CommandRun first = runs.getFirst().join();
      CommandRun second = runs.getLast().join();

      assertThat(first.exitStatus()).as(first.toString()).isZero();
      assertThat(second.parseJsonLines()).isEqualTo(first.parseJsonLines());
      // A tenth of 3 s at 500 events/s, less those of the hubs. Neither generator has so many.
      assertThat(first.parseJsonLines().getLast().get("fired_timer_count").asInt())
          .isBetween(120, 152);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "ndjson", "kafka"})
  void otherInterfacesKeepOrderOfEachKey(String clientInterface) {

    CommandRun run = runLocalBench("--rate=max", "--interface=" + clientInterface);

    assertThat(run.exitStatus()).as(run.toString()).isZero();
    assertThat(run.parseJsonLines().getLast().get("verified").asBoolean()).isTrue();
  }

  @Test
  void pipelinedEventsKeepOrderThroughRefusalsAndFailover() {
    CommandRun run =
        runLocalBench(
            "--rate=max",
            "--interface=http",
            "--kill-at=2",
            "--server-setting=limits.queued-input=16KiB");

    assertThat(run.exitStatus()).as(run.toString()).isZero();
    assertThat(run.parseJsonLines().getLast().get("verified").asBoolean()).isTrue();
  }

  @Test
  void variationsAndSecondaryLoadsAreVerified() {
    CommandRun run =
        runLocalBench(
            "--rate=500",
            "--padding=100",
            "--map-entries=20",
            "--send",
            "--call-async",
            "--producers-per-sender=5",
            "--state-reads=100",
            "--journal-reads=20",
            "--consumer-pause=1");

    assertThat(run.exitStatus()).as(run.toString()).isZero();
    JsonNode report = run.parseJsonLines().getLast();
    assertThat(report.get("verified").asBoolean()).isTrue();
    assertThat(report.get("state_read_count").asInt()).isEqualTo(300);
    assertThat(report.get("short_journal_read_count").asInt()).isPositive();
    assertThat(report.get("backlog_drain_ms").asInt()).isPositive();
  }

  @Test
  void fleetWorkloadIsMeasuredAndVerified() {
    CommandRun run =
        runLocalBench("--workload=fleet", "--rate=500", "--nominal-rate=3000", "--producers=10");

    assertThat(run.exitStatus()).as(run.toString()).isZero();
    JsonNode report = run.parseJsonLines().getLast();
    assertThat(report.get("verified_delivery_count").asInt()).isEqualTo(4);
    assertThat(report.get("verified_key_count").asInt()).isEqualTo(2_004);
    assertThat(report.get("fired_timer_count").asInt()).isPositive();
    assertThat(report.get("max_rss_mib_by_node").size()).isEqualTo(3);
  }

  @Test
  void securedFleetWithSeveralConsumersIsVerified() {
    CommandRun run =
        runLocalBench(
            "--workload=fleet",
            "--rate=500",
            "--producers=10",
            "--nodes=1",
            "--tls",
            "--consumers=3");

    assertThat(run.exitStatus()).as(run.toString()).isZero();
    JsonNode report = run.parseJsonLines().getLast();
    assertThat(report.get("verified").asBoolean()).isTrue();
    assertThat(report.get("max_rss_mib_by_node").size()).isEqualTo(1);
  }

  @Test
  void fleetGeneratorsWaitForGrowthAndVerifyTheWholeRun() {
    int firstPort = LoopbackPorts.reserveRange(2);
    try (LocalCluster cluster =
        LocalCluster.builder(directory.resolve("cluster"))
            .nodeCount(1)
            .partitionCount(2)
            .setting("cluster.rebalance-delay", "100ms")
            .jvmOptions(NODE_JVM_OPTIONS)
            .applicationProvider(FleetApplication.class)
            .applicationProperty(
                FleetApplication.RULES,
                new FleetRules(180_000, true, 8, false, 0, 2, 1, 0, 0).formatJson())
            .applicationProperty(
                FreightApplication.SERVICES_URL,
                "http://127.0.0.1:%d,http://127.0.0.1:%d".formatted(firstPort, firstPort + 1))
            .start()) {
      BiFunction<Integer, Integer, CommandRun> runGenerator =
          (index, nominalRate) ->
              runBench(
                  "--workload=fleet",
                  "--rate=500",
                  "--nominal-rate=" + nominalRate,
                  "--producers=10",
                  "--initial-keys=501",
                  "--grown-nodes=2",
                  "--generators=2",
                  "--generator-index=" + index,
                  "--service-port=" + (firstPort + index),
                  "--addresses=" + cluster.getNode(1).getClientAddress());
      assertThat(runGenerator.apply(0, 6_000).errorOutput())
          .contains("the nodes' property rules is");
      List<CompletableFuture<CommandRun>> runs =
          Stream.of(0, 1)
              .map(
                  index ->
                      CompletableFuture.supplyAsync(
                          () -> runGenerator.apply(index, 3_000), Thread.ofPlatform()::start))
              .toList();
      cluster.addNode("").start();
      CommandRun first = runs.getFirst().join();
      CommandRun second = runs.getLast().join();

      assertThat(first.exitStatus()).as(first.toString()).isZero();
      assertThat(second.parseJsonLines()).isEqualTo(first.parseJsonLines());
      JsonNode report = first.parseJsonLines().getLast();
      assertThat(report.get("verified_event_count").asInt()).isEqualTo(4_000);
      assertThat(report.get("verified_key_count").asInt())
          .isEqualTo(2_000 + report.get("verified_delivery_count").asInt());
      assertThat(runGenerator.apply(0, 3_000).errorOutput()).contains("needs an empty cluster");
    }
  }

  @Test
  void rulesArePrintedWithoutACluster() {
    CommandRun run =
        runBench(
            "--workload=fleet",
            "--rate=3000",
            "--generators=2",
            "--service-port=0",
            "--print-rules");

    assertThat(FleetRules.parseJson(run.parseJsonLines().getFirst().toString()))
        .isEqualTo(new FleetRules(180_000, true, 8, false, 0, 2, 1, 0, 0));
  }

  @Test
  void invalidOptionIsNamed() {
    assertThat(CommandRun.execute(new BenchCommand(), "--no-calls").errorOutput())
        .contains("--workload small excludes --no-calls");
    assertThat(CommandRun.execute(new BenchCommand(), "--workload=fleet", "--send").errorOutput())
        .contains("--workload fleet excludes --send");
    assertThat(
            CommandRun.execute(new BenchCommand(), "--workload=fleet", "--rate=1,max")
                .errorOutput())
        .contains("needs --nominal-rate");
    assertThat(CommandRun.execute(new BenchCommand(), "--rate=0").errorOutput())
        .contains("rate '0' must be max");
    assertThat(CommandRun.execute(new BenchCommand(), "--duration=0").errorOutput())
        .contains("--duration is 0");
    assertThat(CommandRun.execute(new BenchCommand(), "--keys=5").exitStatus()).isNotZero();
  }

  private CommandRun runLocalBench(String... extraArguments) {
    Stream<String> nodeArguments = NODE_JVM_OPTIONS.stream().map("--server-jvm-option="::concat);
    return runBench(Stream.concat(nodeArguments, Stream.of(extraArguments)).toArray(String[]::new));
  }

  private CommandRun runBench(String... extraArguments) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--json",
                "--seed=1",
                "--keys=2000",
                "--in-flight=500",
                "--warm-up=1",
                "--duration=3",
                "--data-directory=" + directory));
    arguments.addAll(List.of(extraArguments));
    return CommandRun.execute(new BenchCommand(), arguments.toArray(String[]::new));
  }
}
