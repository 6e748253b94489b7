package dev.dockslip.server.cli;

import dev.dockslip.protocol.message.Response;
import java.util.List;

/** Lists paused keys, blocked timers or dead letters. */
abstract class FailureListCommand extends ListCommand<Response.FailedInvocation> {
  @Override
  final List<String> formatEntries(List<Response.FailedInvocation> entries) {
    return formatFailures(entries);
  }

  static List<String> formatFailures(List<Response.FailedInvocation> failures) {
    return OutputFormat.formatTable(
        List.of("TYPE", "KEY", "INVOCATION", "ERROR"),
        failures.stream()
            .map(
                entry -> List.of(entry.keyType(), entry.key(), entry.invocationId(), entry.error()))
            .toList());
  }
}
