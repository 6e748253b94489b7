package dev.dockslip.examples.settlement;

import static dev.dockslip.examples.settlement.AccountHandler.ACCOUNT;
import static dev.dockslip.examples.settlement.AccountHandler.ACCOUNTS;
import static dev.dockslip.examples.settlement.InvoiceHandler.INVOICE;
import static dev.dockslip.examples.settlement.InvoiceHandler.INVOICES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.examples.settlement.AccountHandler.Account;
import dev.dockslip.examples.settlement.Invoice.Status;
import dev.dockslip.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the application on three processes, and kills one between the debits and the payouts. */
class SettlementClusterTest {
  /** Of each kind: accepted early, paid when due, and refunded. */
  private static final int INVOICE_COUNT = 30;

  private static final long AMOUNT_CENTS = 10_000;
  private static final long LIMIT_CENTS = 3 * INVOICE_COUNT * AMOUNT_CENTS;

  @Test
  @Timeout(180)
  void settlesEachInvoiceOnceWhenANodeIsKilled(@TempDir Path directory) throws Exception {
    try (MockBank bank = new MockBank();
        LocalCluster cluster =
            LocalCluster.builder(directory)
                .applicationProvider(SettlementApplication.class)
                .applicationProperty("bank.url", bank.getUrl())
                .start();
        DockslipClient client = DockslipClient.connect(cluster.getClientAddresses());
        Producer producer = client.openProducer(ProducerSettings.anonymous())) {
      producer.submit(ACCOUNTS, "ACC-1", new AccountEvent.LimitSet(LIMIT_CENTS)).join();
      Instant now = Instant.now();
      for (int index = 0; index < INVOICE_COUNT; index++) {
        issueInvoice(producer, "EARLY-" + index, "SUP-1", now.plus(Duration.ofDays(30)));
        issueInvoice(producer, "DUE-" + index, "SUP-1", now);
        issueInvoice(producer, "REFUND-" + index, MockBank.CLOSED_SUPPLIER_ID, now);
      }
      producer.flush();
      for (int index = 0; index < INVOICE_COUNT; index++) {
        String invoiceId = "EARLY-" + index;
        waitUntil(() -> readInvoice(client, invoiceId).status() == Status.OFFERED);
        var acceptance =
            new InvoiceEvent.OfferAccepted(readInvoice(client, invoiceId).offer().offerId());
        var _ = producer.submit(INVOICES, invoiceId, acceptance);
      }

      waitUntil(() -> bank.getRequests(Bank.DEBITS).size() >= 3 * INVOICE_COUNT);
      cluster.getNode(1).kill();
      bank.startAnsweringPayouts();
      waitUntil(() -> readAccount(client).reservedCents() == 0);

      assertThat(readAccount(client))
          .isEqualTo(new Account(LIMIT_CENTS, 0, INVOICE_COUNT * (9_800 + AMOUNT_CENTS)));
      assertThat(bank.getRequests(Bank.DEBITS)).hasSize(3 * INVOICE_COUNT).doesNotHaveDuplicates();
      assertThat(bank.getRequests(Bank.PAYOUTS)).hasSize(3 * INVOICE_COUNT).doesNotHaveDuplicates();
      assertThat(bank.getRequests(Bank.REFUNDS)).hasSize(INVOICE_COUNT).doesNotHaveDuplicates();
      for (int index = 0; index < INVOICE_COUNT; index++) {
        assertThat(readInvoice(client, "EARLY-" + index).paidCents()).isEqualTo(9_800);
        assertThat(readInvoice(client, "DUE-" + index).paidCents()).isEqualTo(AMOUNT_CENTS);
        assertThat(readInvoice(client, "REFUND-" + index).status()).isEqualTo(Status.REFUNDED);
      }
    }
  }

  private static void issueInvoice(
      Producer producer, String invoiceId, String supplierId, Instant dueTime) {
    var _ =
        producer.submit(
            INVOICES,
            invoiceId,
            new InvoiceEvent.Issued("ACC-1", supplierId, AMOUNT_CENTS, dueTime));
  }

  private static Invoice readInvoice(DockslipClient client, String invoiceId) {
    return client.getStateReader().readValue(INVOICES, invoiceId, INVOICE).join().orElseThrow();
  }

  private static Account readAccount(DockslipClient client) {
    return client.getStateReader().readValue(ACCOUNTS, "ACC-1", ACCOUNT).join().orElseThrow();
  }

  /** The test's timeout ends the wait. */
  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(20);
    }
  }
}
