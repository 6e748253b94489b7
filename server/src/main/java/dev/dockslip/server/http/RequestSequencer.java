package dev.dockslip.server.http;

import java.util.ArrayDeque;
import java.util.List;

/**
 * Starts the requests of one connection in order, each once every earlier one that it must not
 * overlap has finished. Used on the HTTP loop only.
 */
final class RequestSequencer {
  private final ArrayDeque<Exchange> waiting = new ArrayDeque<>();
  private final ArrayDeque<Exchange> running = new ArrayDeque<>();
  private boolean isStarting;

  /** Adds a request whose body is complete. */
  void addRequest(Exchange exchange) {
    waiting.add(exchange);
    startRequests();
  }

  /** Takes in that {@code exchange} has its response, whether or not it was added. */
  void finishRequest(Exchange exchange) {
    running.remove(exchange);
    startRequests();
  }

  /** Ends the requests that have not started. */
  void abortRequests(String reason) {
    List<Exchange> aborted = List.copyOf(waiting);
    waiting.clear();
    aborted.forEach(exchange -> exchange.abortRequest(reason));
  }

  private void startRequests() {
    // A request that fails as it starts calls finishRequest, which must not recurse.
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (!waiting.isEmpty() && mayStart(waiting.element())) {
      Exchange exchange = waiting.remove();
      running.add(exchange);
      exchange.runRequest();
    }
    isStarting = false;
  }

  private boolean mayStart(Exchange exchange) {
    for (Exchange earlier : running) {
      if (!exchange.getConcurrency().mayOverlap(earlier.getConcurrency())) {
        return false;
      }
    }
    return true;
  }
}
