package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.Attribute;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.DeadLetter;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Output;
import dev.dockslip.api.TerminalException;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.EmitPage;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.KeyQuery;
import dev.dockslip.client.Outcome;
import dev.dockslip.protocol.message.JournalRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key expires after its idle timeout, and never earlier or while it has work. */
final class IdleExpiryTest extends KeySetScenario {
  private static final KeyType<String> SESSIONS = new KeyType<>("session", Codec.utf8());
  private static final KeyQuery ALL_SESSIONS = KeyQuery.of(SESSIONS);
  private static final Attribute<String> EVENT = Attribute.ofText("event");
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private record SessionHandler(Optional<Duration> timeout) implements KeyedHandler<String> {
    @Override
    public void onEvent(Context context, String event) {
      countOrDelete(context, event);
      switch (event) {
        case "timer" -> context.timers().set("reminder", TIMEOUT.multipliedBy(2));
        case "async" -> context.callAsync("call", TEXTS, event);
        case "attribute" -> context.attribute(EVENT).set(event);
        case "fail" -> throw new TerminalException(event);
        default -> {}
      }
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {
      countOrDelete(context, timer.name());
    }

    @Override
    public List<Attribute<?>> getAttributes() {
      return List.of(EVENT);
    }

    @Override
    public Optional<Duration> getIdleTimeout() {
      return timeout;
    }
  }

  IdleExpiryTest() {
    application.addKeyType(SESSIONS, new SessionHandler(Optional.of(TIMEOUT)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void onlyIdleKeysExpireThroughFaultsSplitsAndARestore(long seed) {
    random = new SplittableRandom(seed);
    startCluster();
    List<String> activeKeys = createNames("active", 10);
    createNames("idle", 30).forEach(key -> processSession(key, "attribute"));
    processEvent("other type", "create");

    // The input watermark stays behind for over a minute after the restore.
    int round = 0;
    for (; round < 8 || countKeys(ALL_SESSIONS) > activeKeys.size(); round++) {
      assertThat(round).as("rounds until the idle keys have expired").isLessThan(60);
      activeKeys.forEach(key -> processSession(key, "ping"));
      if (round < 8) {
        scheduleRandomFault();
      }
      runFor(Duration.ofSeconds(2));
      if (round == 0) {
        assertThat(countKeys(ALL_SESSIONS)).isEqualTo(40);
        activeKeys.forEach(key -> processSession(key, "ping"));
        restoreLatestState();
      }
    }

    assertThat(listKeys(ALL_SESSIONS)).containsExactlyInAnyOrderElementsOf(activeKeys);
    for (String key : activeKeys) {
      assertThat(readSessionCount(key)).isEqualTo(round + 1);
    }
    assertThat(countKeys(ALL_SESSIONS.where("event = attribute"))).isZero();
    runFor(TIMEOUT.plusSeconds(5));
    assertThat(listKeys(ALL_SESSIONS)).isEmpty();
    assertThat(listKeys(ALL_ITEMS)).containsExactly("other type");
  }

  @Test
  void keyWithATimerACallOrAWaitingInputStays() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startCluster();
    Stream.of("timer", "async", "fail", "paused", DELETE)
        .forEach(event -> processSession(event, event));
    awaitResult(client.getAdmin().pauseKey(SESSIONS.name(), "paused"));
    assertThat(listKeys(ALL_SESSIONS))
        .containsExactlyInAnyOrder("timer", "async", "fail", "paused");

    runFor(TIMEOUT.plusSeconds(5));
    CompletableFuture<Outcome> waiting = producer.submit(SESSIONS, "paused", "ping");
    runFor(Duration.ofSeconds(1));
    awaitResult(client.getAdmin().retryKey(SESSIONS.name(), "paused"));
    awaitResult(waiting);

    assertThat(listKeys(ALL_SESSIONS)).containsExactlyInAnyOrder("timer", "async", "paused");
    assertThat(readSessionCount("paused")).isEqualTo(2);
    runFor(TIMEOUT);
    assertThat(readSessionCount("timer")).isEqualTo(2);
    assertThat(
            awaitResult(client.getJournalReader().readJournal(SESSIONS.name(), "timer", 10))
                .records())
        .flatMap(JournalRecord::timerChanges)
        .map(JournalRecord.TimerChange::name)
        .containsExactly("reminder");
  }

  @Test
  void keyStaysWhileALaggingSourceMayHoldItsEvents() {
    startCluster();
    Stream.of("late", "idle").forEach(key -> processSession(key, "ping"));
    producer.setSourceTime(getTrueTime());

    runFor(TIMEOUT.multipliedBy(3));
    processSession("late", "ping");

    assertThat(readSessionCount("late")).isEqualTo(2);
    assertThat(readSessionCount("idle")).isEqualTo(1);
    // A source that always lags a little does not keep a key for good.
    producer.setSourceTime(getTrueTime().minusSeconds(5));
    pollUntil("the idle key has expired", () -> readSessionCount("idle") == 0);
  }

  @Test
  void keyStaysAfterARestoreUntilItsLossIsAccepted() throws IOException {
    startCluster();
    processSession("key", "ping");
    runFor(Duration.ofSeconds(3));

    restoreCluster(RestoreTarget.LATEST, /* nodeCount= */ 3);
    runFor(TIMEOUT.multipliedBy(3));

    assertThat(readSessionCount("key")).isEqualTo(1);
    enableCalls();
    pollUntil("the key has expired", () -> readSessionCount("key") == 0);
  }

  @Test
  void deploymentRaisesOrRemovesTheTimeoutOfExistingKeys() {
    startCluster();
    processSession("key", "ping");

    deployTimeout(Optional.of(TIMEOUT.multipliedBy(3)));
    runFor(TIMEOUT.multipliedBy(2));
    assertThat(readSessionCount("key")).isEqualTo(1);
    deployTimeout(Optional.empty());
    runFor(TIMEOUT.multipliedBy(2));

    assertThat(readSessionCount("key")).isEqualTo(1);
    assertThat(awaitResult(client.getStateReader().readKey(SESSIONS.name(), "key")).timers())
        .isEmpty();
  }

  @Test
  void useUnderAVersionWithoutATimeoutCountsAfterARollback() {
    startCluster();
    processSession("key", "ping");
    deployTimeout(Optional.empty());
    runFor(TIMEOUT.dividedBy(2));
    processSession("key", "ping");

    deployTimeout(Optional.of(TIMEOUT));
    runFor(TIMEOUT.multipliedBy(3).dividedBy(4));

    assertThat(readSessionCount("key")).isEqualTo(2);
  }

  @Test
  void idleTimerOfARemovedKeyTypePausesNoKey() {
    startCluster();
    processSession("key", "ping");
    Application changed = Application.builder().addKeyType(ITEMS, (_, _) -> {}).build();
    cluster.getNodes().forEach(node -> node.setApplication(changed));
    restartAllNodes(Duration.ofMillis(100));
    runFor(TIMEOUT.multipliedBy(2));

    deployTimeout(Optional.of(TIMEOUT));

    assertThat(awaitResult(client.getStateReader().readKey(SESSIONS.name(), "key")).error())
        .isEmpty();
    assertThat(readSessionCount("key")).isEqualTo(1);
  }

  @Test
  void oldDeadLetterKeepsNoPayloadOfDiscardedOnes() {
    partitionCount = 1;
    eventHandler =
        (_, event) -> {
          throw new TerminalException(event.substring(0, 3));
        };
    startCluster();
    processEvent("old", "old");
    createNames("key", 20).forEach(key -> processEvent(key, "new" + "x".repeat(10_000)));

    awaitResult(client.getAdmin().discardDeadLetters(ITEMS.name(), "new"));

    pollUntil("the payloads are released", () -> readPartitionStatus().backlogBytes() < 2_000);
    EmitPage<DeadLetter> page =
        awaitResult(client.peekEmits(Output.DEAD_LETTERS, 0, 0, Duration.ZERO));
    assertThat(page.emits()).map(Emitted::key).containsExactly("old");
    assertThat(page.getLastSequence()).isEqualTo(21);
  }

  private void deployTimeout(Optional<Duration> timeout) {
    Application changed =
        Application.builder().addKeyType(SESSIONS, new SessionHandler(timeout)).build();
    cluster.getNodes().forEach(node -> node.setApplication(changed));
    restartAllNodes(Duration.ofMillis(100));
  }

  private void processSession(String key, String event) {
    awaitResult(producer.submit(SESSIONS, key, event));
  }

  private int readSessionCount(String key) {
    return awaitResult(client.getStateReader().readValue(SESSIONS, key, COUNT)).orElse(0);
  }
}
