package dev.dockslip.testkit;

import static dev.dockslip.testkit.Applications.ECHO;
import static dev.dockslip.testkit.Applications.ENTRIES;
import static dev.dockslip.testkit.Applications.KEYS;
import static dev.dockslip.testkit.Applications.MAILBOXES;
import static dev.dockslip.testkit.Applications.NOTES;
import static dev.dockslip.testkit.Applications.VALUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import dev.dockslip.api.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class ContextThreadTest {
  /** Each function runs on the handler's thread, and returns the operation to run elsewhere. */
  static final List<Named<Function<Context, Runnable>>> OPERATIONS =
      List.of(
          named("emit", context -> () -> context.emit(NOTES, "other")),
          named("preview", context -> () -> context.preview(NOTES, "other")),
          named("reply", context -> () -> context.reply("other")),
          named("send", context -> () -> context.send(MAILBOXES, "b", "other")),
          named("call", context -> () -> context.call("echo", ECHO, "other")),
          named("callAsync", context -> () -> context.callAsync("echo", ECHO, "other")),
          named("deleteKey", context -> context::deleteKey),
          named("newId", context -> context::newId),
          named("random", context -> context.random()::nextInt),
          named("value", context -> context.state(VALUE)::get),
          named("map", context -> context.state(ENTRIES)::clear),
          named("timer", context -> () -> context.timers().set("timer", Duration.ZERO)));

  @ParameterizedTest
  @FieldSource("OPERATIONS")
  void useOnAnotherThreadFailsTheInvocationEvenIfItsExceptionIsSwallowed(
      Function<Context, Runnable> operation) {
    TestRuntime runtime =
        startRuntime(
            (context, event) -> {
              context.emit(NOTES, event);
              CompletableFuture.runAsync(
                      operation.apply(context), Thread.ofPlatform().name("other-thread")::start)
                  .exceptionally(_ -> null)
                  .join();
            });

    assertThat(runtime.submit(KEYS, "a", "event").error()).contains("thread 'other-thread'");
    assertThat(runtime.getKeyState(KEYS, "a").paused()).isTrue();
    assertThat(runtime.getEmits(NOTES)).isEmpty();
    assertThat(runtime.getCalls(ECHO)).isEmpty();
  }

  @ParameterizedTest
  @FieldSource("OPERATIONS")
  void useAfterTheInvocationThrows(Function<Context, Runnable> operation) {
    List<Runnable> escaped = new ArrayList<>();
    startRuntime((context, _) -> escaped.add(operation.apply(context))).submit(KEYS, "a", "event");

    assertThatThrownBy(escaped.getFirst()::run).hasMessageContaining("had ended");
  }

  private static TestRuntime startRuntime(BiConsumer<Context, String> handler) {
    return TestRuntime.start(() -> Applications.createApplication(handler));
  }
}
