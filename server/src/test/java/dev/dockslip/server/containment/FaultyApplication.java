package dev.dockslip.server.containment;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ValueState;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs the {@link Action} that an event names, at the entry point that it names. */
public final class FaultyApplication implements ApplicationProvider {
  static final KeyType<String> KEYS =
      new KeyType<>("key", Codec.of(Codec.utf8()::encode, FaultyApplication::decodeEvent));
  static final ValueState<Integer> COUNT = ValueState.of("count", Integer.class);
  private static final Service<String, String> SERVICE =
      new Service<>("local", Codec.utf8(), Codec.utf8());

  static final String JDK_LOOP_END = "The loop inside the JDK has ended";
  private static final MethodType EXIT_TYPE = MethodType.methodType(void.class, int.class);

  /** Keeps the compiler from removing allocations. */
  static volatile Object garbage;

  enum EntryPoint {
    HANDLER,
    CODEC,
    FUNCTION
  }

  enum Action {
    RETURN,
    BLOCK,
    SPIN,
    CREATE_GARBAGE,
    CREATE_DIRECT_GARBAGE,
    RETAIN_SMALL_OBJECTS,
    RETAIN_LARGE_ARRAYS,
    RETAIN_IN_STREAM,
    RETAIN_AND_CATCH_ERRORS,
    RETAIN_ON_OWN_THREAD,
    RETAIN_IN_JDK_LOOP,
    RETAIN_DIRECT_BUFFERS,
    RETAIN_DIRECT_BY_REFERENCE,
    RETAIN_ARENA_SEGMENTS,
    ALLOCATE_MAX_ARRAY,
    ALLOCATE_ARRAY_IN_JDK,
    EXIT,
    EXIT_AND_CATCH_ERROR,
    HALT_BY_METHOD_REFERENCE,
    EXIT_BY_REFLECTION,
    EXIT_BY_METHOD_HANDLE,
    HALT_BY_BOUND_HANDLE,
    CRASH_IN_NATIVE_CODE,
    ABORT_IN_NATIVE_CODE,
    EXIT_IN_NATIVE_CODE
  }

  static String createEvent(EntryPoint entryPoint, Action action) {
    return entryPoint + " " + action;
  }

  @Override
  public Application createApplication(Map<String, String> properties) {
    return Application.builder()
        .addKeyType(KEYS, FaultyApplication::handleEvent)
        .addService(
            SERVICE,
            (_, event) -> runIfAddressed(EntryPoint.FUNCTION, event),
            ServicePolicy.DEFAULT)
        .build();
  }

  private static String decodeEvent(byte[] payload) {
    return runIfAddressed(EntryPoint.CODEC, Codec.utf8().decode(payload));
  }

  private static void handleEvent(Context context, String event) {
    int count = context.state(COUNT).orElse(0) + 1;
    context.state(COUNT).set(count);
    if (runIfAddressed(EntryPoint.HANDLER, event).startsWith(EntryPoint.FUNCTION.name())) {
      context.call("call", SERVICE, event);
    }
    context.reply(count);
  }

  private static String runIfAddressed(EntryPoint entryPoint, String event) {
    if (event.startsWith(entryPoint.name())) {
      runAction(Action.valueOf(event.substring(event.indexOf(' ') + 1)));
    }
    return event;
  }

