package dev.dockslip.examples.settlement;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The state of an invoice, which is also emitted after each change.
 *
 * @param offer null unless the status is {@code OFFERED}
 */
public record Invoice(
    String invoiceId,
    InvoiceEvent.Issued terms,
    Status status,
    @Nullable Offer offer,
    long paidCents) {
  /** The last four are final. */
  public enum Status {
    AWAITING_CREDIT,
    OFFERED,
    AWAITING_DUE_TIME,
    REFUND_REFUSED,
    PAID,
    CREDIT_DECLINED,
    DEBIT_REFUSED,
    REFUNDED
  }

  /** A payment of {@code amountCents} at once, instead of the full amount at the due time. */
  public record Offer(UUID offerId, long amountCents) {}

  Invoice withStatus(Status newStatus) {
    return new Invoice(invoiceId, terms, newStatus, null, paidCents);
  }

  Invoice withOffer(Offer newOffer) {
    return new Invoice(invoiceId, terms, Status.OFFERED, newOffer, paidCents);
  }

  Invoice withPayment(long amountCents) {
    return new Invoice(invoiceId, terms, Status.PAID, null, amountCents);
  }
}
