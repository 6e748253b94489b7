package dev.dockslip.examples.freight;

import com.fasterxml.jackson.annotation.JsonAlias;
import dev.dockslip.api.RestRequest;
import dev.dockslip.api.Service;

/** The outside services and their requests. Payments and docks must deduplicate by call id. */
public final class Services {
  /** Twilio's Messages API, below an account's URL. */
  public static final Service<RestRequest, Confirmation> TEXTS =
      Service.rest("texts", Confirmation.class);

  /** Stripe's PaymentIntents API. */
  public static final Service<RestRequest, Confirmation> PAYMENTS =
      Service.rest("payments", Confirmation.class);

  public static final Service<RestRequest, Confirmation> DOCKS =
      Service.rest("docks", Confirmation.class);

  // The providers' test values. Replace them with the broker's own number and card.
  private static final String SENDER_PHONE = "+15005550006";
  private static final String PAYMENT_METHOD = "pm_card_visa";

  /** Reserves a dock from {@code arrivalTime}, in epoch milliseconds. */
  @SnakeCaseJson
  record Booking(String shipmentId, long arrivalTime) {}

  /** The id that a service gave to the text, hold or booking. */
  public record Confirmation(@JsonAlias("sid") String id) {}

  private Services() {}

  /** {@code recipient} is a phone number or a tracking device. */
  static RestRequest createText(String recipient, String text) {
    return RestRequest.post("/Messages.json")
        .withFormField("To", recipient)
        .withFormField("From", SENDER_PHONE)
        .withFormField("Body", text);
  }

  /** Reserves a carrier's payment without capturing it. */
  static RestRequest createHold(String shipmentId, String carrierId, long amountCents) {
    return RestRequest.post("/v1/payment_intents")
        .withFormField("amount", amountCents)
        .withFormField("currency", "usd")
        .withFormField("payment_method", PAYMENT_METHOD)
        .withFormField("payment_method_types[]", "card")
        .withFormField("capture_method", "manual")
        .withFormField("confirm", true)
        .withFormField("metadata[shipment_id]", shipmentId)
        .withFormField("metadata[carrier_id]", carrierId);
  }

  static RestRequest createBooking(String shipmentId, String hubId, long arrivalTime) {
    return RestRequest.post("/hubs/{hub}/bookings", hubId)
        .withJson(new Booking(shipmentId, arrivalTime));
  }
}
