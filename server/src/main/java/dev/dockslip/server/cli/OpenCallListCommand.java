package dev.dockslip.server.cli;

import dev.dockslip.client.Admin;
import dev.dockslip.server.journal.OpenCallJson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lists the calls that have had no result for a while. */
@Command(
    name = "list-open-calls",
    description = "List long-open calls, with their requests, attempts and last errors.")
final class OpenCallListCommand extends ListCommand<OpenCallJson> {
  private static final int MAX_SHOWN_REQUEST_LENGTH = 1000;

  @Option(
      names = "--min-age",
      paramLabel = "SECONDS",
      description = "Omit younger calls, unless they are unresolved (default: ${DEFAULT-VALUE}).")
  long minAgeSeconds = OpenCallJson.DEFAULT_MIN_AGE_SECONDS;

  @Override
  CompletableFuture<List<OpenCallJson>> listEntries(Admin admin, int maxCount) {
    if (minAgeSeconds < 0) {
      throw new IllegalArgumentException("--min-age " + minAgeSeconds + " is negative");
    }
    return admin
        .listOpenCalls(Duration.ofSeconds(minAgeSeconds), maxCount)
        .thenApply(OpenCallJson::convertCalls);
  }

  @Override
  List<String> formatEntries(List<OpenCallJson> calls) {
    return calls.isEmpty()
        ? List.of("No call has been open for " + minAgeSeconds + " s.")
        : formatCalls(calls);
  }

  static List<String> formatCalls(List<OpenCallJson> calls) {
    List<String> lines = new ArrayList<>();
    for (OpenCallJson call : calls) {
      lines.add("open call: " + call.callId());
      lines.add(
          "  key: %s/%s (%s)"
              .formatted(
                  call.keyType(),
                  call.key(),
                  call.awaited() ? "waits for the call" : "asynchronous call"));
      lines.add("  service: %s, name: %s".formatted(call.service(), call.name()));
      lines.add(
          "  state: %s, started: %s, attempts: %d"
              .formatted(call.state(), call.startTime(), call.attemptCount()));
      lines.add("  request: " + abbreviateRequest(call.request().toString()));
      if (!call.lastError().isEmpty()) {
        lines.add("  last error: " + call.lastError());
      }
    }
    return lines;
  }

  private static String abbreviateRequest(String request) {
    return request.length() <= MAX_SHOWN_REQUEST_LENGTH
        ? request
        : request.substring(0, MAX_SHOWN_REQUEST_LENGTH) + "... (--json shows the rest)";
  }
}
