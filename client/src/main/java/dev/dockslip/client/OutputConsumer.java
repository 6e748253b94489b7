package dev.dockslip.client;

import java.util.concurrent.CompletableFuture;

/**
 * One running instance of a subscription. It retries through outages without a time limit.
 * Thread-safe.
 */
public final class OutputConsumer implements AutoCloseable {
  private final ClientLoop loop;
  private final SubscriptionMember member;

  OutputConsumer(ClientLoop loop, SubscriptionMember member) {
    this.loop = loop;
    this.member = member;
  }

  /**
   * Returns a future that completes when the consumer has ended. It fails if the output does not
   * exist, a cursor is not at an emit that this cluster keeps, or the client was closed first.
   */
  public CompletableFuture<Void> getTermination() {
    return member.getTermination().copy();
  }

  /** Blocks for {@link #closeAsync}, so a handler must not call it. */
  @Override
  public void close() {
    loop.awaitOperation(this::closeAsync);
  }

  /**
   * Lets running handlers return, acknowledges their batches, and hands the partitions to the other
   * instances. In an outage, it tries to acknowledge for 5 minutes, or for 5 s with a cursor store.
   * Returns {@link #getTermination}.
   */
  public CompletableFuture<Void> closeAsync() {
    loop.execute(member::close);
    return getTermination();
  }
}
