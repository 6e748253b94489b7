package dev.dockslip.examples.settlement;

import dev.dockslip.api.Service;

/** The bank's HTTP API. Each service deduplicates by {@code Idempotency-Key}. */
public final class Bank {
  /** Takes money from the payer. */
  public record Debit(String invoiceId, String accountId, long amountCents) {}

  /** Passes the money of a debit on to the supplier. */
  public record Payout(String debitId, String supplierId) {}

  /** Returns the money of a debit to the payer. */
  public record Refund(String debitId) {}

  /** The response to each request. */
  public record Transaction(String transactionId) {}

  public static final Service<Debit, Transaction> DEBITS =
      Service.of("debits", Debit.class, Transaction.class);
  public static final Service<Payout, Transaction> PAYOUTS =
      Service.of("payouts", Payout.class, Transaction.class);
  public static final Service<Refund, Transaction> REFUNDS =
      Service.of("refunds", Refund.class, Transaction.class);

  private Bank() {}
}
