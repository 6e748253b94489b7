package dev.dockslip.engine.processor;

import dev.dockslip.engine.key.KeyReadReserve;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Response;
import java.util.Set;

/**
 * The responses that can be far larger than their requests. Those requests change nothing, so a
 * node that lacks the memory for such a response sends a refusal instead, and the client asks
 * again.
 */
public final class ReadResponses {
  private static final long RETRY_AFTER_MILLIS = 10;
  public static final int MAX_SMALL_RESPONSE_BYTES = 64 << 10;
  private static final Set<Class<? extends Response>> RESERVED_TYPES =
      Set.of(
          Response.KeyState.class,
          Response.MapEntries.class,
          Response.MapNames.class,
          Response.Failures.class,
          Response.StoredOutcomes.class,
          Response.Positions.class,
          Response.OpenCalls.class,
          Response.ScannedKeys.class,
          Response.Emits.class,
          Response.PeekedEmits.class);
  private static final Set<Class<? extends Response>> LOG_SCAN_TYPES =
      Set.of(Response.JournalPage.class, Response.ReplayPage.class, Response.Keys.class);

  private ReadResponses() {}

  public static boolean containsType(Class<?> type) {
    return RESERVED_TYPES.contains(type) || LOG_SCAN_TYPES.contains(type);
  }

  /** Returns whether {@link KeyReadReserve} bounds {@code response}. */
  public static boolean isSmallKeyRead(Response response, int responseBytes) {
    return responseBytes <= MAX_SMALL_RESPONSE_BYTES
        && RESERVED_TYPES.contains(response.getClass());
  }

  public static Response.Failure createRefusal(int responseBytes) {
    return new Response.Failure(
        ErrorCode.OVERLOADED,
        "the node's memory for unsent responses has no capacity for " + responseBytes + " bytes",
        0,
        RETRY_AFTER_MILLIS);
  }
}
