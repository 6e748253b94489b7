package dev.dockslip.server.calls;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.server.application.ApplicationClassLoader;
import dev.dockslip.server.containment.RunningInputs;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FunctionRunnerTest {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);

  private final FunctionRunner runner = new FunctionRunner(RunningInputs.DISABLED);
  private final AtomicInteger computingCount = new AtomicInteger();
  private volatile boolean isReleased;

  /** Runs an action under a {@link Lock}, or under the monitor of another object. */
  public static final class CriticalSection implements BiConsumer<Object, Runnable> {
    @Override
    public void accept(Object target, Runnable action) {
      if (target instanceof Lock lock) {
        lock.lock();
        try {
          action.run();
        } finally {
          lock.unlock();
        }
      } else {
        synchronized (target) {
          action.run();
        }
      }
    }
  }

  private static final class SlowClient {
    static final boolean IS_CONNECTED = openConnection();

    private static boolean openConnection() {
      try {
        // On a loaded machine, the timeout may precede the initializer.
        boolean wasInterrupted = Thread.interrupted();
        Thread.sleep(SHORT_TIMEOUT.multipliedBy(2));
        if (wasInterrupted) {
          Thread.currentThread().interrupt();
        }
        return true;
      } catch (InterruptedException _) {
        return false;
      }
    }
  }

  @AfterEach
  void endFunctions() {
    isReleased = true;
    runner.close();
  }

  @Test
  void functionsWaitForCoresAfterAMonitor() throws Exception {
    checkComputingCountAfterLock(new Object());
  }

  @Test
  void functionsWaitForCoresAfterAReentrantLock() throws Exception {
    checkComputingCountAfterLock(new ReentrantLock());
  }

  @Test
  void timeoutInterruptsOnlyAfterAClassInitializer() {
    var endpoint =
        new ServiceEndpoint.Local(
            (_, request) -> {
              if (!SlowClient.IS_CONNECTED) {
                throw new IOException("the initializer was interrupted");
              }
              new CountDownLatch(1).await();
              return request;
            });

    assertThat(awaitResult(startUntilRun(endpoint, "id")).toString())
        .contains("InterruptedException");
  }

  /** This class has no polls, like those of the JDK. */
  @Test
  void callIsNotRepeatedWhileAnAttemptIgnoresItsStop() {
    var _ = startUntilRun(createEndpoint(this::computeUntilReleased), "id");
    waitUntil("the function computes", () -> computingCount.get() == 1);
    ServiceEndpoint.Local endpoint = createEndpoint(() -> {});

    waitUntil(
        "a retry reports the violation",
        () ->
            awaitResult(startAttempt(endpoint, LONG_TIMEOUT, "id"))
                instanceof AttemptResult.Violated);

    assertThat(awaitResult(startAttempt(endpoint, LONG_TIMEOUT, "other-id")))
        .isInstanceOf(AttemptResult.Definite.class);
  }

  @Test
  void delayedAttemptRenewsItsRatePermit() {
    AtomicInteger checkCount = new AtomicInteger();
    AtomicInteger renewalCount = new AtomicInteger();
    CompletableFuture<Integer> renewalCountAtStart = new CompletableFuture<>();
    ResponseReceiver receiver =
        new ResponseReceiver() {
          @Override
          public void accept(AttemptResult result) {}

          @Override
          public boolean hasMemory() {
            return checkCount.incrementAndGet() > 20;
          }

          @Override
          public boolean hasRateLimit() {
            return true;
          }

          @Override
          public CompletableFuture<?> renewRatePermit() {
            return CompletableFuture.supplyAsync(
                renewalCount::incrementAndGet,
                CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS));
          }
        };

    runner.startAttempt(
        createEndpoint(() -> renewalCountAtStart.complete(renewalCount.get())),
        LONG_TIMEOUT,
        "id",
        new byte[0],
        receiver);

    assertThat(awaitResult(renewalCountAtStart)).as("renewed permits").isOne();
  }

  private void checkComputingCountAfterLock(Object lock) throws Exception {
    @SuppressWarnings("unchecked")
    var section =
        (BiConsumer<Object, Runnable>)
            ApplicationClassLoader.createForClassPath()
                .loadClass(CriticalSection.class.getName())
                .getConstructor()
                .newInstance();
    int attemptCount = CORE_COUNT + 16;
    AtomicInteger startCount = new AtomicInteger();
    ServiceEndpoint.Local endpoint =
        createEndpoint(
            () -> {
              Runnable noAction = () -> {};
              startCount.incrementAndGet();
              section.accept(lock, noAction);
              computeUntilReleased();
            });
    CompletableFuture<List<CompletableFuture<AttemptResult>>> attempts = new CompletableFuture<>();

    section.accept(
        lock,
        () -> {
          attempts.complete(
              IntStream.range(0, attemptCount)
                  .mapToObj(index -> startAttempt(endpoint, LONG_TIMEOUT, "id-" + index))
                  .toList());
          waitUntil("all functions have started", () -> startCount.get() == attemptCount);
        });
    waitUntil("all cores are in use", () -> computingCount.get() > CORE_COUNT);
    Thread.sleep(500);

    assertThat(computingCount.get()).as("computing functions").isLessThanOrEqualTo(CORE_COUNT + 8);
    isReleased = true;
    assertThat(attempts.join())
        .allMatch(attempt -> awaitResult(attempt) instanceof AttemptResult.Definite);
  }

  private void computeUntilReleased() {
    computingCount.incrementAndGet();
    while (!isReleased) {
      Thread.onSpinWait();
    }
  }

  private static ServiceEndpoint.Local createEndpoint(Runnable body) {
    return new ServiceEndpoint.Local(
        (_, request) -> {
          body.run();
          return request;
        });
  }

  /** On a loaded machine, an attempt with a short timeout may not start. */
  private CompletableFuture<AttemptResult> startUntilRun(
      ServiceEndpoint.Local endpoint, String callId) {
    return startAttempt(endpoint, SHORT_TIMEOUT, callId)
        .thenCompose(
            result ->
                result instanceof AttemptResult.NotProcessed
                    ? startUntilRun(endpoint, callId)
                    : CompletableFuture.completedFuture(result));
  }

  private CompletableFuture<AttemptResult> startAttempt(
      ServiceEndpoint.Local endpoint, Duration timeout, String callId) {
    CompletableFuture<AttemptResult> result = new CompletableFuture<>();
    runner.startAttempt(endpoint, timeout, callId, new byte[0], result::complete);
    return result;
  }
}
