package dev.dockslip.examples.settlement;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.time.Instant;
import java.util.UUID;

/** The events of an {@code invoice} key. The JSON field {@code type} selects the record. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
public sealed interface InvoiceEvent {
  /** A supplier bills an account. */
  @JsonTypeName("issued")
  record Issued(String accountId, String supplierId, long amountCents, Instant dueTime)
      implements InvoiceEvent {
    public Issued {
      requireNonNull(accountId, "field accountId is missing");
      requireNonNull(supplierId, "field supplierId is missing");
      requireNonNull(dueTime, "field dueTime is missing");
      if (amountCents <= 0) {
        throw new IllegalArgumentException("amountCents must be positive, but is " + amountCents);
      }
    }
  }

  /** The supplier takes the offer of an early, discounted payment. */
  @JsonTypeName("offer_accepted")
  record OfferAccepted(UUID offerId) implements InvoiceEvent {
    public OfferAccepted {
      requireNonNull(offerId, "field offerId is missing");
    }
  }

  /** Asks the bank again for a refund that it has refused. Does nothing in any other status. */
  @JsonTypeName("refund_requested")
  record RefundRequested() implements InvoiceEvent {}

  /** The account's answer to {@link AccountEvent.ReservationRequested}. */
  @JsonTypeName("credit_decided")
  record CreditDecided(boolean approved) implements InvoiceEvent {}
}
