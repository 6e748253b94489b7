package dev.dockslip.benchmarks.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.benchmarks.fleet.application.FleetUpdate;
import dev.dockslip.benchmarks.fleet.application.ServiceRequest;
import dev.dockslip.benchmarks.fleet.application.ShipmentIds;
import dev.dockslip.benchmarks.fleet.verify.FleetLedger;
import dev.dockslip.benchmarks.fleet.verify.FleetVerifier;
import dev.dockslip.benchmarks.fleet.verify.ShipmentReader;
import dev.dockslip.benchmarks.fleet.verify.StoredShipment;
import dev.dockslip.benchmarks.load.EmitRecorder;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.benchmarks.workload.Distribution;
import dev.dockslip.benchmarks.workload.GeneratorId;
import dev.dockslip.benchmarks.workload.Variation;
import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.Services;
import dev.dockslip.examples.freight.mock.Attempt;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.testkit.TestRuntime;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;

/** Runs the application in the test kit, and corrupts each kind of result before it is verified. */
class FleetVerificationTest {
  private static final int KEY_COUNT = 100;
  private static final int EVENT_COUNT = 1_000;
  private static final String LIVE_KEY = ShipmentIds.formatKey(0);
  private static final String DELETED_KEY = ShipmentIds.formatKey(Workload.HUB_KEY_COUNT);

  @TempDir Path directory;

  private final FleetWorkload workload = createWorkload();
  private final TestRuntime runtime =
      TestRuntime.start(
          new FleetApplication(),
          Map.of(
              FreightApplication.SERVICES_URL,
              "http://127.0.0.1",
              FleetApplication.RULES,
              workload.getRules().formatJson()));
  private final Violations violations = new Violations();
  private final FleetLedger ledger = new FleetLedger(workload, this::readClock, violations);
  private final List<Attempt> attempts = new ArrayList<>();
  private final List<FleetUpdate> emits = new ArrayList<>();
  private final Map<String, StoredShipment> shipments = new HashMap<>();
  private final List<Duration> latenesses = new ArrayList<>();
  private Duration clockStep = Duration.ZERO;
  private Duration clockOffset = Duration.ZERO;

  @BeforeEach
  void runWorkload() {
    runtime.fakeService(
        FleetApplication.PAYMENTS, (id, request) -> logCall(ServiceName.PAYMENTS, id, request));
    runtime.fakeService(
        FleetApplication.TEXTS, (id, request) -> logCall(ServiceName.TEXTS, id, request));
    FleetEventSource source = new FleetEventSource(workload, ledger);
    for (int sequence = 0; sequence < EVENT_COUNT; sequence++) {
      String key = source.getKey(sequence);
      runtime.submitBytes(
          FleetApplication.SHIPMENTS,
          key,
          source.encodeEvent(sequence, key, runtime.getTime().toEpochMilli()));
      if (sequence % 100 == 0) {
        runtime.advanceTime(Duration.ofMinutes(2));
      }
    }
    emits.addAll(runtime.getEmits(FleetApplication.UPDATES));
    emits.forEach(emit -> shipments.computeIfAbsent(emit.key(), this::readShipment));
  }

  @Test
  void correctRunHasNoViolation() throws Exception {
    Map<String, Long> counts = verifyRun();

    assertThat(violations.getDescriptions()).isEmpty();
    for (String kind : List.of("firing", "delivery", "hold", "text")) {
      assertThat(counts.get("verified_" + kind + "_count").intValue()).as(kind).isPositive();
    }
    assertThat(latenesses)
        .contains(
            Duration.between(
                Instant.ofEpochMilli(findFirings().getLast().dueAt()), runtime.getTime()));
  }

  @Test
  void repeatedEmitIsViolation() throws Exception {
    emits.addFirst(emits.getFirst());

    assertViolations("is repeated or out of order");
  }

  @Test
  void lostEventIsViolation() throws Exception {
    emits.removeFirst();

    assertViolations("expected FleetUpdate");
  }

  @Test
  void emitThatIgnoresTheLoadIsViolation() throws Exception {
    emits.replaceAll(
        emit ->
            new FleetUpdate(
                emit.key(),
                emit.eventId(),
                emit.eventCount(),
                emit.checksum(),
                null,
                emit.dueAt()));

    assertViolations("USD");
  }

