package dev.dockslip.server.cli;

import dev.dockslip.api.Application;
import dev.dockslip.server.DockslipServer;
import dev.dockslip.server.application.ApplicationClassLoader;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.containment.AbortHandler;
import dev.dockslip.server.containment.RunningInputs;
import dev.dockslip.server.containment.StopError;
import dev.dockslip.server.containment.ThrashingDetector;
import dev.dockslip.server.logging.AsyncStandardError;
import dev.dockslip.server.startup.AotCacheBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that work on one node's configuration and data directory. */
final class NodeCommands {
  private NodeCommands() {}

  abstract static class NodeCommand implements Callable<Integer> {
    @Option(
        names = "--config",
        required = true,
        paramLabel = "FILE",
        description = "The node's configuration file.")
    Path configurationFile = Path.of("");

    @CommandLine.Mixin OutputFormat output = new OutputFormat();

    void printResult(String message) {
      output.printResult(Map.of("result", message), List.of(message));
    }

    abstract void run(ServerConfiguration configuration) throws IOException, InterruptedException;

    @Override
    public Integer call() throws IOException, InterruptedException {
      run(ServerConfiguration.load(configurationFile));
      return 0;
    }
  }

  @Command(name = "server", description = "Run one node until it is terminated.")
  static final class Server extends NodeCommand {
    @Override
    void run(ServerConfiguration configuration) throws IOException, InterruptedException {
      Thread.setDefaultUncaughtExceptionHandler(Server::handleUncaughtFailure);
      AbortHandler.installHandler();
      Application application =
          configuration.application().loadApplication(ApplicationClassLoader.createForClassPath());
      DockslipServer server = DockslipServer.start(configuration, application);
      TerminationSignals.runBeforeExit(
          () -> {
            server.close();
            AsyncStandardError.awaitDrained();
          });
      Runtime.getRuntime().addShutdownHook(new Thread(() -> handleExit(server), "shutdown"));
      ThrashingDetector.startThread(Server::haltForExhaustedHeap);
      AotCacheBuilder.startIfRequested();
      printResult("Started the node of " + configurationFile);
      Thread.currentThread().join();
    }

    /** A thread of the node that has run out of memory may have left its state half changed. */
    private static void handleUncaughtFailure(Thread thread, Throwable failure) {
      boolean isLogged = false;
      boolean isFatal = failure instanceof OutOfMemoryError;
      try {
        isFatal = isFatal && !isApplicationFailure(thread, failure);
        if (isFatal) {
          RunningInputs.getLatestOpened().recordFailure(failure);
        }
        LoggerFactory.getLogger(DockslipServer.class)
            .error("Thread {} failed", thread.getName(), failure);
        isLogged = true;
      } finally {
        if (isFatal) {
          try {
            if (!isLogged) {
              AsyncStandardError.reportOutOfMemory();
            }
            AsyncStandardError.awaitDrained();
          } finally {
            Runtime.getRuntime().halt(DockslipServer.FATAL_EXIT_STATUS);
          }
        }
      }
    }

    /**
     * After a signal, the node is closed already. Otherwise a run may have called {@code exit} from
     * generated code, and a handover would pass its input on to every other node.
     */
    private static void handleExit(DockslipServer server) {
      RunningInputs inputs = RunningInputs.getLatestOpened();
      inputs.recordCause(RunningInputs.Cause.SELF_INFLICTED);
      if (!inputs.hasRun()) {
        server.closeAfterExit();
        AsyncStandardError.awaitDrained();
      }
    }

    private static void haltForExhaustedHeap() {
      try {
        RunningInputs.getLatestOpened().recordCause(RunningInputs.Cause.SELF_INFLICTED);
        AsyncStandardError.reportOutOfMemory();
        AsyncStandardError.awaitDrained();
      } finally {
        Runtime.getRuntime().halt(DockslipServer.FATAL_EXIT_STATUS);
      }
    }

    /** The node starts no work-stealing pool and no virtual thread. */
    private static boolean isApplicationFailure(Thread thread, Throwable failure) {
      return failure instanceof StopError
          || thread instanceof ForkJoinWorkerThread
          || thread.isVirtual()
          || Stream.iterate(
                  thread.getContextClassLoader(), Objects::nonNull, ClassLoader::getParent)
              .anyMatch(ApplicationClassLoader.class::isInstance);
    }
  }

  @Command(
      name = "bootstrap",
      description = {
        "Prepare an empty data directory as a founding member of a new cluster.",
        "Never use this to replace a lost disk. Start the server instead; it recovers by itself."
      })
  static final class Bootstrap extends NodeCommand {
    @Override
    void run(ServerConfiguration configuration) throws IOException {
      DockslipServer.bootstrap(configuration);
      printResult("Bootstrapped the data directory of " + configurationFile);
    }
  }

  @Command(
      name = "mark-restored",
      description = {
        "Mark a stopped node's data directory as a copy. Run it after restoring a block-level snapshot, or files in place, which the node cannot detect.",
        "The node then catches up before it votes. If a majority is marked, start the nodes and run 'recover'."
      })
  static final class MarkRestored extends NodeCommand {
    @Override
    void run(ServerConfiguration configuration) throws IOException {
      DockslipServer.markRestored(configuration);
      printResult("Marked the data directory of %s as a copy".formatted(configurationFile));
    }
  }
}