  private static void runAction(Action action) {
    switch (action) {
      case RETURN -> {}
      case BLOCK -> LockSupport.parkNanos(Duration.ofMillis(30).toNanos());
      case SPIN -> spinFor(Duration.ofMillis(20));
      case CREATE_GARBAGE -> {
        for (long bytes = 0; bytes < 2 * Runtime.getRuntime().maxMemory(); bytes += 1024) {
          garbage = new byte[1024];
        }
      }
      case CREATE_DIRECT_GARBAGE -> {
        for (long bytes = 0; bytes < Runtime.getRuntime().maxMemory(); bytes += 1 << 20) {
          garbage = ByteBuffer.allocateDirect(1 << 20);
          garbage = Arena.ofAuto().allocate(1 << 20);
        }
      }
      case RETAIN_SMALL_OBJECTS -> retainArrays(new ArrayList<>(), 100);
      case RETAIN_LARGE_ARRAYS -> retainArrays(new ArrayList<>(), 4 << 20);
      case RETAIN_IN_STREAM -> garbage = Stream.generate(() -> new byte[1024]).toList();
      case RETAIN_AND_CATCH_ERRORS -> {
        List<byte[]> arrays = new ArrayList<>();
        while (true) {
          runAndCatchError(() -> retainArrays(arrays, 1024));
        }
      }
      case RETAIN_ON_OWN_THREAD ->
          CompletableFuture.runAsync(
                  () -> retainArrays(new ArrayList<>(), 1024), Thread.ofPlatform()::start)
              .join();
      case RETAIN_IN_JDK_LOOP -> {
        try {
          garbage =
              LongStream.range(0, Long.MAX_VALUE)
                  .mapToObj(Long::toBinaryString)
                  .distinct()
                  .toList();
        } finally {
          System.out.println(JDK_LOOP_END);
        }
      }
      case RETAIN_DIRECT_BUFFERS ->
          garbage = Stream.generate(() -> ByteBuffer.allocateDirect(1 << 20)).toList();
      case RETAIN_DIRECT_BY_REFERENCE ->
          garbage = Stream.generate(() -> 1 << 20).map(ByteBuffer::allocateDirect).toList();
      case RETAIN_ARENA_SEGMENTS ->
          garbage = Stream.generate(() -> Arena.ofAuto().allocate(1 << 20)).toList();
      case ALLOCATE_MAX_ARRAY -> garbage = new byte[Integer.MAX_VALUE];
      case ALLOCATE_ARRAY_IN_JDK -> garbage = new ArrayList<>(2_000_000_000);
      case EXIT -> System.exit(1);
      case EXIT_AND_CATCH_ERROR -> runAndCatchError(() -> Runtime.getRuntime().exit(1));
      case HALT_BY_METHOD_REFERENCE -> ((IntConsumer) Runtime.getRuntime()::halt).accept(1);
      case EXIT_BY_REFLECTION -> exitByReflection();
      case EXIT_BY_METHOD_HANDLE ->
          invokeExitHandle(
              () -> MethodHandles.lookup().findStatic(System.class, "exit", EXIT_TYPE));
      case HALT_BY_BOUND_HANDLE ->
          invokeExitHandle(
              () -> MethodHandles.lookup().bind(Runtime.getRuntime(), "halt", EXIT_TYPE));
      case CRASH_IN_NATIVE_CODE -> dereferenceNullPointer();
      case ABORT_IN_NATIVE_CODE -> callNativeFunction("abort", FunctionDescriptor.ofVoid());
      case EXIT_IN_NATIVE_CODE ->
          callNativeFunction("exit", FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT), 1);
    }
  }

  private static void spinFor(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      Thread.onSpinWait();
    }
  }

  private static void retainArrays(List<byte[]> arrays, int length) {
    while (true) {
      arrays.add(new byte[length]);
    }
  }

  private static void runAndCatchError(Runnable action) {
    try {
      action.run();
    } catch (Error error) {
      garbage = error;
    }
  }

  private static void exitByReflection() {
    try {
      System.class.getMethod("exit", int.class).invoke(null, 1);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static void invokeExitHandle(Callable<MethodHandle> lookup) {
    try {
      lookup.call().invokeExact(1);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static void dereferenceNullPointer() {
    callNativeFunction(
        "strlen",
        FunctionDescriptor.of(ValueLayout.JAVA_LONG, ValueLayout.ADDRESS),
        MemorySegment.NULL);
  }

  private static void callNativeFunction(
      String name, FunctionDescriptor type, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(linker.defaultLookup().findOrThrow(name), type)
          .invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }
}
