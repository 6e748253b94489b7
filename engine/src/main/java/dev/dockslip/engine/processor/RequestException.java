package dev.dockslip.engine.processor;

import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Response;

/** Refuses a request. It is thrown before the request has changed anything. */
public final class RequestException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final long OVERLOAD_RETRY_MILLIS = 200;

  private final ErrorCode code;

  public RequestException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  /** Runs {@code check}, and turns its {@link IllegalArgumentException} into a refusal. */
  public static void validate(Runnable check) {
    try {
      check.run();
    } catch (IllegalArgumentException exception) {
      throw new RequestException(ErrorCode.INVALID_REQUEST, String.valueOf(exception.getMessage()));
    }
  }

  public Response.Failure toFailure() {
    return new Response.Failure(
        code,
        String.valueOf(getMessage()),
        0,
        code == ErrorCode.OVERLOADED ? OVERLOAD_RETRY_MILLIS : 0);
  }
}
