package dev.dockslip.kafka;

/** A source or a sink. */
interface Connector extends AutoCloseable {
  /**
   * Copies records on the calling thread until it is told to stop, and retries through outages of
   * either system.
   *
   * @throws RuntimeException if continuing could lose or duplicate a record, or cannot succeed
   */
  void copyRecords() throws InterruptedException;

  @Override
  void close();
}
