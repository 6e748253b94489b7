package dev.dockslip.examples.settlement;

import static dev.dockslip.examples.settlement.AccountHandler.ACCOUNT;
import static dev.dockslip.examples.settlement.AccountHandler.ACCOUNTS;
import static dev.dockslip.examples.settlement.AccountHandler.RESERVATIONS;
import static dev.dockslip.examples.settlement.InvoiceHandler.INVOICE;
import static dev.dockslip.examples.settlement.InvoiceHandler.INVOICES;
import static dev.dockslip.examples.settlement.InvoiceHandler.UPDATES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.examples.settlement.AccountHandler.Account;
import dev.dockslip.examples.settlement.Invoice.Status;
import dev.dockslip.testkit.EventResult;
import dev.dockslip.testkit.Scenarios;
import dev.dockslip.testkit.ServiceCall;
import dev.dockslip.testkit.TestRuntime;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each scenario runs once for every point at which the node can crash. */
class SettlementRulesTest {
  private static final long LIMIT_CENTS = 15_000;

  @Test
  void paysOnceAtADiscountWhenTheOfferIsAcceptedTwice() {
    assertAfterAnyCrash(
        runtime -> {
          InvoiceEvent acceptance = issueInvoice(runtime, "INV-1");
          runtime.submitBatch(INVOICES, "INV-1", List.of(acceptance, acceptance));
          runtime.advanceTime(Duration.ofDays(60));

          assertThat(runtime.getCalls(Bank.DEBITS))
              .extracting(ServiceCall::request)
              .containsExactly(new Bank.Debit("INV-1", "ACC-1", 9_800));
          assertThat(runtime.getCalls(Bank.PAYOUTS))
              .extracting(ServiceCall::request)
              .containsExactly(new Bank.Payout("debit-INV-1", "SUP-1"));
          assertStatuses(runtime, Status.AWAITING_CREDIT, Status.OFFERED, Status.PAID);
          assertAccountPaid(runtime, 9_800);
        });
  }

  @Test
  void paysInFullWhenDueIfTheOfferIsAcceptedTooLate() {
    assertAfterAnyCrash(
        runtime -> {
          InvoiceEvent acceptance = issueInvoice(runtime, "INV-1");
          runtime.advanceTime(Duration.ofDays(3));
          EventResult result = runtime.submit(INVOICES, "INV-1", acceptance);
          assertThat(result.decodeReply(Codec.json(Status.class)))
              .isEqualTo(Status.AWAITING_DUE_TIME);
          assertThat(runtime.getCalls(Bank.DEBITS)).isEmpty();

          runtime.advanceTime(Duration.ofDays(27));

          assertStatuses(
              runtime,
              Status.AWAITING_CREDIT,
              Status.OFFERED,
              Status.AWAITING_DUE_TIME,
              Status.PAID);
          assertAccountPaid(runtime, 10_000);
        });
  }

  @Test
  void refundsTheDebitWhenThePayoutIsRefused() {
    assertAfterAnyCrash(
        runtime -> {
          runtime.fakeService(Bank.PAYOUTS, SettlementRulesTest::refuseCall);
          runtime.submit(INVOICES, "INV-1", issueInvoice(runtime, "INV-1"));

          assertThat(runtime.getCalls(Bank.REFUNDS))
              .extracting(ServiceCall::request)
              .containsExactly(new Bank.Refund("debit-INV-1"));
          assertStatuses(runtime, Status.AWAITING_CREDIT, Status.OFFERED, Status.REFUNDED);
          assertAccountPaid(runtime, 0);
        });
  }

  @Test
  void paysNothingWhenTheDebitIsRefused() {
    assertAfterAnyCrash(
        runtime -> {
          runtime.fakeService(Bank.DEBITS, SettlementRulesTest::refuseCall);
          runtime.submit(INVOICES, "INV-1", issueInvoice(runtime, "INV-1"));

          assertThat(runtime.getCalls(Bank.PAYOUTS)).isEmpty();
          assertStatuses(runtime, Status.AWAITING_CREDIT, Status.OFFERED, Status.DEBIT_REFUSED);
          assertAccountPaid(runtime, 0);
        });
  }

