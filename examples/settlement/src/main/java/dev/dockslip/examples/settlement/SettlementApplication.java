package dev.dockslip.examples.settlement;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import java.net.URI;
import java.time.Duration;
import java.util.Map;

/** The entry point. Its properties are {@code bank.url} and {@code offer.validity}. */
public final class SettlementApplication implements ApplicationProvider {
  @Override
  public Application createApplication(Map<String, String> properties) {
    String bankUrl = requireNonNull(properties.get("bank.url"), "property bank.url is missing");
    Duration offerValidity = Duration.parse(properties.getOrDefault("offer.validity", "P2D"));
    return Application.builder()
        .addKeyType(InvoiceHandler.INVOICES, new InvoiceHandler(offerValidity))
        .addKeyType(AccountHandler.ACCOUNTS, new AccountHandler())
        .addOutput(InvoiceHandler.UPDATES)
        .addService(Bank.DEBITS, URI.create(bankUrl + "/debits"))
        .addService(Bank.PAYOUTS, URI.create(bankUrl + "/payouts"))
        .addService(Bank.REFUNDS, URI.create(bankUrl + "/refunds"))
        .build();
  }
}
