package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Service;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.Outcome;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Nodes restart with other versions of the application, one by one. */
class DeploymentTest extends SimulatedScenario {
  record ParcelV1(int count, String carrier, String note) {}

  /** Renames a field, adds one and removes one. */
  record ParcelV2(int scanCount, String carrier, boolean insured) {}

  private static final ValueState<ParcelV1> PARCEL_V1 = ValueState.of("parcel", ParcelV1.class);
  private static final ValueState<ParcelV2> PARCEL_V2 =
      PARCEL_V1.migrateTo(
          ParcelV2.class, parcel -> new ParcelV2(parcel.count(), parcel.carrier(), false));
  private static final URI UNUSED_URI = URI.create("http://127.0.0.1/simulated");

  private final Application scansV1 =
      createVersion(
          "v1",
          (context, _) -> {
            ParcelV1 parcel = context.state(PARCEL_V1).orElse(new ParcelV1(0, "carrier", "note"));
            context
                .state(PARCEL_V1)
                .set(new ParcelV1(parcel.count() + 1, parcel.carrier(), parcel.note()));
            context.emit(LOG, "scan " + parcel.count());
          });
  private final Application scansV2 =
      createVersion(
          "v2",
          (context, _) -> {
            ParcelV2 parcel = context.state(PARCEL_V2).orElse(new ParcelV2(0, "carrier", false));
            context
                .state(PARCEL_V2)
                .set(new ParcelV2(parcel.scanCount() + 1, parcel.carrier(), true));
            context.emit(LOG, "scan " + parcel.scanCount());
          });

  private final Application holdsV1 =
      createVersion(
          "v1",
          (context, event) -> context.emit(LOG, "v1 " + context.call("hold", PAYMENTS, event)),
          PAYMENTS);

  /** Draws a random number and makes a call before the hold, whose request also differs. */
  private final Application holdsV2 =
      createVersion(
          "v2",
          (context, event) -> {
            context.call("notify", TEXTS, "text " + context.random().nextInt(1));
            context.emit(LOG, "v2 " + context.call("hold", PAYMENTS, event + "!"));
          },
          PAYMENTS,
          TEXTS);

  private final Set<String> unavailableServices = new HashSet<>();

  DeploymentTest() {
    services.responder =
        attempt ->
            unavailableServices.contains(attempt.service())
                ? RecordingServices.UNAVAILABLE
                : new AttemptResult.Definite(0, attempt.request().getBytes(UTF_8));
  }

  @Test
  void stateMigratesWhileTheClusterRunsBothVersions() {
    partitionCount = 6;
    startWith(scansV1);
    List<String> keys = createNames("key", 30);
    processEvents(keys, "scan");

    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes()) {
      restartWith(node, scansV2);
      keys.stream().map(key -> submitEvent(key, "scan")).forEach(outcomes::add);
      runFor(Duration.ofSeconds(3));
    }
    for (var paused : awaitResult(client.getAdmin().listPausedKeys(100))) {
      assertThat(paused.error()).contains("has version 2");
      awaitResult(client.getAdmin().retryKey(ITEMS.name(), paused.key()));
    }

