package dev.dockslip.server.cli;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.maintenance.ArchiveExpiry;
import dev.dockslip.archive.maintenance.ArchiveVerifier;
import dev.dockslip.archive.restore.TimelineHistory;
import dev.dockslip.archive.store.ObjectStore;
import dev.dockslip.server.config.ArchiveSettings;
import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.config.ServerConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Commands that work on an archive directly, whether or not its cluster runs. */
@Command(
    name = "backup",
    description = "Check the archive, or delete its old objects.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {BackupCommands.Verify.class, BackupCommands.Expire.class})
final class BackupCommands {
  private BackupCommands() {}

  abstract static class ArchiveCommand implements Callable<Integer> {
    @Option(
        names = "--config",
        required = true,
        paramLabel = "FILE",
        description = "The configuration file of any node.")
    Path configurationFile = Path.of("");

    @Mixin OutputFormat output = new OutputFormat();

    @Nullable Duration erasureDeadline;

    @Override
    public Integer call() throws IOException {
      ServerConfiguration configuration = ServerConfiguration.load(configurationFile);
      erasureDeadline = configuration.nodeSettings().erasureDeadline();
      ArchiveSettings settings = configuration.archive();
      if (settings == null) {
        throw new ConfigurationException("setting archive.uri is missing in " + configurationFile);
      }
      try (ObjectStore store = chooseArchive(settings).openStore();
          ExecutorService readExecutor = Executors.newCachedThreadPool();
          ExecutorService partitionExecutor =
              Executors.newFixedThreadPool(configuration.workerThreadCount())) {
        return runCommand(
            new Archive(store, configuration.placement().clusterId()),
            partitionExecutor,
            readExecutor);
      }
    }

    ArchiveSettings chooseArchive(ArchiveSettings configured) {
      return configured;
    }

    /**
     * Returns this machine's time, which may be wrong, and the majority's time of the last upload,
     * which may be long ago. Each decision takes the safer one.
     */
    static List<Instant> listCurrentTimes(Archive archive) throws IOException {
      return List.of(
          Instant.now(),
          Instant.ofEpochMilli(
              TimelineHistory.findLastUploadMillis(archive, archive.findLastTimelineId())));
    }

    /** Returns the exit status. */
    abstract int runCommand(Archive archive, Executor partitionExecutor, Executor readExecutor)
        throws IOException;
  }

  @Command(
      name = "verify",
      description = "Read every object, and check that the latest point can be restored.")
  static final class Verify extends ArchiveCommand {
    @Option(
        names = "--from",
        paramLabel = "URI",
        description = "The archive to read, such as a replicated bucket (default: archive.uri).")
    @Nullable String source;

    @Override
    ArchiveSettings chooseArchive(ArchiveSettings configured) {
      return source == null
          ? configured
          : configured.withLocation(ArchiveSettings.parseLocation(source, Path.of("")));
    }

    @Override
    int runCommand(Archive archive, Executor partitionExecutor, Executor readExecutor)
        throws IOException {
      ArchiveVerifier.Report report =
          ArchiveVerifier.verifyArchive(
              archive,
              erasureDeadline == null
                  ? Instant.MIN
                  : Collections.max(listCurrentTimes(archive)).minus(erasureDeadline),
              partitionExecutor,
              readExecutor);
      List<String> lines = new ArrayList<>(report.problems());
      lines.add(
          "Objects read: %d. Problems: %d."
              .formatted(report.objectCount(), report.problems().size()));
      lines.add(
          report.restorableUntil() == null
              ? "The latest point cannot be restored."
              : "A restore keeps everything before %s.".formatted(report.restorableUntil()));
      output.printResult(report, lines);
      return report.problems().isEmpty() ? 0 : 1;
    }
  }

  @Command(
      name = "expire",
      sortOptions = false,
      description = "Delete the objects that only older restore points and journal records need.")
  static final class Expire extends ArchiveCommand {
    record Result(String keptFrom, int objectCount, boolean deleted) {}

    @Option(
        names = "--keep-days",
        paramLabel = "DAYS",
        description = "Keep every point and record of the last DAYS days.")
    @Nullable Integer keptDayCount;

    @Option(
        names = "--keep-from",
        paramLabel = "TIME",
        converter = RestoreCommand.TimeConverter.class,
        description = "Keep those from this time on, such as 2027-01-31T14:05:00Z.")
    @Nullable Instant keptTime;

    @Option(names = "--dry-run", description = "Count the objects, and delete nothing.")
    boolean isDryRun;

    @Override
    int runCommand(Archive archive, Executor partitionExecutor, Executor readExecutor)
        throws IOException {
      Instant time = computeKeptTime(archive);
      List<String> names =
          ArchiveExpiry.listExpiredObjects(archive, time, partitionExecutor, readExecutor);
      if (!isDryRun) {
        archive.deleteObjects(names);
      }
      output.printResult(
          new Result(time.toString(), names.size(), !isDryRun),
          List.of(
              "%s %d objects that nothing from %s on needs."
                  .formatted(isDryRun ? "Found" : "Deleted", names.size(), time)));
      return 0;
    }

    private Instant computeKeptTime(Archive archive) throws IOException {
      List<Instant> currentTimes = listCurrentTimes(archive);
      if (keptTime != null && keptDayCount == null) {
        if (keptTime.isAfter(Collections.max(currentTimes))) {
          throw new IllegalArgumentException("--keep-from %s is in the future".formatted(keptTime));
        }
        return keptTime;
      }
      if (keptTime != null || keptDayCount == null) {
        throw new IllegalArgumentException("expected either --keep-days or --keep-from");
      }
      if (keptDayCount < 1) {
        throw new IllegalArgumentException(
            "--keep-days is %d, expected at least 1".formatted(keptDayCount));
      }
      return Collections.min(currentTimes).minus(Duration.ofDays(keptDayCount));
    }
  }
}
