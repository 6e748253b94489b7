package dev.dockslip.server.cli;

import dev.dockslip.archive.ArchiveException;
import dev.dockslip.client.DockslipException;
import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.config.PlatformText;
import dev.dockslip.server.logging.AsyncStandardError;
import dev.dockslip.server.logging.JsonLogProvider;
import dev.dockslip.server.startup.HeapPopulator;
import dev.dockslip.storage.state.StateStoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of the command line. */
@Command(
    name = "dockslip",
    description = "Runs and operates Dockslip clusters.",
    footer = {
      "%n'dockslip demo' runs the freight example through the loss of a node.",
      "'dockslip kafka' runs connectors from and to Kafka."
    },
    versionProvider = DockslipCommand.VersionProvider.class,
    synopsisSubcommandLabel = "COMMAND")
public final class DockslipCommand {
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int FILE_TYPE_PIPE = 0x1000;
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          NewCommand.class,
          ClusterCommand.class,
          StatusCommand.class,
          MemberCommands.class,
          PartitionCommands.class,
          SubmitCommand.class,
          TailCommand.class,
          ExportCommand.class,
          KeyCommands.class,
          ReplayCommand.class,
          DeployCommand.class,
          CheckValuesCommand.class,
          DeadLetterCommands.class,
          SubscriptionCommands.class,
          OutputCommands.class,
          CompletionCommand.class,
          SetupCommands.Init.class,
          SetupCommands.InitNodes.class,
          SetupCommands.CreateToken.class,
          SetupCommands.RenewCertificates.class,
          SetupCommands.HelmValues.class,
          NodeCommands.Server.class,
          NodeCommands.Bootstrap.class,
          NodeCommands.MarkRestored.class,
          RecoverCommand.class,
          RecoveryCommands.SkipArchiveCheck.class,
          BackupCommands.class,
          RestoreCommand.class,
          RecoveryCommands.EnableCalls.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean isHelpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean isVersionRequested;

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {
        "dockslip " + DockslipCommand.class.getPackage().getImplementationVersion()
      };
    }
  }

  public static void main(String[] arguments) {
    boolean isServer = arguments.length > 0 && arguments[0].equals("server");
    if (isServer) {
      AsyncStandardError.install();
      JsonLogProvider.install();
      HeapPopulator.startIfRequested();
    }
    // Building the other subcommands would prolong every restart of a node.
    int exitStatus =
        buildCommandLine(isServer ? List.of(NodeCommands.Server.class) : SUBCOMMANDS)
            .execute(arguments);
    if (exitStatus == CommandLine.ExitCode.OK
        && System.out.checkError()
        && !isStandardOutputPipe()) {
      System.err.println("error: cannot write to standard output, so the output is incomplete");
      exitStatus = CommandLine.ExitCode.SOFTWARE;
    }
    System.exit(exitStatus);
  }

  /** A write to a pipe fails when its reader, such as {@code head}, needs no more output. */
  static boolean isStandardOutputPipe() {
    try {
      int mode = (Integer) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode");
      return (mode & FILE_TYPE_MASK) == FILE_TYPE_PIPE;
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }

  /** Returns the command line, with {@code extraCommands} from other modules. */
  public static CommandLine createCommandLine(Object... extraCommands) {
    return buildCommandLine(Stream.concat(SUBCOMMANDS.stream(), Stream.of(extraCommands)).toList());
  }

  private static CommandLine buildCommandLine(List<?> subcommands) {
    CommandLine commandLine = new CommandLine(new DockslipCommand());
    subcommands.forEach(commandLine::addSubcommand);
    CommandLine.IParameterExceptionHandler usagePrinter =
        commandLine.getParameterExceptionHandler();
    return commandLine
        .setParameterExceptionHandler(
            (exception, arguments) -> {
              if (List.of(arguments).contains(OutputFormat.JSON_OPTION)) {
                OutputFormat.printJson(
                    exception.getCommandLine(),
                    Map.of("error", String.valueOf(exception.getMessage())));
              }
              return usagePrinter.handleParseException(exception, arguments);
            })
        .setExpandAtFiles(false) // A key may start with '@'.
        .setExecutionStrategy(DockslipCommand::executeCommand)
        .setExecutionExceptionHandler(DockslipCommand::reportFailure);
  }

  private static int executeCommand(ParseResult parseResult) {
    List<String> arguments = parseResult.originalArgs();
    try {
      for (int index = 0; index < arguments.size(); index++) {
        PlatformText.checkDecoded("argument " + (index + 1), arguments.get(index));
      }
    } catch (ConfigurationException exception) {
      throw new ParameterException(
          parseResult.asCommandLineList().getLast(), exception.getMessage(), exception);
    }
    return new CommandLine.RunLast().execute(parseResult);
  }

  /** Returns the failure of a future without its wrapper. */
  static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /** Prints an expected failure as one message. Any other keeps its stack trace. */
  private static int reportFailure(Exception exception, CommandLine command, ParseResult arguments)
      throws Exception {
    Throwable failure = unwrapFailure(exception);
    String message =
        switch (failure) {
          case DockslipException _,
              IllegalArgumentException _,
              IllegalStateException _,
              UncheckedIOException _,
              ArchiveException _,
              StateStoreException _ ->
              String.valueOf(failure.getMessage());
          case IOException _ -> failure.toString();
          default -> throw exception;
        };
    command.getErr().println("error: " + message);
    if (command.getParseResult().hasMatchedOption(OutputFormat.JSON_OPTION)) {
      OutputFormat.printJson(command, Map.of("error", message));
    }
    return CommandLine.ExitCode.SOFTWARE;
  }
}
