package dev.dockslip.api;

/** A service implemented in Java. It runs on its own thread, and may block. */
@FunctionalInterface
public interface ServiceFunction<Q, R> {
  /**
   * Performs the call. The same {@code callId} and {@code request} may arrive again, also on
   * another node and concurrently, and must then take effect once.
   *
   * @throws CallRefusedException to record a definite refusal
   * @throws Exception of any other type if the outcome is unknown; the call is then retried
   */
  R call(String callId, Q request) throws Exception;
}
