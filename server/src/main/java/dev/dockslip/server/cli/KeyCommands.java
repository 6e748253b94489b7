package dev.dockslip.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code key} commands. */
@Command(
    name = "key",
    description = "List, inspect, pause and repair keys.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      KeyListCommand.class,
      KeyCountCommand.class,
      KeyBroadcastCommand.class,
      KeyStateCommand.class,
      KeyTimersCommand.class,
      KeyJournalCommand.class,
      KeyCommands.ListPaused.class,
      KeyCommands.ListBlockedTimers.class,
      OpenCallListCommand.class,
      KeyCommands.Pause.class,
      KeyCommands.Retry.class,
      KeyCommands.RetryAll.class,
      KeyCommands.Skip.class,
      KeyCommands.PurgeInbox.class,
      KeyCommands.PurgeType.class,
      KeyCommands.Erase.class,
      KeyCommands.StopCall.class,
      KeyCommands.ResolveCall.class
    })
final class KeyCommands {
  private static final String FORCE_DESCRIPTION =
      "Send asynchronous calls under ids that a history lost in a recovery may have used.";

  private KeyCommands() {}

  private static CompletableFuture<Void> retryKey(
      Admin admin, String keyType, String key, boolean isForced) {
    return isForced ? admin.forceRetryKey(keyType, key) : admin.retryKey(keyType, key);
  }

  @Command(name = "list-paused", description = "List the paused keys and their errors.")
  static final class ListPaused extends FailureListCommand {
    @Override
    CompletableFuture<List<Response.FailedInvocation>> listEntries(Admin admin, int maxCount) {
      return admin.listPausedKeys(maxCount);
    }
  }

  @Command(
      name = "list-blocked-timers",
      description = "List the keys whose due timers wait, and why.")
  static final class ListBlockedTimers extends FailureListCommand {
    @Override
    CompletableFuture<List<Response.FailedInvocation>> listEntries(Admin admin, int maxCount) {
      return admin.listBlockedTimers(maxCount);
    }
  }

  @Command(name = "pause", description = "Stop a key from starting invocations. Its inputs wait.")
  static final class Pause extends SingleKeyCommand {
    @Override
    void execute(DockslipClient client) {
      awaitCommand(client.getAdmin().pauseKey(keyType, key), "Paused " + describeKey());
    }
  }

  @Command(name = "retry", description = "Resume a key, and run its failed invocation again.")
  static final class Retry extends SingleKeyCommand {
    @Option(names = "--force", description = FORCE_DESCRIPTION)
    boolean isForced;

    @Override
    void execute(DockslipClient client) {
      awaitCommand(retryKey(client.getAdmin(), keyType, key, isForced), "Resumed " + describeKey());
    }
  }

  @Command(name = "retry-all", description = "Resume the keys that a failure has paused.")
  static final class RetryAll extends BulkRepairCommand {
    @Option(names = "--force", description = FORCE_DESCRIPTION)
    boolean isForced;

    @Option(
        names = "--lost-calls",
        description =
            "Resume the keys that are paused for lost calls instead. Their resent inputs repeat those calls under new ids.")
    boolean selectsLostCalls;

    @Override
    List<Response.FailedInvocation> listFailures(Admin admin, int maxCount) {
      return (selectsLostCalls ? admin.listPausedKeys(maxCount) : admin.listFailedKeys(maxCount))
          .join();
    }

    @Override
    boolean isSelected(Response.FailedInvocation failure) {
      return super.isSelected(failure)
          && (!selectsLostCalls || failure.error().startsWith(KeyRow.LOST_CALL_PREFIX));
    }

    @Override
    CompletableFuture<Void> repairFailure(Admin admin, Response.FailedInvocation failure) {
      return retryKey(admin, failure.keyType(), failure.key(), isForced);
    }
  }

  @Command(
      name = "skip",
      description = "Send a key's failed invocation to the dead letters, and resume the key.")
  static final class Skip extends InvocationCommand {
    @Option(
        names = "--abandon-calls",
        description =
            "Skip it although its calls may have taken effect. The key's state will not show them, so a later input may repeat them.")
    boolean abandonsCalls;

