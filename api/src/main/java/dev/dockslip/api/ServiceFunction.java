package dev.dockslip.api;

/** A service implemented in Java. It runs on its own thread, and may block. */
@FunctionalInterface
public interface ServiceFunction<Q, R> {
  /**
   * Performs the call. The same {@code callId} and {@code request} may arrive again, also on
   * another node and concurrently, and must then take effect once. The exception is an {@linkplain
   * ServicePolicy#withAtMostOnceDelivery at-most-once} service.
   *
   * @throws CallRefusedException to refuse the call. It is retried instead while an earlier attempt
   *     {@linkplain ServicePolicy#maxProcessingTime may still run}
   * @throws Exception of any other type if the outcome is unknown; the call is then retried, unless
   *     its service is at-most-once
   */
  R call(String callId, Q request) throws Exception;
}
