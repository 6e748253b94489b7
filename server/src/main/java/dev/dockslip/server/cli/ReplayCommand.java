package dev.dockslip.server.cli;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.engine.replay.ReplayResult;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.config.ApplicationSource;
import dev.dockslip.server.journal.ClusterReplay;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** Checks a build of the application against the cluster's history. */
@Command(
    name = "replay",
    description = "Run a jar's handlers over recorded invocations, and show the first difference.")
final class ReplayCommand extends AdminCommand {
  private static final int DIFFERENCE_EXIT_CODE = 3;

  record Difference(
      long invocationId,
      String time,
      String input,
      String aspect,
      String recorded,
      String replayed) {}

  record KeyResult(
      String keyType,
      String key,
      int matchedCount,
      int unknownStateCount,
      int skippedCount,
      int reorderedCount,
      @Nullable Difference difference) {}

  record Result(int differingKeyCount, List<KeyResult> keys) {}

  @Parameters(index = "0", arity = "0..1", paramLabel = "TYPE", description = "The key type.")
  @Nullable String keyType;

  @Parameters(index = "1", arity = "0..1", paramLabel = "KEY", description = "The key.")
  @Nullable String key;

  @Option(
      names = "--sample",
      paramLabel = "COUNT",
      description = "Instead of one key, replay this many recently invoked keys.")
  @Nullable Integer sampleSize;

  @Option(names = "--app", required = true, paramLabel = "JAR", description = "The application.")
  @Nullable Path jar;

  @Option(
      names = "--provider",
      paramLabel = "CLASS",
      description = "The ApplicationProvider, unless the jar declares exactly one.")
  @Nullable String providerClass;

  @Option(
      names = "--property",
      paramLabel = "NAME=VALUE",
      description = "A property for the ApplicationProvider.")
  Map<String, String> properties = new LinkedHashMap<>();

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "The newest records of each key to read (default: ${DEFAULT-VALUE}).")
  int limit = 10_000;

  private int differingKeyCount;

  @Override
  void execute(DockslipClient client) {
    if (sampleSize == null ? key == null : keyType != null || sampleSize < 1) {
      throw new ParameterException(
          output.command.commandLine(),
          "Expected either TYPE and KEY, or --sample with a positive COUNT");
    }
    ClusterReplay replay =
        new ClusterReplay(
            client,
            new ApplicationSource(jar, List.of(), providerClass, properties).loadApplication());
    List<Response.KeyName> keys =
        sampleSize != null
            ? replay.sampleKeys(sampleSize)
            : List.of(new Response.KeyName(requireNonNull(keyType), requireNonNull(key)));

    List<KeyResult> results = new ArrayList<>();
    List<String> lines = new ArrayList<>();
    for (Response.KeyName name : keys) {
      ReplayResult result = replay.replayKey(name, limit);
      results.add(convertResult(name, result));
      if (result.difference() != null) {
        differingKeyCount++;
        lines.add(
            name.keyType()
                + "/"
                + name.key()
                + ": "
                + result.difference().formatLines().getFirst());
        lines.addAll(result.difference().formatLines().stream().skip(1).toList());
      }
    }
    int matchedCount = results.stream().mapToInt(KeyResult::matchedCount).sum();
    int unknownStateCount = results.stream().mapToInt(KeyResult::unknownStateCount).sum();
    int skippedCount = results.stream().mapToInt(KeyResult::skippedCount).sum();
    int reorderedCount = results.stream().mapToInt(KeyResult::reorderedCount).sum();
    if (matchedCount + differingKeyCount == 0) {
      throw new IllegalArgumentException(
          "no record could be checked: %d depend on state that is no longer known, %d were skipped by an operator, and %d have a set in the order of data format 1"
              .formatted(unknownStateCount, skippedCount, reorderedCount));
    }
    lines.add(
        "%d of %d keys differ; %d records match"
            .formatted(differingKeyCount, keys.size(), matchedCount));
    if (unknownStateCount > 0) {
      lines.add(
          "Not checked: %d records that depend on state from before the oldest record that was read"
              .formatted(unknownStateCount));
    }
    if (skippedCount > 0) {
      lines.add("Not checked: %d records that an operator skipped".formatted(skippedCount));
    }
    if (reorderedCount > 0) {
      lines.add(
          "Not checked: %d records that differ only in the order of a set or map, which data format 1 did not sort"
              .formatted(reorderedCount));
    }
    output.printResult(new Result(differingKeyCount, results), lines);
  }

  @Override
  public int getExitCode() {
    return differingKeyCount > 0 ? DIFFERENCE_EXIT_CODE : 0;
  }

  private static KeyResult convertResult(Response.KeyName name, ReplayResult result) {
    ReplayResult.Difference difference = result.difference();
    return new KeyResult(
        name.keyType(),
        name.key(),
        result.matchedCount(),
        result.unknownStateCount(),
        result.skippedCount(),
        result.reorderedCount(),
        difference == null
            ? null
            : new Difference(
                difference.invocationId(),
                difference.time().toString(),
                difference.input(),
                difference.aspect().name().toLowerCase(Locale.ROOT),
                difference.recorded(),
                difference.replayed()));
  }
}