  @Test
  void repeatedFiringIsViolation() {
    emits.add(findFirings().getLast());
    checkEmits();

    assertThat(violations.getDescriptions())
        .anyMatch(description -> description.contains("expected FleetUpdate"));
  }

  @Test
  void earlyFiringIsViolation() {
    clockOffset = Duration.ofMinutes(-1);
    checkEmits();

    assertThat(violations.getDescriptions())
        .isNotEmpty()
        .allMatch(description -> description.endsWith("ms early"));
  }

  @Test
  void missingLastFiringTimesOut() {
    emits.remove(findFirings().getLast());
    checkEmits();
    clockStep = Duration.ofMinutes(1);

    assertThatThrownBy(ledger::awaitDueFirings).hasMessageContaining("has not fired");
  }

  @ParameterizedTest
  @EnumSource(names = {"PAYMENTS", "TEXTS"})
  void missingDuplicateAndUnexpectedCallsAreViolations(ServiceName service) throws Exception {
    List<Attempt> calls =
        attempts.stream().filter(attempt -> attempt.service() == service).toList();
    attempts.remove(calls.getFirst());
    logCall(service, "second-id", calls.getLast().decodeRequest(FleetApplication.PAYMENTS));
    logCall(service, "other-id", new ServiceRequest(LIVE_KEY, "other-trigger"));

    assertViolations("was never executed", "under two ids", "belongs to no invocation");
  }

  @Test
  void wrongStoredDataIsViolation() throws Exception {
    StoredShipment other = shipments.get(ShipmentIds.formatKey(1));
    shipments.put(LIVE_KEY, other);
    shipments.put(DELETED_KEY, other);

    assertViolations(
        "checksum of",
        "heading of",
        "load of",
        "stops of",
        "timers of",
        "document-0 of",
        "manifest of",
        "route hash of",
        "values after deletion",
        "stops after deletion",
        "timers after deletion");
  }

  private void assertViolations(String... fragments) throws Exception {
    verifyRun();
    assertThat(String.join("\n", violations.getDescriptions())).contains(fragments);
  }

  private Map<String, Long> verifyRun() throws Exception {
    checkEmits();
    for (ServiceName service : ServiceName.values()) {
      Files.write(
          directory.resolve(service.getPathSegment() + ".v1.jsonl"),
          attempts.stream()
              .filter(attempt -> attempt.service() == service)
              .map(JsonMapper.shared()::writeValueAsString)
              .toList());
    }
    ShipmentReader reader = keys -> keys.stream().map(shipments::get).toList();
    return new FleetVerifier(ledger, directory, () -> reader, violations).verifyRun(EVENT_COUNT, 1);
  }

  private void checkEmits() {
    EmitRecorder recorder =
        new EmitRecorder() {
          @Override
          public void recordEmit(int sequence) {}

          @Override
          public void recordReminder(int sequence) {}

          @Override
          public void recordFiring(Duration lateness) {
            latenesses.add(lateness);
          }
        };
    emits.forEach(emit -> ledger.checkEmit(emit, recorder));
  }

  private List<FleetUpdate> findFirings() {
    return emits.stream()
        .filter(emit -> emit.dueAt() != null && emit.key().equals(LIVE_KEY))
        .toList();
  }

  private Instant readClock() {
    Instant now = runtime.getTime().plus(clockOffset);
    clockOffset = clockOffset.plus(clockStep);
    return now;
  }

  private Services.Confirmation logCall(ServiceName service, String id, ServiceRequest request) {
    var confirmation = new Services.Confirmation("result-" + attempts.size());
    JsonMapper json = JsonMapper.shared();
    attempts.add(
        new Attempt(
            0,
            service,
            id,
            json.writeValueAsString(request),
            true,
            200,
            json.writeValueAsString(confirmation)));
    return confirmation;
  }

  private StoredShipment readShipment(String key) {
    return StoredShipment.fromKeyState(
        runtime.getKeyState(FleetApplication.SHIPMENTS, key),
        runtime.getState(FleetApplication.SHIPMENTS, key, FleetApplication.STOPS));
  }

  private static FleetWorkload createWorkload() {
    FleetOptions options = new FleetOptions();
    options.turnoverInterval = 50;
    options.untouchedValueCount = 1;
    options.largeValueBytes = 200;
    options.maxListLength = 3;
    return new FleetWorkload(
        Distribution.SKEWED.computeWeights(KEY_COUNT, new Variation()),
        3,
        10,
        1,
        options,
        GeneratorId.SINGLE);
  }
}
