package dev.dockslip.benchmarks;

import static dev.dockslip.benchmarks.load.OptionRanges.checkRange;

import dev.dockslip.benchmarks.fleet.FleetOptions;
import dev.dockslip.benchmarks.fleet.FleetWorkload;
import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.benchmarks.secondary.SecondaryOptions;
import dev.dockslip.benchmarks.workload.Distribution;
import dev.dockslip.benchmarks.workload.GeneratorId;
import dev.dockslip.benchmarks.workload.Variation;
import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.server.cli.ClientOptions;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options of {@link BenchCommand}. */
final class BenchOptions {
  /** The application and its events. */
  enum WorkloadKind {
    SMALL,
    FLEET
  }

  /** How events reach the cluster. */
  enum ClientInterface {
    JAVA,
    JAVA_SINGLE,
    HTTP,
    NDJSON,
    KAFKA
  }

  /** A cluster that already runs the workload's application. */
  static final class Remote extends ClientOptions {
    @Option(
        names = "--addresses",
        split = ",",
        paramLabel = "HOST:PORT",
        description = "Client addresses of an empty cluster that runs the workload's application.")
    List<String> addresses = List.of();

    @Option(
        names = "--http-urls",
        split = ",",
        paramLabel = "URL",
        description = "The nodes' HTTP URLs, for --interface http or ndjson.")
    List<URI> httpUrls = List.of();

    @Option(
        names = "--service-port",
        required = true,
        description = "The port of the mock service; the nodes' services.url must lead to it.")
    int servicePort;

    @Option(
        names = "--service-host",
        description =
            "The address of this machine on which the mock service listens, without authentication (default: loopback).")
    InetAddress serviceHost = InetAddress.getLoopbackAddress();

    @Option(
        names = "--generators",
        paramLabel = "N",
        description =
            "The processes that generate the load together, each with the same options (default: 1).")
    int generatorCount = 1;

    @Option(
        names = "--generator-index",
        paramLabel = "N",
        description = "The index of this one, from 0, and of its mock service in services.url.")
    int generatorIndex;
  }

  static final class RateConverter implements CommandLine.ITypeConverter<Rate> {
    @Override
    public Rate convert(String text) {
      try {
        return Rate.parse(text);
      } catch (IllegalArgumentException exception) {
        throw new TypeConversionException(exception.getMessage());
      }
    }
  }

  /** The options, besides the {@link SecondaryOptions}, that only the small workload has. */
  private static final List<String> SMALL_WORKLOAD_OPTIONS =
      List.of(
          "--interface",
          "--producers-per-sender",
          "--batches-in-flight",
          "--always-call",
          "--padding",
          "--map-entries",
          "--send",
          "--call-async",
          "--reminder-interval");

  @Option(
      names = "--workload",
      description =
          "small, or fleet with its larger state, firings, texts and turnover (default: small).")
  WorkloadKind workloadKind = WorkloadKind.SMALL;

