package dev.dockslip.benchmarks.fleet.verify;

import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.benchmarks.fleet.application.ServiceRequest;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.examples.freight.mock.Attempt;
import dev.dockslip.examples.freight.mock.AttemptLog;
import dev.dockslip.examples.freight.mock.ServiceName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls in one mock service's log at one moment. */
final class CallLog {
  private static final int TOO_MANY_REQUESTS = 429;

  private final ServiceName service;
  private final Map<ServiceRequest, String> callIds = new HashMap<>();
  private final Map<ServiceRequest, String> results = new HashMap<>();
  private final List<ServiceRequest> duplicates = new ArrayList<>();
  private int rateLimitedCount;

  CallLog(Path directory, ServiceName service) throws IOException {
    this.service = service;
    AttemptLog.forEachAttempt(directory, service, this::addAttempt);
  }

  /** Returns the id that the service answered {@code request} with, or null if it did not. */
  @Nullable String findResult(ServiceRequest request) {
    return results.get(request);
  }

  int getExecutedCount() {
    return results.size();
  }

  /** Returns the number of attempts that exceeded the service's rate limit. */
  int getRateLimitedCount() {
    return rateLimitedCount;
  }

  /** Checks that the log has all of {@code required}, only {@code allowed}, and one id for each. */
  void checkCalls(
      Collection<ServiceRequest> required, Set<ServiceRequest> allowed, Violations violations) {
    String prefix = service.getPathSegment() + " call ";
    duplicates.forEach(request -> violations.add(prefix + request + " was made under two ids"));
    required.stream()
        .filter(request -> !results.containsKey(request))
        .forEach(request -> violations.add(prefix + request + " was never executed"));
    callIds.keySet().stream()
        .filter(request -> !allowed.contains(request))
        .forEach(request -> violations.add(prefix + request + " belongs to no invocation"));
  }

  private void addAttempt(Attempt attempt) {
    var definition =
        service == ServiceName.TEXTS ? FleetApplication.TEXTS : FleetApplication.PAYMENTS;
    ServiceRequest request = attempt.decodeRequest(definition);
    if (!callIds.computeIfAbsent(request, _ -> attempt.id()).equals(attempt.id())) {
      duplicates.add(request);
    }
    if (attempt.executed()) {
      results.put(request, attempt.decodeResponse(definition).id());
    }
    if (attempt.status() == TOO_MANY_REQUESTS) {
      rateLimitedCount++;
    }
  }
}