    awaitProcessed(outcomes);
    assertEmitsOfEach(keys, "scan 0", "scan 1", "scan 2", "scan 3");
    assertThat(readParcel("key0")).isEqualTo(new ParcelV2(4, "carrier", true));
  }

  @Test
  void rollbackPausesOnlyMigratedKeysAndResetsNothing() {
    startWith(scansV1);
    processEvents(List.of("migrated", "untouched"), "scan");
    deployToAll(scansV2);
    processEvent("migrated", "scan");
    assertThat(readParcel("untouched")).isEqualTo(new ParcelV2(1, "carrier", false));

    deployToAll(scansV1);
    var waiting = List.of(submitEvent("migrated", "scan"), submitEvent("migrated", "scan"));
    processEvent("untouched", "scan");

    assertThat(waitUntilPaused("migrated").error())
        .contains("state 'parcel'", "has version 2", "up to 1");
    assertThat(readParcel("migrated")).isEqualTo(new ParcelV2(2, "carrier", true));
    deployToAll(scansV2);
    retryKey("migrated");
    awaitProcessed(waiting);
    assertEmits("migrated", "scan 0", "scan 1", "scan 2", "scan 3");
    assertEmits("untouched", "scan 0", "scan 1");
  }

  @Test
  void failedMigrationPausesTheKeyUntilItIsFixed() {
    ValueState<ParcelV2> broken =
        PARCEL_V1.migrateTo(
            ParcelV2.class, parcel -> new ParcelV2(Integer.parseInt(parcel.note()), "", false));
    startWith(scansV1);
    processEvent("key", "scan");
    deployToAll(
        createVersion(
            "broken",
            (context, _) ->
                context
                    .state(broken)
                    .set(context.state(broken).orElse(new ParcelV2(0, "", false)))));

    var _ = submitEvent("key", "scan");

    assertThat(waitUntilPaused("key").error()).contains("state 'parcel'", "NumberFormatException");
    deployToAll(scansV2);
    retryKey("key");
    assertEmits("key", "scan 0", "scan 1");
  }

  @Test
  void openCallFinishesOnItsRecordedVersionAndNextEventRunsTheNewOne() {
    startWith(holdsV1);
    openHold("first");
    var _ = submitEvent("key", "second");

    deployToAll(holdsV2.withOtherVersion(holdsV1));
    unavailableServices.clear();

    assertEmits("key", "v1 first", "v2 second!");
    assertThat(services.getRequests()).containsExactly("first", "text 0", "second!");
    assertThat(services.getCallIds()).hasSize(3);
  }

  @Test
  void divergenceWithoutTheRecordedVersionPausesUntilItIsAdded() {
    startWith(holdsV1);
    openHold("first");

    deployToAll(holdsV2);
    unavailableServices.clear();

    assertThat(waitUntilPaused("key").error())
        .contains(
            services.getCallIds().getFirst(),
            "call 'notify'",
            "version v1 made the call and version v2 ran");
    deployToAll(holdsV2.withOtherVersion(holdsV1));
    retryKey("key");
    assertEmits("key", "v1 first");
    assertThat(services.getCallIds()).hasSize(1);
  }

  /** The same holds for a rollback that keeps the newer jar. Only that jar has the service. */
  @Test
  void oldNodeFinishesTheCallOfANewNodeWithTheStagedVersion() {
    startWith(holdsV1.withOtherVersion(holdsV2));
    SimulatedNode newNode = findLeader();
    restartWith(newNode, holdsV2.withOtherVersion(holdsV1));
    pollUntil(
        "the new node leads",
        () -> {
          findLeader().transferLeadership(0, newNode);
          return findLeader().equals(newNode);
        });
    unavailableServices.add(TEXTS.name());
    var first = submitEvent("key", "first");
    waitUntil("the text is sent", () -> !services.getAttempts().isEmpty());

    newNode.losePower();
    runFor(Duration.ofSeconds(1));
    unavailableServices.clear();
    awaitProcessed(List.of(first, submitEvent("key", "second")));

    assertEmits("key", "v2 first!", "v1 second");
    assertThat(services.getCallIds()).hasSize(3);
  }

  @Test
  void retryRunsTheFixEvenIfTheFailedVersionIsAvailable() {
    Application failing =
        createVersion(
            "v0",
            (context, event) -> {
              throw new IllegalStateException(
                  "failed after " + context.call("hold", PAYMENTS, event));
            },
            PAYMENTS);
    startWith(failing);
    var _ = submitEvent("key", "first");
    assertThat(waitUntilPaused("key").error()).contains("failed after first");

    deployToAll(holdsV1.withOtherVersion(failing));
    retryKey("key");

    assertEmits("key", "v1 first");
    assertThat(services.getAttempts()).hasSize(1);
  }

  @Test
  void callOfARemovedServiceWaitsForItsVersion() {
    startWith(holdsV1);
    openHold("first");
    deployToAll(scansV1.withVersion("v3"));
    unavailableServices.clear();
    runFor(Duration.ofSeconds(10));
    assertThat(readKey("key").openCallIds()).isEqualTo(services.getCallIds());

    deployToAll(scansV1.withVersion("v3").withOtherVersion(holdsV1));

    assertEmits("key", "v1 first");
    assertThat(services.getCallIds()).hasSize(1);
  }

  private static Application createVersion(
      String version, KeyedHandler<String> handler, Service<?, ?>... services) {
    Application.Builder builder =
        Application.builder().addKeyType(ITEMS, handler).addOutput(LOG, SUBSCRIPTION);
    Arrays.stream(services).forEach(service -> builder.addService(service, UNUSED_URI));
    return builder.build().withVersion(version);
  }

  private void startWith(Application version) {
    startCluster();
    deployToAll(version);
  }

  private void deployToAll(Application version) {
    cluster.getNodes().forEach(node -> restartWith(node, version));
  }

  private void restartWith(SimulatedNode node, Application version) {
    node.kill();
    node.setApplication(version);
    node.start();
    waitUntilReady();
  }

  private void openHold(String event) {
    unavailableServices.add(PAYMENTS.name());
    var _ = submitEvent("key", event);
    waitUntil("the hold is sent", () -> !services.getAttempts().isEmpty());
  }

  private void retryKey(String key) {
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), key));
  }

  private ParcelV2 readParcel(String key) {
    return awaitResult(client.getStateReader().readValue(ITEMS, key, PARCEL_V2)).orElseThrow();
  }
}
