package dev.dockslip.server;

import dev.dockslip.engine.Node;
import dev.dockslip.protocol.transport.EventLoop;
import java.time.Duration;

/**
 * Publishes a node's readiness to other threads. A sample expires, so a stalled node is not ready.
 */
final class ReadinessSampler {
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final Duration VALIDITY = Duration.ofSeconds(2);

  private final EventLoop eventLoop;
  private volatile long readyUntilNanos;

  ReadinessSampler(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    readyUntilNanos = eventLoop.getNanoTime();
  }

  boolean isReady() {
    return readyUntilNanos - eventLoop.getNanoTime() > 0;
  }

  /** Samples {@code node} until the event loop is closed. Called on that loop. */
  void startSampling(Node node) {
    readyUntilNanos = eventLoop.getNanoTime() + (node.isReady() ? VALIDITY.toNanos() : 0);
    eventLoop.schedule(INTERVAL.toNanos(), () -> startSampling(node));
  }
}
