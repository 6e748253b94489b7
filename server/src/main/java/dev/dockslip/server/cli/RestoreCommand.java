package dev.dockslip.server.cli;

import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.server.ClusterRestore;
import dev.dockslip.server.config.ArchiveSettings;
import dev.dockslip.server.config.ServerConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Founds a cluster from an archive. */
@Command(
    name = "restore",
    sortOptions = false,
    description = {
      "Write the empty data directories of a new cluster from an archive, in place of 'bootstrap'.",
      "Run it once without --plan, and then with the plan that it prints on the other machines. Start no node before all are restored."
    })
final class RestoreCommand implements Callable<Integer> {
  /** Accepts a space for the T, and any letter case. A time without an offset is ambiguous. */
  static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        return OffsetDateTime.parse(text.strip().replaceFirst(" ", "T")).toInstant();
      } catch (DateTimeParseException _) {
        throw new TypeConversionException(
            "'%s' is not a time with an offset, such as 2027-01-31T14:05:00Z or 2027-01-31T15:05:00+01:00"
                .formatted(text));
      }
    }
  }

  static final class TimelineConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      if (!text.matches("\\p{XDigit}{1,16}")) {
        throw new TypeConversionException(
            "'%s' is not an id of 16 hexadecimal digits".formatted(text));
      }
      return HexFormat.fromHexDigitsToLong(text);
    }
  }

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The configuration file of a node on this machine. Repeatable.")
  List<Path> configurationFiles = new ArrayList<>();

  @Option(
      names = "--time",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description =
          "Restore the state at this time, such as 2027-01-31T14:05:00Z (default: the latest).")
  @Nullable Instant time;

  @Option(
      names = "--from",
      paramLabel = "URI",
      description =
          "The archive to read (default: archive.uri). Nothing is written to another one.")
  @Nullable String source;

  @Option(
      names = "--timeline",
      paramLabel = "ID",
      converter = TimelineConverter.class,
      description = "The timeline to read (default: the last one that had started by that time).")
  @Nullable Long timelineId;

  @Option(
      names = "--plan",
      paramLabel = "ID",
      converter = TimelineConverter.class,
      description = "Follow the plan that an earlier run has printed.")
  @Nullable Long planId;

  @Option(
      names = "--dry-run",
      description = "Read and check every object, print what would be restored, and write nothing.")
  boolean isDryRun;

  @Option(
      names = "--accept-other-application",
      description = "Restore although application.jar is not the version that was deployed last.")
  boolean acceptsOtherApplication;

  @Option(
      names = "--max-lost-calls",
      paramLabel = "COUNT",
      description =
          "Print at most this many lost calls (default: ${DEFAULT-VALUE}). The keys of all are paused.")
  int maxLostCallCount = RestoreReport.DEFAULT_MAX_LOST_CALL_COUNT;

  @Mixin OutputFormat output = new OutputFormat();

  @Override
  public Integer call() throws IOException {
    if (planId != null && (time != null || source != null || timelineId != null)) {
      throw new IllegalArgumentException(
          "--plan cannot be combined with --time, --from or --timeline, which the plan has fixed");
    }
    if (maxLostCallCount < 0) {
      throw new IllegalArgumentException(
          "--max-lost-calls is %d; expected at least 0".formatted(maxLostCallCount));
    }
    List<ServerConfiguration> configurations =
        configurationFiles.stream().map(ServerConfiguration::load).toList();
    RestoreTarget target =
        new RestoreTarget(
            source == null ? null : ArchiveSettings.parseLocation(source, Path.of("")),
            timelineId,
            time);
    try (ClusterRestore restore = new ClusterRestore(configurations.getFirst())) {
      if (acceptsOtherApplication) {
        restore.acceptOtherApplication();
      }
      RestorePlan plan =
          planId != null
              ? restore.loadPlan(planId)
              : isDryRun ? restore.previewPlan(target) : restore.createPlan(target, configurations);
      RestoreReport report =
          RestoreReport.create(
              restore, plan, /* isStored= */ planId != null || !isDryRun, maxLostCallCount);
      List<String> lines = new ArrayList<>(report.formatLines());
      if (isDryRun) {
        restore.checkPlanFits(plan, configurations);
        restore.verifyPlan(plan, configurations.getFirst().workerThreadCount());
        lines.add("Every object that the restore reads is intact.");
      } else {
        for (ServerConfiguration configuration : configurations) {
          output.printProgress(
              "Restoring node %d by plan %s".formatted(configuration.nodeId(), report.plan()));
          restore.restoreNode(plan, configuration);
        }
        lines.add(
            "Restore each other node with: dockslip restore --config FILE --plan " + report.plan());
        lines.add("Then start all nodes, and continue with docs/backup.md#restoring.");
      }
      output.printResult(report, lines);
    }
    return 0;
  }

  /** Returns what option {@code --restore-from} adds to the {@code settings} of a new cluster. */
  static Map<String, String> findClusterSettings(String source, Map<String, String> settings)
      throws IOException {
    if (!settings.containsKey("archive.uri")) {
      throw new IllegalArgumentException(
          "--restore-from needs --archive: the same URI to replace the cluster in it, or another one for a drill");
    }
    return ClusterRestore.findClusterSettings(
        ArchiveSettings.create(source, settings), settings.get("cluster.id"));
  }
}
