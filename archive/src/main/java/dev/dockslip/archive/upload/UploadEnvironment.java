package dev.dockslip.archive.upload;

import dev.dockslip.archive.ArchiveException;
import dev.dockslip.protocol.transport.EventLoop;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The threads and randomness of a node's uploads.
 *
 * @param segmentExecutor runs the requests for the log, which block on the store
 * @param checkpointExecutor runs the uploads of rows, which would otherwise delay segments
 * @param journalExecutor runs the reads of journals, which would delay them too
 * @param callExecutor runs the writes of call records, for which calls wait
 * @param random used on the event loop only
 */
public record UploadEnvironment(
    EventLoop eventLoop,
    Executor segmentExecutor,
    Executor checkpointExecutor,
    Executor journalExecutor,
    Executor callExecutor,
    RandomGenerator random) {
  /** The most requests that {@code callExecutor} gets at once. */
  public static final int MAX_CALL_WRITE_COUNT = 4;

  /** Runs {@code request} on {@code executor}, and completes the result on the event loop. */
  <T> CompletableFuture<T> runRequest(Executor executor, Callable<T> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runRequest(executor, request, result::complete, result::completeExceptionally);
    return result;
  }

  /** Runs {@code request} on {@code executor}, and then one of the handlers on the event loop. */
  <T> void runRequest(
      Executor executor,
      Callable<T> request,
      Consumer<T> resultHandler,
      Consumer<Exception> failureHandler) {
    executor.execute(
        () -> {
          T result;
          try {
            result = request.call();
          } catch (Exception failure) {
            eventLoop.execute(() -> failureHandler.accept(failure));
            return;
          }
          eventLoop.execute(() -> resultHandler.accept(result));
        });
  }

  /** Returns the text for operators. The message of a file system's exception is only a path. */
  static String describeFailure(Exception failure) {
    return failure instanceof ArchiveException || failure.getClass() == IOException.class
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }
}
