package dev.dockslip.api;

/** A service implemented in Java. It runs on its own thread, and may block. */
@FunctionalInterface
public interface ServiceFunction<Q, R> {
  /**
   * Performs the call. The same {@code callId} and {@code request} may arrive again, also on
   * another node and concurrently, and must then take effect once. The exception is an {@linkplain
   * ServicePolicy#withAtMostOnceDelivery at-most-once} service.
   *
   * @throws CallRefusedException to refuse this attempt or {@linkplain
   *     CallRefusedException#forWholeCall the whole call}
   * @throws CallNotProcessedException if this attempt has had no effect, and should be repeated
   * @throws CallOutcomeUnknownException if no retry can tell the outcome, which ends the call
   * @throws Exception of any other type if the outcome is unknown; the call is then retried, unless
   *     its service is at-most-once
   */
  R call(String callId, Q request) throws Exception;
}
