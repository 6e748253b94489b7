package dev.dockslip.server.api;

import dev.dockslip.api.Application;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the routes work with.
 *
 * @param connectionSupplier returns a future that completes once the node's own client has
 *     connected
 */
record ApiContext(
    Supplier<@Nullable Application> applicationSupplier,
    Supplier<CompletableFuture<DockslipClient>> connectionSupplier) {
  /** The parameter that limits how long a request waits for an event or an emit. */
  static final String WAIT_PARAMETER = "wait_ms";

  Application application() {
    Application application = applicationSupplier.get();
    if (application == null) {
      throw new Problem(ProblemType.UNAVAILABLE, "the node has not loaded the application yet");
    }
    return application;
  }

  DockslipClient getClient() {
    CompletableFuture<DockslipClient> connection = connectionSupplier.get();
    if (connection.state() != Future.State.SUCCESS) {
      throw new Problem(ProblemType.UNAVAILABLE, "the node is starting");
    }
    return connection.resultNow();
  }

  /** Returns the request's parameter {@code type}. */
  String getKeyType(ApiRequest request) {
    return checkName("key type", request.getParameter("type"), application().keyTypes().keySet());
  }

  /** Returns the request's parameter {@code output}. */
  String getOutputName(ApiRequest request) {
    return checkName("output", request.getParameter("output"), application().outputs().keySet());
  }

  static Duration getWait(ApiRequest request, Duration defaultWait) {
    return Duration.ofMillis(
        request.getNumber(
            WAIT_PARAMETER, 0, DockslipClient.MAX_WAIT.toMillis(), defaultWait.toMillis()));
  }

  /** Answers with an empty object once {@code command} has succeeded. */
  static CompletableFuture<ApiResponse> confirmCommand(CompletableFuture<Void> command) {
    CompletableFuture<ApiResponse> response = command.thenApply(_ -> ApiResponse.ofJson(Map.of()));
    var _ = response.whenComplete((_, _) -> command.cancel(/* mayInterruptIfRunning= */ false));
    return response;
  }

  /** Answers with the count of {@code deletion} once it has succeeded. */
  static CompletableFuture<ApiResponse> confirmDeletion(CompletableFuture<Long> deletion) {
    return deletion.thenApply(count -> ApiResponse.ofJson(Map.of("discarded_count", count)));
  }

  /** Awaits the parts of a command. One part's refusal says nothing about a part that succeeded. */
  static CompletableFuture<Void> joinCommands(List<CompletableFuture<Void>> parts) {
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
        .exceptionally(
            failure -> {
              Problem problem = Problem.fromFailure(failure);
              throw parts.stream().allMatch(ApiContext::isNotApplied)
                  ? problem
                  : problem.addMember("outcome", Outcome.Status.UNKNOWN);
            });
  }

  private static boolean isNotApplied(CompletableFuture<Void> part) {
    return part.state() == Future.State.FAILED
        && Problem.fromFailure(part.exceptionNow()).getOutcome() == Outcome.Status.NOT_APPLIED;
  }

  /** Returns the results of {@code futures} in order, or fails if one of them does. */
  static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::resultNow).toList());
  }

  private static String checkName(String kind, String name, Set<String> knownNames) {
    if (!knownNames.contains(name)) {
      throw new Problem(
          ProblemType.NOT_FOUND,
          "unknown %s '%s'; the application has %s".formatted(kind, name, knownNames));
    }
    return name;
  }
}
