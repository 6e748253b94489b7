package dev.dockslip.examples.freight;

import dev.dockslip.api.StoredValue;
import dev.dockslip.api.ValueState;
import org.jspecify.annotations.Nullable;

/**
 * The state of a shipment. The handler reads a fresh copy in each invocation, so it may change the
 * fields in place; only {@link StoredValue#set} stores them.
 */
@SnakeCaseJson
public final class Shipment {
  public static final ValueState<Shipment> STATE = ValueState.of("shipment", Shipment.class);

  /** Where a shipment was at {@code recordedAt}, in epoch milliseconds. */
  @SnakeCaseJson
  public record Position(double lat, double lon, double speedKph, long recordedAt) {}

  /** The accepted tender, and the payment hold that covers its rate. */
  @SnakeCaseJson
  public record Contract(
      String carrierId, String driverPhone, String hubId, long rateCents, String holdId) {}

  public long eventCount;
  public String status = "created";
  public @Nullable Contract contract;
  public @Nullable Position position;
  public @Nullable String deviceId;
  public @Nullable String dockBookingId;

  /** The hub that scanned the shipment last, until it leaves. */
  public @Nullable String currentHubId;

  public int missedCheckInCount;
  public @Nullable String lastTextId;
}
