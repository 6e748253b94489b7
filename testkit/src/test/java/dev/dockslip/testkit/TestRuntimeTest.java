package dev.dockslip.testkit;

import static dev.dockslip.testkit.Applications.ECHO;
import static dev.dockslip.testkit.Applications.ENTRIES;
import static dev.dockslip.testkit.Applications.KEYS;
import static dev.dockslip.testkit.Applications.NOTES;
import static dev.dockslip.testkit.Applications.REMOTE;
import static dev.dockslip.testkit.Applications.VALUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.CallTimeoutException;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyType;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.testkit.EventResult.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TestRuntimeTest {
  @Test
  void firesEachTimerExactlyAtItsDueTime() {
    TestRuntime runtime =
        startRuntime((context, delay) -> context.timers().set(delay, Duration.parse(delay)));
    runtime.submitBatch(KEYS, "a", List.of("P3650D", "PT0.001S", "PT1H"));
    runtime.submit(KEYS, "b", "P30D");

    runtime.advanceTime(Duration.ofHours(1).minusMillis(1));
    assertThat(runtime.getTimers(KEYS, "a")).containsOnlyKeys("PT1H", "P3650D");
    runtime.advanceTime(Duration.ofDays(4000));

    assertThat(runtime.getEmits(NOTES))
        .containsExactly(
            "PT0.001S at 2030-01-01T00:00:00.001Z",
            "PT1H at 2030-01-01T01:00:00Z",
            "P30D at 2030-01-31T00:00:00Z",
            "P3650D at 2039-12-30T00:00:00Z");
  }

  @Test
  void boundedWaitEndsInVirtualTimeAndTheLateResultFollows() {
    TestRuntime runtime =
        startRuntime(
            (context, event) -> {
              try {
                context.call("hold", REMOTE, event, Duration.ofSeconds(30));
              } catch (CallTimeoutException _) {
                context.emit(NOTES, "timeout");
              }
            });
    runtime.fakeService(
        REMOTE,
        (_, _) -> {
          throw new IllegalStateException("outage");
        });

    assertThat(runtime.submit(KEYS, "a", "request").error()).contains("call 'hold'", "outage");
    runtime.advanceTime(Duration.ofSeconds(30).minusMillis(1));
    runtime.crash();
    assertThat(runtime.getEmits(NOTES)).isEmpty();
    runtime.advanceTime(Duration.ofMillis(1));
    assertThat(runtime.getEmits(NOTES)).containsExactly("timeout");

    runtime.fakeService(REMOTE, (_, _) -> "late");
    runtime.advanceTime(Duration.ofMinutes(1));
    assertThat(runtime.getEmits(NOTES)).hasSize(2).last().asString().startsWith("late");
    assertThat(runtime.getCalls(REMOTE)).hasSize(1);
  }

  @Test
  void showsRepliesMapsAndPreviewsAndKeepsStateAcrossACrash() {
    TestRuntime runtime =
        startRuntime(
            (context, event) -> {
              IntStream.range(0, 2500)
                  .forEach(index -> context.state(ENTRIES).put("entry-" + index, event));
              context.preview(NOTES, "preview");
              context.reply(context.call("echo", ECHO, event));
            });

    assertThat(runtime.submit(KEYS, "a", "hello").decodeReply(Codec.json(String.class)))
        .isEqualTo("hello");
    runtime.crash();

    assertThat(runtime.getState(KEYS, "a", ENTRIES))
        .hasSize(2500)
        .containsEntry("entry-7", "hello");
    assertThat(runtime.getPreviews(NOTES)).containsExactly("preview");
    assertThat(runtime.getEmits(NOTES)).isEmpty();
  }

  @Test
  void uncaughtRefusalPausesTheKeyOnlyAfterAnotherCallHasSucceeded() {
    AtomicBoolean isFixed = new AtomicBoolean();
    TestRuntime runtime =
        startRuntime(
            (context, event) -> {
              if (event.equals("dependent")) {
                context.call("hold", ECHO, event);
              }
              try {
                context.call("book", REMOTE, event);
              } catch (CallRefusedException refusal) {
                if (!isFixed.get()) {
                  throw refusal;
                }
                context.emit(NOTES, context.call("release", ECHO, "released"));
              }
            });
    runtime.fakeService(
        REMOTE,
        (_, _) -> {
          throw new CallRefusedException(422, "no dock");
        });

    assertThat(runtime.submit(KEYS, "a", "single").status()).isEqualTo(EventResult.Status.FAILED);
    assertThat(runtime.submit(KEYS, "a", "dependent").error()).contains("call 'hold'", "no dock");
    assertThat(runtime.getKeyState(KEYS, "a").paused()).isTrue();

    isFixed.set(true);
    runtime.retryKey(KEYS, "a");
    assertThat(runtime.getEmits(NOTES)).containsExactly("released");
    assertThat(runtime.getCalls(ECHO)).hasSize(2);
  }

  /** Every runtime has the same cluster id, like a cluster that is wiped and founded again. */
  @Test
  void clusterThatIsFoundedAgainWithTheSameIdRepeatsNoCallId() {
    List<String> callIds = new ArrayList<>();
    for (Duration delay : List.of(Duration.ZERO, Duration.ofMinutes(1))) {
      TestRuntime runtime = startRuntime((context, event) -> context.call("hold", ECHO, event));
      runtime.advanceTime(delay);
      runtime.submit(KEYS, "a", "request");
      callIds.add(runtime.getCalls(ECHO).getFirst().callId());
    }

    assertThat(callIds).doesNotHaveDuplicates();
  }

  @Test
  void retriesPausesSkipsAndRedrives() {
    AtomicBoolean isBroken = new AtomicBoolean(true);
    TestRuntime runtime =
        startRuntime(
            (context, event) -> {
              if (event.equals("fragile") && isBroken.get()) {
                throw new IllegalStateException("defect");
              }
              context.emit(NOTES, event);
            });

    assertThat(runtime.submitBatch(KEYS, "a", List.of("fragile", "later")))
        .allSatisfy(
            result -> {
              assertThat(result.status()).isEqualTo(Status.WAITING);
              assertThat(result.error()).contains("defect");
            });
    runtime.advanceTime(Duration.ofSeconds(2));
    assertThat(runtime.getKeyState(KEYS, "a").paused()).isTrue();
    runtime.retryKey(KEYS, "a");
    assertThat(runtime.getKeyState(KEYS, "a").paused()).isFalse();
    runtime.skipInvocation(KEYS, "a");
    isBroken.set(false);
    runtime.redriveDeadLetter(runtime.getDeadLetters().getFirst());

    assertThat(runtime.getEmits(NOTES)).containsExactly("later", "fragile");
    assertThat(runtime.getJournal(KEYS, "a"))
        .extracting(JournalRecord::redriven)
        .containsExactly(false, false, true);
  }

  @Test
  void readsAJournalWhoseRecordsAreFarApartInTheLog() {
    TestRuntime runtime = startRuntime((context, event) -> context.state(VALUE).set(event));
    // Reads cover the log in windows, the first of 512 entries.
    for (int index = 0; index < 1_200; index++) {
      runtime.submit(KEYS, index % 599 == 0 ? "sparse" : "other", "event");
    }

    assertThat(runtime.getJournal(KEYS, "sparse"))
        .extracting(JournalRecord::invocationId)
        .containsExactly(1L, 600L, 1_199L);
  }

  @Test
  void sendsARefusedCallToTheDeadLetters() {
    TestRuntime runtime =
        startRuntime(
            (context, event) -> context.state(VALUE).set(context.call("call", REMOTE, event)));
    runtime.fakeService(
        REMOTE,
        (_, _) -> {
          throw new CallRefusedException(402, "no funds");
        });

    EventResult result = runtime.submit(KEYS, "a", "request");

    assertThat(result.status()).isEqualTo(Status.FAILED);
    assertThat(result.error()).contains("402: no funds");
    assertThat(runtime.getDeadLetters().getFirst().callIds())
        .containsExactly(runtime.getCalls(REMOTE).getFirst().callId());
    assertThat(runtime.getState(KEYS, "a", VALUE)).isEmpty();
  }

  @Test
  void pausesAKeyWhoseCallReachesItsDeadline() {
    TestRuntime runtime = startRuntime((context, event) -> context.call("call", REMOTE, event));
    runtime.fakeService(
        REMOTE,
        (_, _) -> {
          throw new IOException("unreachable");
        });

    runtime.submit(KEYS, "a", "request");
    runtime.advanceTime(Duration.ofDays(1));

    assertThat(runtime.getKeyState(KEYS, "a").error())
        .contains("reached its deadline", "unreachable");
  }

  @Test
  void namesTheMistakesOfATest() {
    TestRuntime runtime = startRuntime((context, event) -> context.call("call", REMOTE, event));

    assertThatThrownBy(() -> runtime.submit(KeyType.of("other", String.class), "a", ""))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("no key type 'other'");
    assertThatThrownBy(() -> runtime.advanceTime(Duration.ofSeconds(-1)))
        .hasMessageContaining("is negative");
    assertThatThrownBy(() -> runtime.submit(KEYS, "a", "request"))
        .hasMessageContaining("'remote', which has no fake");
  }

  @Test
  void stopsAnEndlessCycleOfMessages() {
    TestRuntime runtime = startRuntime((context, event) -> context.send(KEYS, "a", event));

    assertThatThrownBy(() -> runtime.submit(KEYS, "a", "again"))
        .hasMessageContaining("form a cycle");
  }

  private static TestRuntime startRuntime(BiConsumer<Context, String> handler) {
    return TestRuntime.start(() -> Applications.createApplication(handler));
  }
}
