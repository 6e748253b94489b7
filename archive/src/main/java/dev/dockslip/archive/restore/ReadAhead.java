package dev.dockslip.archive.restore;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Reads objects in order, a few at a time, since each takes a round trip to the store. */
final class ReadAhead<T> {
  /** Reads the object with a number, from 0. */
  interface Reader<T> {
    T readObject(int number) throws IOException;
  }

  static final int MAX_PENDING_COUNT = 8;

  private final int count;
  private final Reader<T> reader;
  private final Executor executor;
  private final Queue<CompletableFuture<T>> pendingReads = new ArrayDeque<>();
  private int startedCount;

  ReadAhead(int count, Reader<T> reader, Executor executor) {
    this.count = count;
    this.reader = reader;
    this.executor = executor;
  }

  boolean hasNext() {
    return startedCount < count || !pendingReads.isEmpty();
  }

  T readNext() throws IOException {
    while (startedCount < count && pendingReads.size() < MAX_PENDING_COUNT) {
      int number = startedCount++;
      pendingReads.add(startTask(() -> reader.readObject(number), executor));
    }
    return awaitResult(pendingReads.remove());
  }

  static <R> CompletableFuture<R> startTask(Callable<R> task, Executor executor) {
    CompletableFuture<R> result = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            result.complete(task.call());
          } catch (Exception | Error failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

  static <R> R awaitResult(CompletableFuture<R> result) throws IOException {
    try {
      return result.join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw exception;
    }
  }
}
