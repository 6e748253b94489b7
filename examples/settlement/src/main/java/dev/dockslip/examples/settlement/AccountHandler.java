package dev.dockslip.examples.settlement;

import dev.dockslip.api.Context;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;

/**
 * Keeps the open invoices of one payer within its credit limit. It makes no call, so it never
 * waits.
 */
public final class AccountHandler implements KeyedHandler<AccountEvent> {
  /** {@code reservedCents} is the sum of {@link #RESERVATIONS}. */
  public record Account(long limitCents, long reservedCents, long paidCents) {}

  public static final KeyType<AccountEvent> ACCOUNTS = KeyType.of("account", AccountEvent.class);
  public static final ValueState<Account> ACCOUNT = ValueState.of("account", Account.class);

  /** The reserved cents by invoice id. */
  public static final MapState<Long> RESERVATIONS = MapState.of("reservations", Long.class);

  @Override
  public void onEvent(Context context, AccountEvent event) {
    Account account = context.state(ACCOUNT).orElse(new Account(0, 0, 0));
    Account updated =
        switch (event) {
          case AccountEvent.LimitSet(long limitCents) ->
              new Account(limitCents, account.reservedCents(), account.paidCents());
          case AccountEvent.ReservationRequested request ->
              reserveCredit(context, account, request);
          case AccountEvent.InvoiceClosed closed -> releaseCredit(context, account, closed);
        };
    context.state(ACCOUNT).set(updated);
  }

  private static Account reserveCredit(
      Context context, Account account, AccountEvent.ReservationRequested request) {
    boolean approved = request.amountCents() <= account.limitCents() - account.reservedCents();
    context.send(
        InvoiceHandler.INVOICES, request.invoiceId(), new InvoiceEvent.CreditDecided(approved));
    if (!approved) {
      return account;
    }
    context.state(RESERVATIONS).put(request.invoiceId(), request.amountCents());
    return new Account(
        account.limitCents(), account.reservedCents() + request.amountCents(), account.paidCents());
  }

  private static Account releaseCredit(
      Context context, Account account, AccountEvent.InvoiceClosed closed) {
    long releasedCents =
        context
            .state(RESERVATIONS)
            .get(closed.invoiceId())
            .orElseThrow(
                () ->
                    new TerminalException("invoice " + closed.invoiceId() + " has no reservation"));
    context.state(RESERVATIONS).remove(closed.invoiceId());
    return new Account(
        account.limitCents(),
        account.reservedCents() - releasedCents,
        account.paidCents() + closed.paidCents());
  }
}
