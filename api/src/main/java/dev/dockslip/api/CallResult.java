package dev.dockslip.api;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * The result of {@link Context#callAsync}.
 *
 * @param name the name that the call was given
 * @param refusalStatus the status of a refusal, or 0 for a response
 */
public record CallResult(String name, String callId, int refusalStatus, byte[] body) {
  /**
   * Decodes the response.
   *
   * @throws CallRefusedException if the service refused the call
   * @throws IllegalStateException if the service's codec rejects the response
   */
  public <R> R decodeResponse(Service<?, R> service) {
    throwIfRefused();
    try {
      return service.responseCodec().decode(body);
    } catch (RuntimeException exception) {
      throw new IllegalStateException(
          "call '%s' to service '%s' with id %s succeeded, but its response cannot be decoded: %s"
              .formatted(name, service.name(), callId, exception),
          exception);
    }
  }

  /** Throws {@link CallRefusedException} if the service refused the call. */
  public void throwIfRefused() {
    if (refusalStatus != 0) {
      throw new CallRefusedException(refusalStatus, new String(body, UTF_8));
    }
  }
}
