package dev.dockslip.client;

/** Applies emits. The batches of one partition arrive in order, one at a time. */
@FunctionalInterface
public interface BatchHandler<T> {
  /**
   * Makes the effects of {@code batch} durable before it returns, because the cluster may then
   * delete the emits. If it throws, delivery resumes from the last cursor after a backoff.
   */
  void handleBatch(EmitBatch<T> batch) throws Exception;
}
