package dev.dockslip.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ValueState;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The examples of docs/recipes.md. */
class RecipesTest {
  static final KeyType<TenderEvent> TENDERS = KeyType.of("tender", TenderEvent.class);
  static final KeyType<String> REPORTS = KeyType.of("report", String.class);
  static final KeyType<String> DRIVERS = KeyType.of("driver", String.class);
  static final ValueState<String> OPEN_TOKEN = ValueState.of("open-token", String.class);
  static final ValueState<String> ZONE = ValueState.of("zone", String.class);
  static final Output<String> RESULTS = Output.of("results", String.class);
  static final Service<Offer, String> CARRIER = Service.of("carrier", Offer.class, String.class);
  static final Service<String, String> TEXTS = Service.of("texts", String.class, String.class);

  record Offer(String shipmentId, String token) {}

  record TenderEvent(String type, String token) {}

  static final class TenderHandler implements KeyedHandler<TenderEvent> {
    @Override
    public void onEvent(Context context, TenderEvent event) {
      if (event.type().equals("offer")) {
        String token = context.newId().toString();
        context.state(OPEN_TOKEN).set(token);
        context.callAsync("offer", CARRIER, new Offer(context.key(), token));
        context.timers().set("expiry", Duration.ofMinutes(30));
      } else if (context
          .state(OPEN_TOKEN)
          .get()
          .filter(token -> token.equals(event.token()))
          .isPresent()) {
        finishTender(context, event.type());
      }
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {
      finishTender(context, "expired");
    }

    private static void finishTender(Context context, String result) {
      context.state(OPEN_TOKEN).clear();
      context.timers().cancel("expiry");
      context.emit(RESULTS, result);
    }
  }

  static final class DailyReportHandler implements KeyedHandler<String> {
    private static final LocalTime REPORT_TIME = LocalTime.of(6, 0);

    @Override
    public void onEvent(Context context, String zoneId) {
      context.state(ZONE).set(ZoneId.of(zoneId).getId());
      scheduleReport(context);
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {
      context.emit(RESULTS, "report due at " + timer.dueTime());
      scheduleReport(context);
    }

    private static void scheduleReport(Context context) {
      ZoneId zone = ZoneId.of(context.state(ZONE).get().orElseThrow());
      LocalDate today = LocalDate.ofInstant(context.now(), zone);
      ZonedDateTime dueTime = ZonedDateTime.of(today, REPORT_TIME, zone);
      if (!dueTime.toInstant().isAfter(context.now())) {
        dueTime = ZonedDateTime.of(today.plusDays(1), REPORT_TIME, zone);
      }
      context.timers().set("report", dueTime.toInstant());
    }
  }

  static void textDriver(Context context, String text) {
    try {
      context.call("text", TEXTS, text);
    } catch (CallOutcomeUnknownException unknown) {
      context.emit(RESULTS, "confirm by phone");
    }
  }

  static Application createApplication() {
    URI url = URI.create("http://service.invalid/");
    return Application.builder()
        .addKeyType(TENDERS, new TenderHandler())
        .addKeyType(REPORTS, new DailyReportHandler())
        .addKeyType(DRIVERS, RecipesTest::textDriver)
        .addOutput(RESULTS)
        .addService(CARRIER, url)
        .addService(TEXTS, url, ServicePolicy.DEFAULT.withAtMostOnceDelivery())
        .build();
  }

  @Test
  void onlyTheFirstWebhookWithTheOpenTokenCounts() {
    Scenarios.assertSameOutcomeAfterAnyCrash(
        RecipesTest::createApplication,
        runtime -> {
          String oldToken = sendOffer(runtime);
          String token = sendOffer(runtime);

          runtime.submit(TENDERS, "SHP-1", new TenderEvent("declined", oldToken));
          runtime.submit(TENDERS, "SHP-1", new TenderEvent("accepted", token));
          runtime.submit(TENDERS, "SHP-1", new TenderEvent("accepted", token));
          runtime.advanceTime(Duration.ofHours(1));

          assertThat(runtime.getEmits(RESULTS)).containsExactly("accepted");
        });
  }

  @Test
  void webhookAfterTheExpiryIsIgnored() {
    TestRuntime runtime = TestRuntime.start(RecipesTest::createApplication);
    String token = sendOffer(runtime);

    runtime.advanceTime(Duration.ofMinutes(31));
    runtime.submit(TENDERS, "SHP-1", new TenderEvent("accepted", token));

    assertThat(runtime.getEmits(RESULTS)).containsExactly("expired");
  }

  @Test
  void dailyTimerKeepsItsLocalTimeAcrossDaylightSavingTime() {
    TestRuntime runtime = TestRuntime.start(RecipesTest::createApplication);
    runtime.advanceTime(Duration.between(runtime.getTime(), Instant.parse("2030-03-09T00:00:00Z")));

    runtime.submit(REPORTS, "depot", "America/Chicago");
    runtime.advanceTime(Duration.ofDays(2));

    assertThat(runtime.getEmits(RESULTS))
        .containsExactly(
            "report due at 2030-03-09T12:00:00Z", "report due at 2030-03-10T11:00:00Z");
  }

  @Test
  void textWithALostResponseIsNotSentAgain() {
    TestRuntime runtime = TestRuntime.start(RecipesTest::createApplication);
    var attemptCount = new AtomicInteger();
    runtime.fakeService(
        TEXTS,
        (_, _) -> {
          attemptCount.incrementAndGet();
          throw new IOException("connection reset");
        });

    runtime.submit(DRIVERS, "driver-1", "call dispatch");
    runtime.advanceTime(Duration.ofHours(1));

    assertThat(attemptCount).hasValue(1);
    assertThat(runtime.getEmits(RESULTS)).containsExactly("confirm by phone");
  }

  @Test
  void pageShowsTheseExamples() throws IOException {
    GuideExamplesTest.assertPageQuotesSources("recipes.md", "RecipesTest.java");
  }

  private static String sendOffer(TestRuntime runtime) {
    runtime.fakeService(CARRIER, (_, _) -> "received");
    runtime.submit(TENDERS, "SHP-1", new TenderEvent("offer", ""));
    return runtime.getCalls(CARRIER).getLast().request().token();
  }
}
