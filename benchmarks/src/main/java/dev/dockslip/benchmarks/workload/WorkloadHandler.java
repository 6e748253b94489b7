package dev.dockslip.benchmarks.workload;

import static dev.dockslip.benchmarks.workload.WorkloadApplication.PAYMENTS;
import static dev.dockslip.benchmarks.workload.WorkloadApplication.PROGRESS;
import static dev.dockslip.benchmarks.workload.WorkloadApplication.STATE;

import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.StoredMap;
import dev.dockslip.api.StoredValue;
import dev.dockslip.api.TerminalException;
import dev.dockslip.benchmarks.workload.WorkloadApplication.CallRequest;
import dev.dockslip.benchmarks.workload.WorkloadApplication.Event;
import dev.dockslip.benchmarks.workload.WorkloadApplication.Progress;
import dev.dockslip.benchmarks.workload.WorkloadApplication.State;
import java.time.Duration;
import java.time.Instant;

/** Updates a shipment, emits its progress, re-arms its timer, and sometimes calls a service. */
final class WorkloadHandler implements KeyedHandler<Event> {
  private static final Duration CHECK_IN_INTERVAL = Duration.ofHours(2);

  @Override
  public void onEvent(Context context, Event event) {
    String key = context.key();
    StoredValue<State> stored = context.state(STATE);
    State state = stored.get().orElseGet(State::new);
    state.shipmentId = key;
    state.eventCount++;
    state.checksum = Workload.updateChecksum(state.checksum, event.eventId);
    state.lastEventId = event.eventId;
    state.recordedAt = event.recordedAt;
    switch (event.type) {
      case "gps_ping" -> {
        state.lat = event.lat;
        state.lon = event.lon;
        state.speedKph = event.speedKph;
        state.heading = event.heading;
        state.deviceId = event.deviceId;
        Instant dueTime = context.timers().computeDueTime(CHECK_IN_INTERVAL);
        state.checkInDueAt = dueTime.toEpochMilli();
        context.timers().set("check-in", dueTime);
      }
      case "carrier_message" -> {
        state.status = event.status;
        state.carrierId = event.carrierId;
      }
      case "dock_scan" -> {
        state.status = "at_dock";
        state.facilityId = event.facilityId;
      }
      default -> throw new TerminalException("unknown event type '" + event.type + "'");
    }
    if (Workload.requiresCall(Workload.parseKeyIndex(key), event.eventId, event.needsHold)) {
      state.callResult =
          context.call("place-hold", PAYMENTS, new CallRequest(key, event.eventId)).id();
    }
    for (int milestone = 1; milestone <= event.milestoneCount; milestone++) {
      context
          .timers()
          .set("milestone-" + milestone, CHECK_IN_INTERVAL.multipliedBy(milestone + 1L));
    }
    if (event.palletId != null) {
      StoredMap<Long> scans = context.state(WorkloadApplication.PALLET_SCANS);
      scans.put(event.palletId, scans.get(event.palletId).orElse(0L) + 1);
    }
    stored.set(state);
    context.emit(PROGRESS, new Progress(key, event.eventId, state.eventCount, state.checksum));
  }

  @Override
  public void onTimer(Context context, FiredTimer timer) {
    State state = context.state(STATE).get().orElseThrow();
    state.status = "check_in_overdue";
    context.state(STATE).set(state);
  }
}
