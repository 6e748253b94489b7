package dev.dockslip.benchmarks.workload;

import static dev.dockslip.benchmarks.workload.WorkloadApplication.STATE;

import dev.dockslip.api.CallResult;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.StoredMap;
import dev.dockslip.api.StoredValue;
import dev.dockslip.api.TerminalException;
import dev.dockslip.benchmarks.workload.WorkloadApplication.CallRequest;
import dev.dockslip.benchmarks.workload.WorkloadApplication.Event;
import dev.dockslip.benchmarks.workload.WorkloadApplication.Progress;
import dev.dockslip.benchmarks.workload.WorkloadApplication.Relay;
import dev.dockslip.benchmarks.workload.WorkloadApplication.State;
import dev.dockslip.examples.freight.Services;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/** Updates a shipment, emits its progress, re-arms its timer, and sometimes calls a service. */
final class WorkloadHandler implements KeyedHandler<Event> {
  private static final Duration CHECK_IN_INTERVAL = Duration.ofHours(2);

  /**
   * A reminder's name is this prefix and the id of its event. Its payload is the generator index.
   */
  private static final String REMINDER_PREFIX = "reminder-";

  private static final Codec<Integer> INDEX_CODEC = Codec.json(Integer.class);

  private final List<Output<Progress>> outputs;
  private final List<Service<CallRequest, Services.Confirmation>> services;

  WorkloadHandler(int generatorCount) {
    outputs = IntStream.range(0, generatorCount).mapToObj(WorkloadApplication::getOutput).toList();
    services =
        IntStream.range(0, generatorCount).mapToObj(WorkloadApplication::getService).toList();
  }

  @Override
  public void onEvent(Context context, Event event) {
    if (event.generatorIndex >= outputs.size()) {
      throw new TerminalException("services.url has no URL for generator " + event.generatorIndex);
    }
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
      CallRequest request = new CallRequest(key, event.eventId);
      if (event.callsAsynchronously) {
        context.callAsync("place-hold", services.get(event.generatorIndex), request);
      } else {
        state.callResult =
            context.call("place-hold", services.get(event.generatorIndex), request).id();
      }
    }
    if (event.notes != null && event.notes.hashCode() != event.notesHash) {
      throw new TerminalException("notes do not match notes_hash " + event.notesHash);
    }
    for (int milestone = 1; milestone <= event.milestoneCount; milestone++) {
      context
          .timers()
          .set("milestone-" + milestone, CHECK_IN_INTERVAL.multipliedBy(milestone + 1L));
    }
    if (event.needsReminder) {
      context
          .timers()
          .set(
              REMINDER_PREFIX + event.eventId,
              Workload.REMINDER_DELAY,
              INDEX_CODEC,
              event.generatorIndex);
    }
    if (event.palletId != null) {
      StoredMap<Long> scans = context.state(WorkloadApplication.PALLET_SCANS);
      scans.put(event.palletId, scans.get(event.palletId).orElse(0L) + 1);
    }
    stored.set(state);
    Progress progress = new Progress(key, event.eventId, state.eventCount, state.checksum);
    if (event.sendsProgress) {
      context.send(
          WorkloadApplication.RELAYS, "relay-" + key, new Relay(event.generatorIndex, progress));
    } else {
      context.emit(outputs.get(event.generatorIndex), progress);
    }
  }

  /** Handles a shipment's message. Its emit shows whether each one arrives once, in order. */
  void relayProgress(Context context, Relay relay) {
    context.state(WorkloadApplication.LAST_PROGRESS).set(relay.progress());
    context.emit(outputs.get(relay.generatorIndex()), relay.progress());
  }

  @Override
  public void onCallResult(Context context, CallResult result) {
    State state = context.state(STATE).get().orElseThrow();
    state.callResult =
        Workload.addCallResult(
            state.callResult, result.decodeResponse(WorkloadApplication.PAYMENTS).id());
    context.state(STATE).set(state);
  }

  @Override
  public void onTimer(Context context, FiredTimer timer) {
    if (timer.name().startsWith(REMINDER_PREFIX)) {
      String eventId = timer.name().substring(REMINDER_PREFIX.length());
      context.emit(
          outputs.get(timer.decodePayload(INDEX_CODEC)),
          Progress.createReminder(context.key(), eventId));
      return;
    }
    State state = context.state(STATE).get().orElseThrow();
    state.status = "check_in_overdue";
    context.state(STATE).set(state);
  }
}
