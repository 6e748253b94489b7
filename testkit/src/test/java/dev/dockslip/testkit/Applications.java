package dev.dockslip.testkit;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ValueState;
import java.net.URI;
import java.util.function.BiConsumer;

/** Builds small applications around one handler of text events. */
final class Applications {
  static final KeyType<String> KEYS = KeyType.of("key", String.class);
  static final KeyType<String> MAILBOXES = KeyType.of("mailbox", String.class);
  static final ValueState<String> VALUE = ValueState.of("value", String.class);
  static final MapState<String> ENTRIES = MapState.of("entries", String.class);
  static final Output<String> NOTES = Output.of("notes", String.class);
  static final Service<String, String> REMOTE = Service.of("remote", String.class, String.class);
  static final Service<String, String> ECHO = Service.of("echo", String.class, String.class);

  private Applications() {}

  /** Timers, call results and the messages to {@link #MAILBOXES} are emitted to {@link #NOTES}. */
  static Application createApplication(BiConsumer<Context, String> eventHandler) {
    KeyedHandler<String> handler =
        new KeyedHandler<>() {
          @Override
          public void onEvent(Context context, String event) {
            eventHandler.accept(context, event);
          }

          @Override
          public void onTimer(Context context, FiredTimer timer) {
            context.emit(NOTES, timer.name() + " at " + context.now());
          }

          @Override
          public void onCallResult(Context context, CallResult result) {
            context.emit(NOTES, result.decodeResponse(REMOTE) + " " + context.newId());
          }
        };
    return Application.builder()
        .addKeyType(KEYS, handler)
        .addKeyType(
            MAILBOXES, (context, message) -> context.emit(NOTES, message + " " + context.newId()))
        .addOutput(NOTES)
        .addService(REMOTE, URI.create("http://remote.invalid/"))
        .addService(ECHO, (_, request) -> request, ServicePolicy.DEFAULT)
        .build();
  }
}