  @Test
  void declinesInvoicesAboveTheLimitUntilCreditIsReleased() {
    assertAfterAnyCrash(
        runtime -> {
          InvoiceEvent acceptance = issueInvoice(runtime, "INV-1");
          runtime.submit(INVOICES, "INV-2", createTerms(runtime));
          runtime.submit(INVOICES, "INV-1", acceptance);
          issueInvoice(runtime, "INV-3");

          assertThat(getInvoice(runtime, "INV-2").status()).isEqualTo(Status.CREDIT_DECLINED);
          assertThat(runtime.getState(ACCOUNTS, "ACC-1", RESERVATIONS))
              .isEqualTo(Map.of("INV-3", 10_000L));
        });
  }

  @Test
  void neverDebitsTwiceAfterARefusedRefund() {
    assertAfterAnyCrash(
        runtime -> {
          runtime.fakeService(Bank.PAYOUTS, SettlementRulesTest::refuseCall);
          runtime.fakeService(Bank.REFUNDS, SettlementRulesTest::refuseCall);
          runtime.submit(INVOICES, "INV-1", issueInvoice(runtime, "INV-1"));
          runtime.advanceTime(Duration.ofDays(60));

          assertThat(runtime.getCalls(Bank.DEBITS)).hasSize(1);
          assertThat(runtime.getKeyState(INVOICES, "INV-1").paused()).isTrue();
        });
  }

  @Test
  void skippingARefusedRefundKeepsOneDebitThatCanBeRefunded() {
    assertAfterAnyCrash(
        runtime -> {
          runtime.fakeService(Bank.PAYOUTS, SettlementRulesTest::refuseCall);
          runtime.fakeService(Bank.REFUNDS, SettlementRulesTest::refuseCall);
          InvoiceEvent acceptance = issueInvoice(runtime, "INV-1");
          runtime.submitBatch(INVOICES, "INV-1", List.of(acceptance, acceptance));
          runtime.advanceTime(Duration.ofDays(1));
          runtime.fakeService(Bank.REFUNDS, (callId, _) -> new Bank.Transaction(callId));
          runtime.skipInvocation(INVOICES, "INV-1");
          runtime.advanceTime(Duration.ofDays(60));
          assertThat(runtime.getCalls(Bank.DEBITS)).hasSize(1);

          int refusedCount = runtime.getCalls(Bank.REFUNDS).size();
          byte[] request = "{\"type\":\"refund_requested\"}".getBytes(UTF_8);
          runtime.submitBytes(INVOICES, "INV-1", request);
          runtime.submitBytes(INVOICES, "INV-1", request);

          assertThat(runtime.getCalls(Bank.REFUNDS)).hasSize(refusedCount + 1);
          assertThat(getInvoice(runtime, "INV-1").status()).isEqualTo(Status.REFUNDED);
          assertAccountPaid(runtime, 0);
        });
  }

  @Test
  void ignoresAnAcceptanceThatOvertakesADueTimer() {
    // With the longer validity, only the due time has passed.
    for (int validityDays : List.of(2, 90)) {
      Duration delay = Duration.ofDays(Math.min(validityDays, 30) + 1);
      TestRuntime runtime =
          TestRuntime.start(() -> createDelayedApplication(Duration.ofDays(validityDays), delay));
      runtime.fakeService(Bank.DEBITS, SettlementRulesTest::refuseCall);
      runtime.submit(ACCOUNTS, "ACC-1", new AccountEvent.LimitSet(LIMIT_CENTS));

      EventResult result = runtime.submit(INVOICES, "INV-1", issueInvoice(runtime, "INV-1"));

      assertThat(runtime.getCalls(Bank.DEBITS)).isEmpty();
      assertThat(result.decodeReply(Codec.json(Status.class))).isEqualTo(Status.AWAITING_DUE_TIME);
    }
  }

