package dev.dockslip.examples.settlement;

import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Output;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.examples.settlement.Invoice.Offer;
import dev.dockslip.examples.settlement.Invoice.Status;
import java.time.Duration;

/** Pays an invoice once: at a discount if its supplier accepts in time, and otherwise when due. */
public final class InvoiceHandler implements KeyedHandler<InvoiceEvent> {
  public static final KeyType<InvoiceEvent> INVOICES = KeyType.of("invoice", InvoiceEvent.class);
  public static final ValueState<Invoice> INVOICE = ValueState.of("invoice", Invoice.class);
  public static final Output<Invoice> UPDATES = Output.of("invoice-updates", Invoice.class);

  /** Present while the status is {@code REFUND_REFUSED}. */
  private static final ValueState<Bank.Refund> OPEN_REFUND =
      ValueState.of("open-refund", Bank.Refund.class);

  private static final String OFFER_EXPIRY_TIMER = "offer-expiry";
  private static final String DUE_TIMER = "due";

  /** The discount is 2%, rounded down. */
  private static final long DISCOUNT_DIVISOR = 50;

  private final Duration offerValidity;

  InvoiceHandler(Duration offerValidity) {
    this.offerValidity = offerValidity;
  }

  @Override
  public void onEvent(Context context, InvoiceEvent event) {
    switch (event) {
      case InvoiceEvent.Issued terms -> requestCredit(context, terms);
      case InvoiceEvent.CreditDecided decision -> applyCreditDecision(context, decision);
      case InvoiceEvent.OfferAccepted acceptance -> acceptOffer(context, acceptance);
      case InvoiceEvent.RefundRequested _ -> retryRefund(context);
    }
    context.reply(getInvoice(context).status());
  }

  @Override
  public void onTimer(Context context, FiredTimer timer) {
    Invoice invoice = getInvoice(context);
    if (timer.name().equals(OFFER_EXPIRY_TIMER)) {
      saveInvoice(context, invoice.withStatus(Status.AWAITING_DUE_TIME));
    } else {
      settleInvoice(context, invoice, invoice.terms().amountCents());
    }
  }

  private static void requestCredit(Context context, InvoiceEvent.Issued terms) {
    if (context.state(INVOICE).get().isPresent()) {
      throw new TerminalException("invoice " + context.key() + " has already been issued");
    }
    context.send(
        AccountHandler.ACCOUNTS,
        terms.accountId(),
        new AccountEvent.ReservationRequested(context.key(), terms.amountCents()));
    saveInvoice(context, new Invoice(context.key(), terms, Status.AWAITING_CREDIT, null, 0));
  }

  private void applyCreditDecision(Context context, InvoiceEvent.CreditDecided decision) {
    Invoice invoice = getInvoice(context);
    if (invoice.status() != Status.AWAITING_CREDIT) {
      throw new TerminalException(
          "invoice " + context.key() + " got a credit decision in status " + invoice.status());
    }
    if (!decision.approved()) {
      saveInvoice(context, invoice.withStatus(Status.CREDIT_DECLINED));
      return;
    }
    long amountCents = invoice.terms().amountCents();
    context.timers().set(OFFER_EXPIRY_TIMER, offerValidity);
    context.timers().set(DUE_TIMER, invoice.terms().dueTime());
    saveInvoice(
        context,
        invoice.withOffer(
            new Offer(context.newId(), amountCents - amountCents / DISCOUNT_DIVISOR)));
  }

  /** Checks the clock, because after an outage an input can run before timers that are due. */
  private static void acceptOffer(Context context, InvoiceEvent.OfferAccepted acceptance) {
    Invoice invoice = getInvoice(context);
    Offer offer = invoice.offer();
    if (offer == null || !offer.offerId().equals(acceptance.offerId())) {
      return;
    }
    if (isDue(context, OFFER_EXPIRY_TIMER) || isDue(context, DUE_TIMER)) {
      context.timers().cancel(OFFER_EXPIRY_TIMER);
      saveInvoice(context, invoice.withStatus(Status.AWAITING_DUE_TIME));
    } else {
      settleInvoice(context, invoice, offer.amountCents());
    }
  }

  private static boolean isDue(Context context, String timerName) {
    return context.timers().getDueTime(timerName).filter(context.now()::isAfter).isPresent();
  }

  private static void settleInvoice(Context context, Invoice invoice, long amountCents) {
    // No timer is left that the calls could delay, so their waits need no bound.
    context.timers().cancel(OFFER_EXPIRY_TIMER);
    context.timers().cancel(DUE_TIMER);
    Invoice settled = transferMoney(context, invoice, amountCents);
    if (settled.status() == Status.REFUND_REFUSED) {
      // A later invocation pauses the key, so that skipping it cannot discard the debit's record.
      saveInvoice(context, settled);
      context.send(INVOICES, context.key(), new InvoiceEvent.RefundRequested());
    } else {
      closeInvoice(context, settled);
    }
  }

  /** Pauses the key for an operator if the bank refuses again. */
  private static void retryRefund(Context context) {
    Bank.Refund refund = context.state(OPEN_REFUND).get().orElse(null);
    if (refund == null) {
      return;
    }
    try {
      context.call("refund", Bank.REFUNDS, refund);
    } catch (CallRefusedException refusal) {
      throw new IllegalStateException(
          "the refund of debit %s was refused (%s); skip this invocation, and submit refund_requested to try again"
              .formatted(refund.debitId(), refusal.getMessage()));
    }
    context.state(OPEN_REFUND).clear();
    closeInvoice(context, getInvoice(context).withStatus(Status.REFUNDED));
  }

  private static void closeInvoice(Context context, Invoice closed) {
    context.send(
        AccountHandler.ACCOUNTS,
        closed.terms().accountId(),
        new AccountEvent.InvoiceClosed(context.key(), closed.paidCents()));
    saveInvoice(context, closed);
  }

  /** Debits the payer and pays the supplier, or refunds the debit if the payout is refused. */
  private static Invoice transferMoney(Context context, Invoice invoice, long amountCents) {
    String debitId;
    try {
      var debit = new Bank.Debit(context.key(), invoice.terms().accountId(), amountCents);
      debitId = context.call("debit", Bank.DEBITS, debit).transactionId();
    } catch (CallRefusedException refusal) {
      return invoice.withStatus(Status.DEBIT_REFUSED);
    }
    try {
      context.call("payout", Bank.PAYOUTS, new Bank.Payout(debitId, invoice.terms().supplierId()));
      return invoice.withPayment(amountCents);
    } catch (CallRefusedException refusal) {
      return invoice.withStatus(refundDebit(context, new Bank.Refund(debitId)));
    }
  }

  private static Status refundDebit(Context context, Bank.Refund refund) {
    try {
      context.call("refund", Bank.REFUNDS, refund);
      return Status.REFUNDED;
    } catch (CallRefusedException refusal) {
      context.state(OPEN_REFUND).set(refund);
      return Status.REFUND_REFUSED;
    }
  }

  private static Invoice getInvoice(Context context) {
    return context
        .state(INVOICE)
        .get()
        .orElseThrow(
            () -> new TerminalException("invoice " + context.key() + " has not been issued"));
  }

  private static void saveInvoice(Context context, Invoice invoice) {
    context.state(INVOICE).set(invoice);
    context.emit(UPDATES, invoice);
  }
}