  @Option(names = "--distribution", description = "uniform, skewed or hub (default: skewed).")
  Distribution distribution = Distribution.SKEWED;

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "N|max",
      converter = RateConverter.class,
      description = "Events per second. Several rates run in turn on one cluster (default: max).")
  List<Rate> rates = List.of(Rate.MAX);

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The measured time of each rate (default: ${DEFAULT-VALUE}).")
  int durationSeconds = 60;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "The unmeasured time before it (default: ${DEFAULT-VALUE}).")
  int warmUpSeconds = 15;

  @Option(
      names = "--keys",
      paramLabel = "N",
      description =
          "The keys, all of which are preloaded; hub has one (default: ${DEFAULT-VALUE}, or "
              + FleetWorkload.DEFAULT_KEY_COUNT
              + " for fleet).")
  int keyCount = Workload.DEFAULT_KEY_COUNT;

  @Option(names = "--seed", description = "The seed of the events (default: a new one).")
  long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--interface",
      description =
          "How events are submitted: java (the default), java_single or http for a request each, ndjson for batches, or kafka from topic to topic.")
  ClientInterface clientInterface = ClientInterface.JAVA;

  @Option(
      names = "--senders",
      paramLabel = "N",
      description =
          "Sending threads, each with its own client and partitions (default: ${DEFAULT-VALUE}).")
  int senderCount = 3;

  @Option(
      names = "--producers-per-sender",
      paramLabel = "N",
      description =
          "Named producers of each sender, with --interface java or ndjson (default: ${DEFAULT-VALUE}).")
  int producersPerSender = 1;

  @Option(
      names = "--batches-in-flight",
      paramLabel = "N",
      description =
          "Pipelined requests of each producer with --interface ndjson (default: ${DEFAULT-VALUE}).")
  int batchesInFlight = 32;

  @Option(
      names = "--in-flight",
      paramLabel = "N",
      description =
          "Unacknowledged events at --rate max and in the preload (default: ${DEFAULT-VALUE}).")
  int inFlightCount = 50_000;

  @Option(
      names = "--client-cores",
      paramLabel = "LIST",
      description =
          "Pins the generator, consumer and mock service, as in 8-15 (default: no pinning).")
  @Nullable String clientCores;

  @Option(
      names = "--server-cores",
      paramLabel = "LIST",
      description =
          "Pins the nodes together, as in 0-7, or each by itself, as in 0-1/2-3/4-5 (default: the generator's cores).")
  @Nullable String serverCores;

  @Option(names = "--nodes", paramLabel = "N", description = "The local nodes (default: 3).")
  @Nullable Integer nodeCount;

  @Option(
      names = "--tls",
      description = "Secures the local cluster, for --interface java or java_single.")
  boolean usesTls;

  @Option(
      names = "--system-calls",
      description =
          "Counts the local nodes' system calls with Linux's perf, which slows each call slightly.")
  boolean countsSystemCalls;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "The partitions of the local cluster (default: the server's).")
  @Nullable Integer partitionCount;

  @Option(
      names = "--base-port",
      description = "The first of the local nodes' ports (default: free ones).")
  @Nullable Integer basePort;

  @Option(
      names = "--server-jvm-option",
      paramLabel = "OPTION",
      description = "An option for the nodes' JVMs, such as a profiler's agent. Repeatable.")
  List<String> serverJvmOptions = new ArrayList<>();

  @Option(
      names = "--server-setting",
      paramLabel = "NAME=VALUE",
      description = "A setting of every local node. Repeatable.")
  Map<String, String> serverSettings = new TreeMap<>();

  @Option(
      names = "--data-directory",
      paramLabel = "DIRECTORY",
      description =
          "Holds the run's temporary directory, so its disk is the one measured (default: ${DEFAULT-VALUE}).")
  Path dataDirectory = Path.of(System.getProperty("dockslip.home", "."), "target");

  @Option(
      names = "--kill-at",
      paramLabel = "SECONDS",
      description =
          "Kills a node this long after the preload, and restarts it 5 s later. Reports the failover and the time until it is ready. CPU is then not measured.")
  @Nullable Integer killSeconds;

  @Option(
      names = "--outage",
      paramLabel = "SECONDS",
      description =
          "Makes --kill-at kill all nodes of the fleet workload for this long. The timers of --timer-burst are due meanwhile.")
  int outageSeconds;

  @Option(
      names = "--timer-burst",
      paramLabel = "N",
      description =
          "Makes a timer on each of N more keys due at the end of the first warm-up. Prints the time until all have fired.")
  @Nullable Integer burstTimerCount;

  @CommandLine.Mixin Variation variation = new Variation();

  @CommandLine.Mixin SecondaryOptions secondary = new SecondaryOptions();

  @Option(names = "--json", description = "Prints one JSON object per rate instead of the table.")
  boolean printsJson;

  @ArgGroup(validate = false, heading = "%nFleet workload:%n")
  FleetOptions fleet = new FleetOptions();

  @ArgGroup(exclusive = false, heading = "%nRemote cluster:%n")
  @Nullable Remote remote;

  int fleetTimersPerKey = FleetWorkload.DEFAULT_TIMERS_PER_KEY;

  /**
   * Applies the defaults of the selected workload.
   *
   * @throws IllegalArgumentException if {@code parsed} has an option of the other workload
   */
  void selectWorkload(CommandLine.ParseResult parsed) {
    if (workloadKind == WorkloadKind.SMALL) {
      rejectOptions(parsed, listOptionNames(new FleetOptions()));
      return;
    }
    rejectOptions(parsed, SMALL_WORKLOAD_OPTIONS);
    if (burstTimerCount != null && outageSeconds == 0) {
      throw new IllegalArgumentException(
          "--workload fleet excludes --timer-burst without --outage");
    }
    rejectOptions(parsed, listOptionNames(new SecondaryOptions()));
    if (distribution == Distribution.HUB) {
      throw new IllegalArgumentException("--workload fleet excludes --distribution hub");
    }
    keyCount = parsed.matchedOptionValue("--keys", FleetWorkload.DEFAULT_KEY_COUNT);
    fleetTimersPerKey = parsed.matchedOptionValue("--timers-per-key", fleetTimersPerKey);
    checkRange("--timers-per-key", fleetTimersPerKey, 2, FleetWorkload.MAX_TIMERS_PER_KEY);
    if (remote == null && fleet.getGrownNodeCount() > 0) {
      throw new IllegalArgumentException("--grown-nodes needs a remote cluster");
    }
    fleet.validate(rates, senderCount * getGeneratorId().count(), keyCount);
  }

  GeneratorId getGeneratorId() {
    return remote == null
        ? GeneratorId.SINGLE
        : new GeneratorId(remote.generatorIndex, remote.generatorCount);
  }

  String getWorkloadName() {
    return workloadKind.name().toLowerCase(Locale.ROOT);
  }

  /** Throws {@link IllegalArgumentException}, naming the option, if the values are invalid. */
  void validate() {
    variation.validate();
    secondary.validate(rates, durationSeconds);
    checkRange("--producers-per-sender", producersPerSender, 1, 100_000);
    checkRange("--duration", durationSeconds, 1, 86_400);
    checkRange("--outage", outageSeconds, 0, 86_400);
    if (outageSeconds > 0 && (killSeconds == null || workloadKind != WorkloadKind.FLEET)) {
      throw new IllegalArgumentException("--outage needs --kill-at and --workload fleet");
    }
    checkRange("--warm-up", warmUpSeconds, 0, 86_400);
    checkRange("--keys", keyCount, Workload.HUB_KEY_COUNT + 1, Workload.MAX_KEY_COUNT);
    checkRange("--batches-in-flight", batchesInFlight, 1, 256);
    checkRange("--senders", senderCount, 1, 64);
    checkRange("--in-flight", inFlightCount, 1, 1_000_000);
    if (remote != null) {
      checkRange(
          "--generators",
          remote.generatorCount,
          1,
          clientInterface == ClientInterface.JAVA ? 256 : 1);
      checkRange("--generator-index", remote.generatorIndex, 0, remote.generatorCount - 1);
    }
    long fixedRateSum = rates.stream().mapToLong(Rate::eventsPerSecond).sum();
    checkRange(
        "a generator's event count from --rate, --warm-up, --duration and --keys",
        (fixedRateSum * (warmUpSeconds + durationSeconds) + keyCount) / getGeneratorId().count(),
        1,
        Integer.MAX_VALUE);
    if (remote != null
        && remote.httpUrls.isEmpty()
        && (clientInterface == ClientInterface.HTTP || clientInterface == ClientInterface.NDJSON)) {
      throw new IllegalArgumentException("--addresses needs --http-urls for this --interface");
    }
    boolean usesJavaClient =
        clientInterface == ClientInterface.JAVA || clientInterface == ClientInterface.JAVA_SINGLE;
    if (usesTls && (!usesJavaClient || killSeconds != null)) {
      throw new IllegalArgumentException(
          "--tls needs --interface java or java_single, and excludes --kill-at");
    }
    boolean hasLocalOption =
        serverCores != null
            || nodeCount != null
            || usesTls
            || countsSystemCalls
            || partitionCount != null
            || basePort != null
            || killSeconds != null
            || !serverJvmOptions.isEmpty()
            || !serverSettings.isEmpty();
    if (remote != null && hasLocalOption) {
      throw new IllegalArgumentException(
          "--addresses excludes --nodes, --tls, --system-calls, --partitions, --base-port, --kill-at and the --server options");
    }
  }

  /** Describes the options on which all generators of a run must agree. */
  String describeLoad() {
    return "%s on %d keys at %s for %d + %d s from %d generators, %s"
        .formatted(
            distribution,
            keyCount,
            rates,
            warmUpSeconds,
            durationSeconds,
            getGeneratorId().count(),
            variation);
  }

  private void rejectOptions(CommandLine.ParseResult parsed, Collection<String> names) {
    for (String name : names) {
      if (parsed.hasMatchedOption(name)) {
        throw new IllegalArgumentException("--workload " + getWorkloadName() + " excludes " + name);
      }
    }
  }

  private static Set<String> listOptionNames(Object options) {
    return CommandSpec.forAnnotatedObject(options).optionsMap().keySet();
  }
}
