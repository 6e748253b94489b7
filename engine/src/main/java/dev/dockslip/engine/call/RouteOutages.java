package dev.dockslip.engine.call;

import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.spi.AttemptResult;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Tells a route that is missing for all calls, as in a bad deployment of the service, from the same
 * answer to a single request. A call's name stands for its route. See journal/missing-routes.md.
 */
final class RouteOutages {
  /** Handlers can compute names, so the least recently used ones are dropped beyond this count. */
  private static final int MAX_NAME_COUNT = 1024;

  private final LinkedHashMap<String, Route> routesByName =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** Covers the calls whose names are computed, or too rare to show an outage. */
  private final Route service = new Route();

  void recordResult(CallRequest request, AttemptResult result, long nowNanos) {
    service.recordResult(request, result, nowNanos);
    routesByName
        .computeIfAbsent(request.name(), _ -> new Route())
        .recordResult(request, result, nowNanos);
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
    /** The first call that has had each status of a missing route since the last success. */
    private final Map<Integer, String> callIdsByStatus = new HashMap<>();

    private boolean isStatusShared;
    private boolean hasSucceeded;
    private long successNanos;

    void recordResult(CallRequest request, AttemptResult result, long nowNanos) {
      switch (result) {
        case AttemptResult.ProvisionalRefusal provisional when !provisional.isConflict() -> {
          String callId =
              callIdsByStatus.putIfAbsent(provisional.refusal().status(), request.callId());
          isStatusShared |= callId != null && !callId.equals(request.callId());
        }
        case AttemptResult.Definite(int status, _) when status == 0 -> {
          hasSucceeded = true;
          successNanos = nowNanos;
          callIdsByStatus.clear();
          isStatusShared = false;
        }
        // A gateway gives every other answer without a route too.
        default -> {}
      }
    }

    boolean isMissing(Duration minDuration, long nowNanos) {
      return hasSucceeded
          && isStatusShared
          && Duration.ofNanos(nowNanos - successNanos).compareTo(minDuration) >= 0;
    }
  }
}
