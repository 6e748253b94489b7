package dev.dockslip.examples.settlement;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;

/** The events of an {@code account} key. The JSON field {@code type} selects the record. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
public sealed interface AccountEvent {
  /** Sets the most that the account's open invoices may total. */
  @JsonTypeName("limit_set")
  record LimitSet(long limitCents) implements AccountEvent {}

  /** An invoice asks for credit, and gets {@link InvoiceEvent.CreditDecided}. */
  @JsonTypeName("reservation_requested")
  record ReservationRequested(String invoiceId, long amountCents) implements AccountEvent {}

  /** An invoice is closed, and no longer needs its credit. */
  @JsonTypeName("invoice_closed")
  record InvoiceClosed(String invoiceId, long paidCents) implements AccountEvent {}
}
