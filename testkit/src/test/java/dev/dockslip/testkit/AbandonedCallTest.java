package dev.dockslip.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.CallTimeoutException;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FailurePolicy;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.TerminalException;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No failure lets a key continue past a call that may have taken effect, unless it is abandoned.
 */
class AbandonedCallTest {
  private static final KeyType<String> KEYS = new KeyType<>("item", Codec.utf8());
  private static final Output<String> LOG = new Output<>("log", Codec.utf8());
  private static final Service<String, String> HOLDS = Service.of("holds", String.class);
  private static final Service<String, String> REFUSING = Service.of("refusing", String.class);
  private static final Service<String, String> TEXTS = Service.of("texts", String.class);
  private static final Duration RETRY_DURATION = Duration.ofMinutes(1);

  enum Failure {
    TERMINAL_EXCEPTION,
    EXHAUSTED_RETRIES,
    UNCAUGHT_REFUSAL,
    OVERSIZED_EMIT,
    OVERSIZED_RECORD,
    DELETION_AND_EXCEPTION;

    void run(Context context) {
      switch (this) {
        case TERMINAL_EXCEPTION -> throw new TerminalException("invalid zone");
        case EXHAUSTED_RETRIES -> throw new IllegalStateException("invalid zone");
        case UNCAUGHT_REFUSAL -> context.call("refused", REFUSING, "");
        case OVERSIZED_EMIT -> context.emit(LOG, "x".repeat(2 << 20));
        case OVERSIZED_RECORD -> {
          for (int index = 0; index < 9; index++) {
            context.emit(LOG, "x".repeat(1 << 19));
          }
        }
        case DELETION_AND_EXCEPTION -> {
          context.deleteKey();
          throw new TerminalException("invalid zone");
        }
      }
    }
  }

  private Consumer<Context> eventHandler = _ -> {};
  private @Nullable BiConsumer<Context, CallResult> resultHandler;
  private boolean isHoldServiceDown;
  private final TestRuntime runtime = TestRuntime.start(this::createApplication);