  @ParameterizedTest
  @CsvSource({"12.5, 12.5", "-1, must be positive", "null, amountCents"})
  void rejectsAnInvalidAmount(String amount, String expectedError) {
    TestRuntime runtime = TestRuntime.start(SettlementRulesTest::createApplication);
    String event =
        """
        {"type": "issued", "accountId": "ACC-1", "supplierId": "SUP-1", "amountCents": %s,
         "dueTime": "2030-02-01T00:00:00Z"}
        """
            .formatted(amount);

    EventResult result = runtime.submitBytes(INVOICES, "INV-1", event.getBytes(UTF_8));

    assertThat(result.status()).isEqualTo(EventResult.Status.FAILED);
    assertThat(result.error()).contains(expectedError);
  }

  private static void assertAfterAnyCrash(Consumer<TestRuntime> scenario) {
    Consumer<TestRuntime> fullScenario =
        runtime -> {
          runtime.fakeService(
              Bank.DEBITS, (_, debit) -> new Bank.Transaction("debit-" + debit.invoiceId()));
          runtime.fakeService(Bank.PAYOUTS, (callId, _) -> new Bank.Transaction(callId));
          runtime.fakeService(Bank.REFUNDS, (callId, _) -> new Bank.Transaction(callId));
          runtime.submit(ACCOUNTS, "ACC-1", new AccountEvent.LimitSet(LIMIT_CENTS));
          scenario.accept(runtime);
        };
    Scenarios.assertSameOutcomeAfterAnyCrash(SettlementRulesTest::createApplication, fullScenario);
    Scenarios.assertDeterministic(SettlementRulesTest::createApplication, fullScenario);
  }

  private static Application createApplication() {
    return new SettlementApplication().createApplication(Map.of("bank.url", "http://127.0.0.1"));
  }

  /** An acceptance runs {@code delay} later but before the timers, as it does after an outage. */
  private static Application createDelayedApplication(Duration offerValidity, Duration delay) {
    var handler = new InvoiceHandler(offerValidity);
    KeyedHandler<InvoiceEvent> delayedHandler =
        (context, event) ->
            handler.onEvent(
                event instanceof InvoiceEvent.OfferAccepted ? offsetClock(context, delay) : context,
                event);
    return Application.builder()
        .addKeyType(INVOICES, delayedHandler)
        .addKeyType(ACCOUNTS, new AccountHandler())
        .addOutput(UPDATES)
        .addService(Bank.DEBITS, URI.create("http://bank.invalid"))
        .build();
  }

  private static Context offsetClock(Context context, Duration offset) {
    return (Context)
        Proxy.newProxyInstance(
            Context.class.getClassLoader(),
            new Class<?>[] {Context.class},
            (_, method, arguments) ->
                method.getName().equals("now")
                    ? context.now().plus(offset)
                    : method.invoke(context, arguments));
  }

  private static InvoiceEvent createTerms(TestRuntime runtime) {
    return new InvoiceEvent.Issued(
        "ACC-1", "SUP-1", 10_000, runtime.getTime().plus(Duration.ofDays(30)));
  }

  /** Returns the event that accepts the invoice's offer. */
  private static InvoiceEvent issueInvoice(TestRuntime runtime, String invoiceId) {
    runtime.submit(INVOICES, invoiceId, createTerms(runtime));
    return new InvoiceEvent.OfferAccepted(getInvoice(runtime, invoiceId).offer().offerId());
  }

  private static Invoice getInvoice(TestRuntime runtime, String invoiceId) {
    return runtime.getState(INVOICES, invoiceId, INVOICE).orElseThrow();
  }

  private static Bank.Transaction refuseCall(String callId, Object request) {
    throw new CallRefusedException(422, "the account is closed");
  }

  private static void assertStatuses(TestRuntime runtime, Status... expected) {
    assertThat(runtime.getEmits(UPDATES)).extracting(Invoice::status).containsExactly(expected);
  }

  private static void assertAccountPaid(TestRuntime runtime, long paidCents) {
    assertThat(runtime.getState(ACCOUNTS, "ACC-1", ACCOUNT))
        .contains(new Account(LIMIT_CENTS, 0, paidCents));
    assertThat(runtime.getState(ACCOUNTS, "ACC-1", RESERVATIONS)).isEmpty();
  }
}
