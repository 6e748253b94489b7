package dev.dockslip.examples.freight;

import dev.dockslip.api.Service;

/** The outside services. Payments and docks must deduplicate by {@code Idempotency-Key}. */
public final class Services {
  public static final Service<TextRequest, Confirmation> TEXTS =
      Service.of("texts", TextRequest.class, Confirmation.class);
  public static final Service<HoldRequest, Confirmation> PAYMENTS =
      Service.of("payments", HoldRequest.class, Confirmation.class);
  public static final Service<BookingRequest, Confirmation> DOCKS =
      Service.of("docks", BookingRequest.class, Confirmation.class);

  /** Sends {@code text} to {@code recipient}: a phone number or a tracking device. */
  @SnakeCaseJson
  public record TextRequest(String shipmentId, String recipient, String text) {}

  /** Reserves a carrier's payment. */
  @SnakeCaseJson
  public record HoldRequest(String shipmentId, String carrierId, long amountCents) {}

  /** Reserves a dock from {@code arrivalTime}, in epoch milliseconds. */
  @SnakeCaseJson
  public record BookingRequest(String shipmentId, String hubId, long arrivalTime) {}

  /** The id that a service gave to the text, hold or booking. */
  public record Confirmation(String id) {}

  private Services() {}
}
