package dev.dockslip.server.containment;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Application code for {@link StopTest}. Its argument completes once the callback has a violation.
 */
public enum StopScenario implements Function<CompletableFuture<?>, String> {
  /** Each list reaches the old generation, where some of its elements stay alive. */
  DROP_LISTS {
    @Override
    public String apply(CompletableFuture<?> violation) {
      List<long[]> survivors = new ArrayList<>();
      for (int pass = 0; pass < 40; pass++) {
        List<long[]> list = new ArrayList<>();
        retainArrays(list, HEAP_BYTES / 12);
        for (int index = 0; index < list.size(); index += 500) {
          survivors.add(list.get(index));
        }
      }
      return "survivors: " + !survivors.isEmpty();
    }
  },

  /** Each list is built in one call of the JDK, which reaches no poll. */
  DROP_LISTS_OF_JDK {
    @Override
    public String apply(CompletableFuture<?> violation) {
      long elementCount = 0;
      for (int pass = 0; pass < 30; pass++) {
        elementCount += LongStream.range(0, HEAP_BYTES / 250).boxed().toList().size();
      }
      return "has elements: " + (elementCount > 0);
    }
  },

  /** The stop is requested while the thread is inside the JDK, and its next poll is in close. */
  CLOSE_AFTER_JDK_CALL {
    @Override
    public String apply(CompletableFuture<?> violation) {
      try (Connection _ = new Connection()) {
        // This method reference and these methods have no poll.
        garbage = LongStream.range(0, HEAP_BYTES / 100).mapToObj(Long::toBinaryString).toList();
        violation.join();
      } catch (OutOfMemoryError _) {
        garbage = "";
      }
      return "free connections: " + PERMITS.availablePermits();
    }
  },

  /** The initializer ends by itself, after more polls than any stop needs. */
  RETAIN_IN_CLASS_INITIALIZER {
    @Override
    public String apply(CompletableFuture<?> violation) {
      currentViolation = violation;
      try {
        return RetainingClass.RESULT;
      } catch (OutOfMemoryError _) {
        return "the initializer has ended: " + hasInitializerEnded;
      }
    }
  },

  RELEASE_IN_EACH_ITERATION {
    @Override
    public String apply(CompletableFuture<?> violation) {
      List<long[]> arrays = new ArrayList<>();
      garbage = arrays;
      try {
        while (true) {
          Connection connection = new Connection();
          try {
            arrays.add(new long[128]);
          } finally {
            connection.returnToPool();
          }
        }
      } catch (OutOfMemoryError _) {
        return "free connections: " + PERMITS.availablePermits();
      }
    }
  },

  FILL_HEAP_BESIDE_PERIODIC_TASK {
    @Override
    public String apply(CompletableFuture<?> violation) {
      var executor = Executors.newScheduledThreadPool(1, Thread.ofPlatform().daemon().factory());
      Future<?> task =
          executor.scheduleAtFixedRate(StopScenario::refreshTime, 0, 1, TimeUnit.MILLISECONDS);
      boolean isStopped = false;
      try {
        CompletableFuture.runAsync(
                () -> retainArrays(new ArrayList<>(), Long.MAX_VALUE), Thread::startVirtualThread)
            .join();
      } catch (CompletionException exception) {
        // The heap stays full of garbage, while the task runs again.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
        isStopped = exception.getCause() instanceof OutOfMemoryError;
      }
      return "stopped: %s, task has ended: %s".formatted(isStopped, task.isDone());
    }
  };

  static final long HEAP_BYTES = 256 << 20;
  private static final Semaphore PERMITS = new Semaphore(1);
  static volatile Object garbage;
  static volatile long refreshNanos;
  static volatile CompletableFuture<?> currentViolation;
  static volatile boolean hasInitializerEnded;

  private static final class RetainingClass {
    static final String RESULT;

    static {
      garbage = LongStream.range(0, HEAP_BYTES / 100).mapToObj(Long::toBinaryString).toList();
      currentViolation.join();
      retainArrays(new ArrayList<>(), HEAP_BYTES / 32);
      hasInitializerEnded = true;
      RESULT = "the initializer has ended: true";
    }

    private RetainingClass() {}
  }

  private static final class Connection implements AutoCloseable {
    Connection() {
      PERMITS.acquireUninterruptibly();
    }

    void returnToPool() {
      for (int step = 0; step < 50; step++) {
        refreshTime();
      }
      PERMITS.release();
    }

    @Override
    public void close() {
      returnToPool();
    }
  }

  private static void refreshTime() {
    refreshNanos = System.nanoTime();
  }

  private static void retainArrays(List<long[]> arrays, long byteCount) {
    while (arrays.size() < byteCount / 1024) {
      arrays.add(new long[128]);
    }
  }
}
