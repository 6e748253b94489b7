package dev.dockslip.verification.chaos.application;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ValueState;
import dev.dockslip.verification.chaos.application.PoisonEvent.Action;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A handler that misuses the heap, threads, messages or a service, as each event tells it to. */
public final class PoisonHandler implements KeyedHandler<PoisonEvent> {
  public static final KeyType<PoisonEvent> KEY_TYPE = KeyType.of("poison", PoisonEvent.class);

  /** A type of its own, because the scheduler predicts slow runs by key type. */
  public static final KeyType<PoisonEvent> CPU_BOUND_KEY_TYPE =
      KeyType.of("cpu-bound", PoisonEvent.class);

  public static final ValueState<Long> EVENT_COUNT = ValueState.of("event_count", Long.class);
  public static final MapState<String> ENTRIES = MapState.of("entries", String.class);

  /** A burst sends its messages to keys that consist of this prefix and an index. */
  public static final String RECEIVER_PREFIX = "receiver-";

  public static final int RECEIVER_COUNT = 1000;
  public static final int BURST_MESSAGE_COUNT = 100;

  private static final Service<Long, Long> SERVICE = Service.of("failing", Long.class, Long.class);
  private static final int MESSAGE_BYTES = 2 << 10;
  private static final int ENTRY_BYTES = 512 << 10;

  private PoisonHandler() {}

  /** Declares the key types, and a service with the longest durations that a policy accepts. */
  static void addDeclarations(Application.Builder builder) {
    builder
        .addKeyType(KEY_TYPE, new PoisonHandler())
        .addKeyType(CPU_BOUND_KEY_TYPE, new PoisonHandler())
        .addService(
            SERVICE,
            (_, endTimeMs) -> failUntil(endTimeMs),
            ServicePolicy.DEFAULT
                .withIdempotencyWindow(Duration.ofMillis(Long.MAX_VALUE))
                .withTimeout(Duration.ofDays(365)));
  }

  @Override
  public void onEvent(Context context, PoisonEvent event) {
    long count = context.state(EVENT_COUNT).orElse(0L) + 1;
    context.state(EVENT_COUNT).set(count);
    switch (event.action()) {
      case NONE -> {}
      case REPLY -> context.reply(Codec.utf8(), Long.toString(count));
      case SEND_BURST -> sendBurst(context, event.argument());
      case SEND_TWO_COPIES -> {
        context.send(KEY_TYPE, context.key(), event);
        context.send(KEY_TYPE, context.key(), event);
      }
      case ALLOCATE_WITHOUT_BOUND -> allocateArrays(Integer.MAX_VALUE, 64 << 10);
      case ALLOCATE_LARGEST_ARRAY -> allocateArrays(1, Integer.MAX_VALUE);
      case EXIT_JVM -> System.exit(1);
      case STORE_ENTRIES -> storeEntries(context, event.argument());
      case COMPUTE -> spinFor(event.argument());
      case READ_SOCKET -> readSocket(Math.toIntExact(event.argument()));
      case CALL -> context.call("call", SERVICE, event.argument());
    }
  }

  private static void sendBurst(Context context, long startTimeMs) {
    while (System.currentTimeMillis() < startTimeMs && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkUntil(startTimeMs);
    }
    for (int count = 0; count < BURST_MESSAGE_COUNT; count++) {
      context.send(
          KEY_TYPE,
          RECEIVER_PREFIX + context.random().nextInt(RECEIVER_COUNT),
          PoisonEvent.of(Action.NONE).withPadding(MESSAGE_BYTES, context.random()));
    }
  }

  private static void allocateArrays(int arrayCount, int arrayBytes) {
    List<byte[]> arrays = new ArrayList<>();
    while (arrays.size() < arrayCount) {
      arrays.add(new byte[arrayBytes]);
    }
  }

  private static void storeEntries(Context context, long entryCount) {
    for (long index = 0; index < entryCount; index++) {
      context
          .state(ENTRIES)
          .put(
              context.newId().toString(),
              PoisonEvent.createRandomText(ENTRY_BYTES, context.random()));
    }
  }

  private static void spinFor(long durationMs) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(durationMs)) {
      Thread.onSpinWait();
    }
  }

  private static void readSocket(int port) {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      var _ = socket.getInputStream().readAllBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static long failUntil(long endTimeMs) throws IOException {
    if (System.currentTimeMillis() < endTimeMs) {
      throw new IOException("the request fails until " + endTimeMs);
    }
    return endTimeMs;
  }
}
