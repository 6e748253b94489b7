package dev.dockslip.engine.call;

import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.spi.AttemptResult;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;

/**
 * Tells a route that is missing for all calls, as in a bad deployment of the service, from the same
 * answer to a single request. A call's name stands for its route. See journal/missing-routes.md.
 */
final class RouteOutages {
  /** Handlers can compute names, so the least recently used ones are dropped beyond this count. */
  private static final int MAX_NAME_COUNT = 1024;

  /** Even if half of a route's requests name missing resources, 1 in 256 series is this long. */
  private static final int MIN_REFUSED_CALL_COUNT = 8;

  private final LinkedHashMap<String, Route> routesByName =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** Covers the calls whose names are computed, or too rare to show an outage. */
  private final Route service = new Route();

  void recordResult(PendingCall call, AttemptResult result, long nowNanos) {
    service.recordResult(call, result, nowNanos);
    routesByName
        .computeIfAbsent(call.request.name(), _ -> new Route())
        .recordResult(call, result, nowNanos);
    if (routesByName.size() > MAX_NAME_COUNT) {
      routesByName.pollFirstEntry();
    }
  }

  /**
   * Returns whether calls like {@code request} used to succeed, and have found no route for that
   * long.
   */
  boolean hasOutage(CallRequest request, Duration minDuration, long nowNanos) {
    Route route = routesByName.get(request.name());
    return service.isMissing(minDuration, nowNanos)
        || (route != null && route.isMissing(minDuration, nowNanos));
  }

  private static final class Route {
    /** Calls whose first answer of a missing route has followed the last success. */
    private final Set<String> refusedCallIds = new HashSet<>();

    private boolean hasSucceeded;
    private long successNanos;

    void recordResult(PendingCall call, AttemptResult result, long nowNanos) {
      switch (result) {
        case AttemptResult.ProvisionalRefusal provisional when !provisional.isConflict() -> {
          if (hasSucceeded
              && refusedCallIds.size() < MIN_REFUSED_CALL_COUNT
              && call.recordRepetition(nowNanos) - successNanos >= 0) {
            refusedCallIds.add(call.request.callId());
          }
        }
        case AttemptResult.Definite(int status, _) when status == 0 -> {
          hasSucceeded = true;
          successNanos = nowNanos;
          refusedCallIds.clear();
        }
        // A gateway gives every other answer without a route too.
        default -> {}
      }
    }

    boolean isMissing(Duration minDuration, long nowNanos) {
      return refusedCallIds.size() == MIN_REFUSED_CALL_COUNT
          && Duration.ofNanos(nowNanos - successNanos).compareTo(minDuration) >= 0;
    }
  }
}