  @ParameterizedTest
  @EnumSource
  void failureAfterASuccessfulCallPausesTheKey(Failure failure) {
    submitEvent(
        context -> {
          context.call("hold", HOLDS, "amount");
          failure.run(context);
        });

    assertPaused("call 'hold' with id " + getHoldId() + " took effect");
    runtime.crash();
    runtime.submit(KEYS, "key", "next");
    assertThat(runtime.getCalls(HOLDS)).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void failureAfterAnAbandonedCallIsADeadLetter(Failure failure) {
    submitEvent(
        context -> {
          context.call("hold", HOLDS, "amount");
          context.abandonCall("hold");
          failure.run(context);
        });

    assertThat(getState().paused()).isFalse();
    assertThat(runtime.getDeadLetters().getFirst().callIds()).contains(getHoldId());
  }

  @ParameterizedTest
  @EnumSource
  void failureInTheHandlerOfASuccessfulResultPausesTheKey(Failure failure) {
    resultHandler = (context, _) -> failure.run(context);

    submitEvent(context -> context.callAsync("hold", HOLDS, "amount"));

    assertPaused(getHoldId() + " took effect");
  }

  @Test
  void handlerOfAResultCanAbandonItsCall() {
    resultHandler =
        (context, result) -> {
          context.abandonCall(result.name());
          throw new TerminalException("invalid zone");
        };

    submitEvent(context -> context.callAsync("hold", HOLDS, "amount"));

    assertThat(runtime.getDeadLetters()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"hold", "other"})
  void abandonmentCoversOnlyEarlierCallsOfItsName(String secondName) {
    submitEvent(
        context -> {
          context.call("hold", HOLDS, "first");
          context.abandonCall("hold");
          context.call(secondName, HOLDS, "second");
          throw new TerminalException("invalid zone");
        });

    assertPaused(runtime.getCalls(HOLDS).getLast().callId() + " took effect");
  }

  @Test
  void abandoningAnUnknownNameAbandonsNothing() {
    submitEvent(
        context -> {
          context.call("hold", HOLDS, "amount");
          context.abandonCall("hodl");
        });

    assertPaused("neither made a synchronous call 'hodl'");
  }

  @Test
  void undecodableResponsePausesTheKey() {
    submitEvent(
        context -> context.call("hold", Service.of("holds", String.class, Long.class), "amount"));

    assertPaused("its response cannot be decoded");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uncaughtUnknownOutcomePausesTheKey(boolean isAsync) {
    submitEvent(
        context -> {
          var _ = isAsync ? context.callAsync("text", TEXTS, "") : context.call("text", TEXTS, "");
        });

    assertPaused("may have taken effect and is not abandoned");
  }

  @Test
  void failureAfterATimedOutWaitPausesTheKey() {
    isHoldServiceDown = true;

    submitEvent(
        context -> {
          callWithMaxWait(context);
          throw new TerminalException("the payment service is down");
        });

    assertPaused(getHoldId() + " may have taken effect");
  }

  @Test
  void lateResponseWithoutAHandlerPausesTheKeyUntilOneIsDeployed() {
    isHoldServiceDown = true;
    submitEvent(AbandonedCallTest::callWithMaxWait);
    assertThat(getState().paused()).isFalse();

    runtime.crash();
    isHoldServiceDown = false;
    runtime.advanceTime(RETRY_DURATION);

    assertPaused("does not override onCallResult");
    assertThatThrownBy(() -> runtime.skipInvocation(KEYS, "key")).hasMessageContaining(getHoldId());
    resultHandler = (context, result) -> context.emit(LOG, "late: " + result.isLate());
    runtime.retryKey(KEYS, "key");
    assertThat(runtime.getEmits(LOG)).containsExactly("late: true");
  }

  @Test
  void responseOfCallAsyncNeedsNoHandler() {
    submitEvent(context -> context.callAsync("hold", HOLDS, "amount"));

    assertThat(getState().paused()).isFalse();
    assertThat(runtime.getDeadLetters()).isEmpty();
  }

  @Test
  void skipMustAbandonTheCallsThatThePausedKeyShows() {
    submitEvent(AbandonedCallTest::holdAndFail);

    JournalRecord invocation = getState().openInvocation();
    assertThat(invocation.trigger().payload()).asString().isEqualTo("event");
    assertThat(invocation.calls())
        .singleElement()
        .satisfies(call -> assertThat(call.callId()).isEqualTo(getHoldId()))
        .satisfies(call -> assertThat(call.result()).asString().isEqualTo("held"));
    assertThatThrownBy(() -> runtime.skipInvocation(KEYS, "key"))
        .hasMessageContainingAll(getHoldId() + " took effect", "--abandon-calls");
    assertPaused("invalid zone");

    runtime.skipInvocationAndAbandonCalls(KEYS, "key");

    assertThat(getState().paused()).isFalse();
    assertThat(getState().openInvocation()).isNull();
    assertThat(runtime.getDeadLetters().getFirst().callIds()).containsExactly(getHoldId());
  }

  @Test
  void redrivePausesOnlyForTheCallsThatItAdds() {
    submitEvent(AbandonedCallTest::holdAndFail);
    runtime.skipInvocationAndAbandonCalls(KEYS, "key");

    runtime.redriveDeadLetter(runtime.getDeadLetters().getLast());
    assertThat(runtime.getDeadLetters()).hasSize(2);
    eventHandler =
        context -> {
          context.call("hold", HOLDS, "amount");
          holdAndFail(context);
        };
    runtime.redriveDeadLetter(runtime.getDeadLetters().getLast());

    assertThat(runtime.getDeadLetters()).hasSize(2);
    assertThat(getState().error()).contains(runtime.getCalls(HOLDS).get(1).callId());
    assertThatThrownBy(() -> runtime.skipInvocation(KEYS, "key"))
        .hasMessageContaining("--abandon-calls");
  }

  private static void holdAndFail(Context context) {
    context.call("hold", HOLDS, "amount");
    throw new TerminalException("invalid zone");
  }

  private static void callWithMaxWait(Context context) {
    try {
      context.call("hold", HOLDS, "amount", Duration.ofSeconds(1));
    } catch (CallTimeoutException _) {
      // The result arrives in onCallResult.
    }
  }

  private void submitEvent(Consumer<Context> handler) {
    eventHandler = handler;
    runtime.submit(KEYS, "key", "event");
    runtime.advanceTime(RETRY_DURATION);
  }

  private void assertPaused(String expectedError) {
    assertThat(getState().paused()).isTrue();
    assertThat(getState().error()).contains(expectedError);
    assertThat(runtime.getDeadLetters()).isEmpty();
  }

  private Response.KeyState getState() {
    return runtime.getKeyState(KEYS, "key");
  }

  private String getHoldId() {
    return runtime.getCalls(HOLDS).getFirst().callId();
  }

  private Application createApplication() {
    return Application.builder()
        .addKeyType(KEYS, new Handler())
        .addOutput(LOG)
        .addService(
            HOLDS,
            (_, _) -> {
              if (isHoldServiceDown) {
                throw new IOException("no answer");
              }
              return "held";
            },
            ServicePolicy.DEFAULT)
        .addService(
            REFUSING,
            (_, _) -> {
              throw new CallRefusedException(402, "declined");
            },
            ServicePolicy.DEFAULT)
        .addService(
            TEXTS,
            (_, _) -> {
              throw new IOException("no answer");
            },
            ServicePolicy.DEFAULT.withAtMostOnceDelivery())
        .build();
  }

  private final class Handler implements KeyedHandler<String> {
    @Override
    public void onEvent(Context context, String event) {
      eventHandler.accept(context);
    }

    @Override
    public void onCallResult(Context context, CallResult result) {
      if (resultHandler == null) {
        KeyedHandler.super.onCallResult(context, result);
      } else {
        resultHandler.accept(context, result);
      }
    }

    @Override
    public FailurePolicy getFailurePolicy() {
      return new FailurePolicy(2, Duration.ofMillis(10), FailurePolicy.Action.DEAD_LETTER);
    }
  }
}
