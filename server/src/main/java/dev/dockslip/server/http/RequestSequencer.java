package dev.dockslip.server.http;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Starts the requests of one connection in order, each once every earlier one that it must not
 * overlap has finished. Used on the HTTP loop only.
 *
 * <p>A read's size is unknown until it has run. So that one client cannot have hundreds of large
 * ones running, the number of concurrent reads starts low and grows only while responses are small.
 */
final class RequestSequencer {
  private static final int MIN_READ_WINDOW = 2;
  private static final int MAX_SMALL_RESPONSE_BYTES = 64 << 10;

  private final BooleanSupplier isClientReading;
  private final ArrayDeque<Exchange> waiting = new ArrayDeque<>();
  private final ArrayDeque<Exchange> running = new ArrayDeque<>();
  private int readWindow = MIN_READ_WINDOW;
  private long lastStartNanos = System.nanoTime();
  private boolean isStarting;

  RequestSequencer(BooleanSupplier isClientReading) {
    this.isClientReading = isClientReading;
  }

  /** Adds a request whose body is complete. */
  void addRequest(Exchange exchange) {
    waiting.add(exchange);
    startRequests();
  }

  /** Takes in that {@code exchange} has its response, whether or not it was added. */
  void finishRequest(Exchange exchange) {
    if (exchange.getResponse() instanceof ApiResponse.Content content
        && content.body().length > MAX_SMALL_RESPONSE_BYTES) {
      readWindow = MIN_READ_WINDOW;
    } else if (isRead(exchange) && !waiting.isEmpty()) {
      readWindow = Math.min(readWindow, running.size()) + 1;
    }
    running.remove(exchange);
    startRequests();
  }

  long getNanosSinceLastStart() {
    return System.nanoTime() - lastStartNanos;
  }

  boolean hasWaitingRequests() {
    return !waiting.isEmpty();
  }

  /** Ends the requests that have not started. */
  void abortRequests(String reason) {
    List<Exchange> aborted = List.copyOf(waiting);
    waiting.clear();
    aborted.forEach(exchange -> exchange.abortRequest(reason));
  }

  /** Starts the requests that may run. To be called when the client has caught up. */
  void startRequests() {
    // A request that fails as it starts calls finishRequest, which must not recurse.
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (!waiting.isEmpty() && mayStart(waiting.element())) {
      Exchange exchange = waiting.remove();
      running.add(exchange);
      lastStartNanos = System.nanoTime();
      exchange.runRequest();
    }
    isStarting = false;
  }

  private static boolean isRead(Exchange exchange) {
    return exchange.getConcurrency() instanceof Concurrency.Read;
  }

  private boolean mayStart(Exchange exchange) {
    if (!isClientReading.getAsBoolean() || (isRead(exchange) && running.size() >= readWindow)) {
      return false;
    }
    for (Exchange earlier : running) {
      if (!exchange.getConcurrency().mayOverlap(earlier.getConcurrency())) {
        return false;
      }
    }
    return true;
  }
}
