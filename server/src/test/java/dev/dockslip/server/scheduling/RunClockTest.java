package dev.dockslip.server.scheduling;

import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Samples a real thread at virtual times, in which it gets almost no CPU time. */
class RunClockTest {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int SAMPLE_COUNT = 4;

  private final CompletableFuture<KernelThread> kernelThread = new CompletableFuture<>();
  private Thread thread;

  @AfterEach
  void stopThread() throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  @Test
  void computingThreadIsChargedItsCpuTime() {
    startLoop(Thread::onSpinWait);

    RunClock clock = takeSamples(/* isSuspended= */ false);

    long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
    assertThat(clock.getActiveNanos()).isLessThanOrEqualTo(cpuNanos);
    assertThat(clock.getActiveNanos() + clock.getWaitNanos())
        .isEqualTo(SAMPLE_COUNT * SECOND_NANOS);
  }

  @Test
  void parkedThreadIsChargedAllTimeUnlessItIsSuspended() {
    startLoop(LockSupport::park);
    waitUntil("the thread is parked", () -> thread.getState() == Thread.State.WAITING);

    assertThat(takeSamples(/* isSuspended= */ false).getWaitNanos()).isZero();
    assertThat(takeSamples(/* isSuspended= */ true).getActiveNanos()).isLessThan(SECOND_NANOS);
  }

  @Test
  void threadInNativeReadIsChargedAllTime() throws IOException {
    Pipe pipe = Pipe.open();
    try (var _ = pipe.sink();
        Pipe.SourceChannel source = pipe.source()) {
      startLoop(() -> readByte(source));
      waitUntil(
          "the thread reads",
          () ->
              Stream.of(thread.getStackTrace())
                  .anyMatch(frame -> frame.getMethodName().equals("read0")));
      waitUntil("the read blocks in the kernel", kernelThread.join()::isBlocked);

      assertThat(takeSamples(/* isSuspended= */ false).getWaitNanos()).isZero();
    }
  }

  @Test
  @EnabledOnOs({OS.LINUX, OS.MAC})
  @SuppressWarnings("restricted")
  void threadThatPollsInANativeLibraryIsChargedAllTime() {
    Linker linker = Linker.nativeLinker();
    MethodHandle sleep =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("usleep"),
            FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));
    startLoop(
        MethodHandleProxies.asInterfaceInstance(
            Runnable.class, MethodHandles.insertArguments(sleep, 0, 100_000)));

    waitUntil(
        "all time is charged", () -> takeSamples(/* isSuspended= */ false).getWaitNanos() == 0);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void threadThatComputesInANativeLibraryIsNotBlocked() {
    byte[] input = new byte[4 << 20];
    new Random(1).nextBytes(input);
    byte[] output = new byte[input.length];
    startLoop(
        () -> {
          try (Deflater deflater = new Deflater()) {
            deflater.setInput(input);
            deflater.deflate(output);
          }
        });
    BooleanSupplier isDeflating =
        () ->
            Stream.of(thread.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("deflateBytesBytes"));

    waitUntil(
        "the thread is runnable in native code",
        () ->
            isDeflating.getAsBoolean()
                && !kernelThread.join().isBlocked()
                && isDeflating.getAsBoolean());
  }

  private static void readByte(Pipe.SourceChannel source) {
    try {
      source.read(ByteBuffer.allocate(1));
    } catch (IOException _) {
      // The test has closed the pipe.
    }
  }

  private void startLoop(Runnable step) {
    thread =
        Thread.ofPlatform()
            .start(
                () -> {
                  kernelThread.complete(KernelThread.getCurrent());
                  while (!Thread.currentThread().isInterrupted()) {
                    step.run();
                  }
                });
  }

  private RunClock takeSamples(boolean isSuspended) {
    RunClock clock = new RunClock(kernelThread.join(), 0);
    for (int count = 1; count <= SAMPLE_COUNT; count++) {
      assertThat(clock.takeSample(count * SECOND_NANOS, isSuspended)).isTrue();
    }
    return clock;
  }
}
