package dev.dockslip.api;

/**
 * The HTTP header in which a service expects the call id, a UUID. Do not change it while calls to
 * the service are open: the service would take their next attempts for new calls.
 *
 * @param quoted whether the id is enclosed in double quotes
 */
public record CallIdHeader(String name, boolean quoted) {
  /** {@code Idempotency-Key} with a quoted value, as the IETF draft of that name requires. */
  public static final CallIdHeader STANDARD = new CallIdHeader("Idempotency-Key", true);

  public CallIdHeader {
    if (!name.matches("[A-Za-z0-9_-]+")) {
      throw new IllegalArgumentException(
          "header name '" + name + "' must consist of letters, digits, '_' and '-'");
    }
  }

  /** Returns the header's value for {@code callId}. */
  public String formatValue(String callId) {
    return quoted ? '"' + callId + '"' : callId;
  }
}
