package dev.dockslip.verification.architecture;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** No single machine's wall clock may decide anything, so every read of one needs a reason here. */
class WallClockTest {
  private static final String ROOT_PACKAGE = "dev.dockslip.";
  private static final List<String> MODULES =
      List.of(
          "api", "protocol", "client", "raft", "storage", "engine", "archive", "server", "kafka");

  private static final Pattern WALL_CLOCK =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.currentTimeMillis\\(\\)",
              "java\\.time\\.\\w+\\.now\\(.*",
              "java\\.time\\.(Clock|InstantSource)\\.(system\\w*|tick\\w+|instant|millis)\\(.*",
              "java\\.util\\.(Date|GregorianCalendar)\\.<init>\\(\\)",
              "java\\.util\\.Calendar\\.getInstance\\(.*",
              "dev\\.dockslip\\..*Environment\\.wallClockNanos\\(\\)"));

  private static final String SAMPLE = "a sample, of which a majority decides";
  private static final String NEW_ID =
      "starts a range of ids, which is advanced past the known ones";
  private static final String OPERATOR = "the operator's clock, which is compared with the nodes'";
  private static final String LABEL = "only labels output";
  private static final String SOURCE = "passes the clock on, without reading it";

  private static final Map<String, String> REASONS_BY_METHOD =
      Map.ofEntries(
          entry("client.RecoveryOptions.createRequest", OPERATOR),
          entry("engine.Node.<init>", "passes the clock on, and expires its own old crashes"),
          entry("engine.Node.enableHandlerWarmUp", "the time of runs whose results are discarded"),
          entry("engine.replication.HostContext.<init>", NEW_ID),
          entry("engine.replication.InboundLink.sendPong", SAMPLE),
          entry(
              "engine.replication.ReplicationHost.answerQuery",
              "compared with the operator's clock"),
          entry("engine.replication.ReplicationHost.tick", SAMPLE),
          entry("server.DataDirectory.markRestored", NEW_ID),
          entry("server.ClusterRestore.createPlan", NEW_ID),
          entry("server.ClusterRestore.previewPlan", NEW_ID),
          entry("server.DockslipServer.start", SOURCE),
          entry(
              "server.DockslipServer.createEnvironment", "passes the clock on, and dates a crash"),
          entry("server.DeletedDataPurge.<init>", "measures the downtime; a future time is due"),
          entry("server.DeletedDataPurge.saveProgress", "lets the next start measure the downtime"),
          entry("server.DeletedDataPurge.poll", LABEL),
          entry(
              "server.cli.BackupCommands$ArchiveCommand.listCurrentTimes",
              "used only if it is safer than the majority's time"),
          entry("server.cli.RecoverCommand.describePlan", LABEL),
          entry("server.cli.RecoverCommand.execute", OPERATOR),
          entry("server.cli.RecoverCommand.waitUntilServing", OPERATOR),
          entry("server.cluster.LocalCluster.startAndRecover", OPERATOR),
          entry("server.containment.CrashReport.<init>", "compared with a local file's time"),
          entry("server.logging.JsonLogger.writeLine", LABEL),
          entry(
              "server.security.CertificateAuthority.createBuilder",
              "a validity with a tolerance, which TLS requires"),
          entry("server.security.TlsSecurity.applyCertificates", "only logs a warning"),
          entry("server.security.TlsSecurity.schedulePoll", "only affects the choice of leaders"),
          entry("server.tracing.SpanExport.exportInvocation", LABEL),
          entry("storage.state.StoreRepair.createCorruptPath", LABEL));

  @Test
  void onlyTheListedMethodsReadTheWallClock() {
    List<String> methods =
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages(MODULES.stream().map(module -> ROOT_PACKAGE + module).toList())
                .stream()
                .flatMap(type -> type.getCodeUnitAccessesFromSelf().stream())
                .filter(access -> WALL_CLOCK.matcher(access.getTarget().getFullName()).matches())
                .map(WallClockTest::getMethodName)
                .distinct()
                .toList();

    assertThat(methods)
        .as("readers of the wall clock; use ClockBounds or the monotonic clock instead")
        .isNotEmpty()
        .isSubsetOf(REASONS_BY_METHOD.keySet());
  }

  private static String getMethodName(JavaAccess<?> access) {
    return access.getOriginOwner().getName().substring(ROOT_PACKAGE.length())
        + "."
        + access.getOrigin().getName();
  }
}
