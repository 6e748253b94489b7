package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.journal.JournalJson;
import dev.dockslip.server.journal.JournalText;
import dev.dockslip.server.journal.OpenCallJson;
import dev.dockslip.server.journal.PayloadJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/** Prints a linearizable read of one key. */
@Command(
    name = "state",
    description = "Show a key's values, timers, open invocation and open calls.")
final class KeyStateCommand extends SingleKeyCommand {
  record Result(
      Map<String, JsonNode> values,
      List<KeyTimersCommand.Timer> timers,
      boolean paused,
      long inboxSize,
      long openInvocationId,
      List<String> openCallIds,
      List<OpenCallJson> openCalls,
      String error,
      @Nullable JsonNode openInvocation) {}

  @Override
  void execute(DockslipClient client) {
    Response.KeyState state = client.getStateReader().readKey(keyType, key).join();
    Map<String, JsonNode> values = PayloadJson.convertValues(state.values());
    List<OpenCallJson> openCalls = OpenCallJson.convertCalls(state.openCalls());
    List<KeyTimersCommand.Timer> timers = KeyTimersCommand.convertTimers(state);

    List<String> lines = new ArrayList<>();
    lines.add(
        "%s: %s, %d inputs waiting"
            .formatted(describeKey(), state.paused() ? "paused" : "active", state.inboxSize()));
    values.forEach((name, value) -> lines.add("value " + name + ": " + value));
    timers.forEach(timer -> lines.add("timer " + timer.name() + ": " + timer.dueTime()));
    JournalRecord invocation = state.openInvocation();
    if (invocation != null) {
      lines.add("open invocation: " + state.openInvocationId());
      JournalText.formatRecord(invocation).forEach(line -> lines.add("  " + line));
    }
    lines.addAll(OpenCallListCommand.formatCalls(openCalls));
    if (!state.error().isEmpty()) {
      lines.add("error: " + state.error());
    }
    output.printResult(
        new Result(
            values,
            timers,
            state.paused(),
            state.inboxSize(),
            state.openInvocationId(),
            state.openCallIds(),
            openCalls,
            state.error(),
            invocation == null ? null : JournalJson.convertRecord(invocation)),
        lines);
  }
}
