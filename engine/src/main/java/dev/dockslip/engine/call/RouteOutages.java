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
  /** Without an earlier success to compare with, this many calls show an outage. */
  private static final int MIN_CALL_COUNT_WITHOUT_SUCCESS = 16;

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

  /** Returns whether several calls like {@code request}, and all for that long, found no route. */
  boolean hasOutage(CallRequest request, Duration minDuration, long nowNanos) {
    Route route = routesByName.get(request.name());
    return service.isMissing(minDuration, nowNanos)
        || (route != null && route.isMissing(minDuration, nowNanos));
  }

  private static final class Route {
    /** The calls that have found no route since the last success, and their statuses. */
    private final Set<String> callIds = new HashSet<>();

    private final Set<Integer> statuses = new HashSet<>();
    private boolean hasSucceeded;
    private long successNanos;

    void recordResult(CallRequest request, AttemptResult result, long nowNanos) {
      switch (result) {
        case AttemptResult.ProvisionalRefusal provisional when !provisional.isConflict() -> {
          if (callIds.size() < MIN_CALL_COUNT_WITHOUT_SUCCESS) {
            callIds.add(request.callId());
            statuses.add(provisional.refusal().status());
          }
        }
        case AttemptResult.Definite(int status, _) when status == 0 -> recordSuccess(nowNanos);
        // A gateway gives every other answer without a route too.
        default -> {}
      }
    }

    private void recordSuccess(long nowNanos) {
      hasSucceeded = true;
      successNanos = nowNanos;
      callIds.clear();
      statuses.clear();
    }

    boolean isMissing(Duration minDuration, long nowNanos) {
      if (hasSucceeded && Duration.ofNanos(nowNanos - successNanos).compareTo(minDuration) < 0) {
        return false;
      }
      return callIds.size() >= MIN_CALL_COUNT_WITHOUT_SUCCESS
          || (hasSucceeded && callIds.size() > 1 && statuses.size() == 1);
    }
  }
}
