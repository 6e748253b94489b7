package dev.dockslip.examples.settlement;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.ResponseClassifier;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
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
        .addService(Bank.DEBITS, createEndpoint(bankUrl + "/debits"), ServicePolicy.DEFAULT)
        .addService(Bank.PAYOUTS, createEndpoint(bankUrl + "/payouts"), ServicePolicy.DEFAULT)
        .addService(Bank.REFUNDS, createEndpoint(bankUrl + "/refunds"), ServicePolicy.DEFAULT)
        .build();
  }

  /** The bank's status 422 holds for every attempt of a call, so compensation can start at once. */
  private static ServiceEndpoint createEndpoint(String url) {
    return new ServiceEndpoint.Http(URI.create(url), Map::of)
        .withClassifier(
            response ->
                response.status() == 422
                    ? ResponseClassifier.Verdict.CALL_REFUSED
                    : ResponseClassifier.classifyByStatus(response));
  }
}