    @Override
    void execute(DockslipClient client) {
      awaitCommand(
          abandonsCalls
              ? client.getAdmin().skipInvocationAndAbandonCalls(keyType, key, invocationId)
              : client.getAdmin().skipInvocation(keyType, key, invocationId),
          "Skipped " + describeInvocation());
    }
  }

  @Command(
      name = "purge-inbox",
      description = "Delete the events and messages that wait for a paused key, for good.")
  static final class PurgeInbox extends SingleKeyCommand {
    @Override
    void execute(DockslipClient client) {
      awaitDeletion(client.getAdmin().purgeInbox(keyType, key), "inputs of " + describeKey());
    }
  }

  @Command(
      name = "purge-type",
      description = "Delete the keys, calls and dead letters of a removed key type, for good.")
  static final class PurgeType extends AdminCommand {
    @Parameters(paramLabel = "TYPE", description = "A key type that no configured jar has.")
    String keyType = "";

    @Override
    void execute(DockslipClient client) {
      awaitDeletion(client.getAdmin().purgeKeyType(keyType), "keys of type " + keyType);
    }
  }

  @Command(
      name = "erase",
      description =
          "Erase a key's state, journal, inputs, calls, dead letters, replies and kept emits, for good.")
  static final class Erase extends SingleKeyCommand {
    @Override
    void execute(DockslipClient client) {
      // Emits and the archive can hold data of a key that has none itself, so it is erased anyway.
      String message =
          hasData(client)
              ? "Erased " + describeKey() + "; the nodes remove its bytes within erasure.deadline"
              : "No such key: "
                  + describeKey()
                  + " has no state and no journal. Check its spelling, unless it was already deleted; any emits and backups under that name are removed within erasure.deadline";
      awaitCommand(client.getAdmin().eraseKey(keyType, key), message);
    }

    /** A key that cannot be read counts, since an unfinished erasure refuses reads. */
    private boolean hasData(DockslipClient client) {
      try {
        Response.KeyState state = client.getStateReader().readKey(keyType, key).join();
        return !state.values().isEmpty()
            || !state.timers().isEmpty()
            || !state.openCallIds().isEmpty()
            || state.paused()
            || state.inboxSize() > 0
            || state.openInvocationId() != 0
            || !client.getStateReader().listMapNames(keyType, key).join().names().isEmpty()
            || !client.getAdmin().listKeyDeadLetters(keyType, key).join().failures().isEmpty()
            || !client.getJournalReader().readJournal(keyType, key, 1).join().records().isEmpty();
      } catch (CompletionException _) {
        return true;
      }
    }
  }

  /** A command about one call. */
  abstract static class CallCommand extends SingleKeyCommand {
    @Parameters(index = "2", paramLabel = "CALL", description = "The call's id.")
    String callId = "";

    String describeCall() {
      return "call " + callId + " of " + describeKey();
    }
  }

  @Command(
      name = "stop-call",
      description =
          "Stop a call's attempts for good, wait for the one in flight, and pause the key until resolve-call.")
  static final class StopCall extends CallCommand {
    @Override
    void execute(DockslipClient client) {
      awaitCommand(
          client.getAdmin().stopCall(keyType, key, callId),
          "Stopped "
              + describeCall()
              + ". It may have taken effect: look its id up at the service, then run resolve-call");
    }
  }

  @Command(
      name = "resolve-call",
      description =
          "Record the outcome of a call that is stopped, past its deadline or unknown, and resume the key.")
  static final class ResolveCall extends CallCommand {

    @Option(
        names = "--response",
        required = true,
        paramLabel = "BODY",
        description = "The body of the service's response.")
    String response = "";

    @Option(
        names = "--refusal-status",
        paramLabel = "STATUS",
        description = "Record a refusal with this status instead of a success.")
    @Nullable Integer refusalStatus;

    @Override
    void execute(DockslipClient client) {
      Admin admin = client.getAdmin();
      byte[] body = response.getBytes(UTF_8);
      awaitCommand(
          refusalStatus == null
              ? admin.resolveCall(keyType, key, callId, body)
              : admin.resolveCallAsRefused(keyType, key, callId, refusalStatus, body),
          "Resolved " + describeCall());
    }
  }
}
