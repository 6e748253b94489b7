package dev.dockslip.testkit;

import static dev.dockslip.testkit.OrderApplication.ORDERS;
import static dev.dockslip.testkit.OrderApplication.PAYMENTS;
import static dev.dockslip.testkit.OrderApplication.RECEIPT;
import static dev.dockslip.testkit.OrderApplication.REMINDERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.testkit.OrderApplication.OrderEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The examples of docs/testkit.md. */
class GuideExamplesTest {
  @Test
  void remindsAfterTwoHours() {
    TestRuntime runtime = TestRuntime.start(OrderApplication::create);
    runtime.fakeService(PAYMENTS, (callId, cents) -> "paid " + cents);

    runtime.submit(ORDERS, "order-1", new OrderEvent("placed", 950));
    runtime.advanceTime(Duration.ofHours(2));

    assertThat(runtime.getState(ORDERS, "order-1", RECEIPT)).contains("paid 950");
    assertThat(runtime.getEmits(REMINDERS)).containsExactly("order-1 has not shipped");
  }

  @Test
  void chargesOnceAfterAnOutage() {
    TestRuntime runtime = TestRuntime.start(OrderApplication::create);
    runtime.fakeService(PAYMENTS, GuideExamplesTest::throwConnectionFailure);
    runtime.submit(ORDERS, "order-1", new OrderEvent("placed", 950));
    runtime.advanceTime(Duration.ofMinutes(1));

    runtime.fakeService(PAYMENTS, (callId, cents) -> "paid");
    runtime.advanceTime(Duration.ofSeconds(10));

    assertThat(runtime.getState(ORDERS, "order-1", RECEIPT)).contains("paid");
    assertThat(runtime.getCalls(PAYMENTS)).hasSize(1);
    assertThat(runtime.getCalls(PAYMENTS).getFirst().attemptCount()).isGreaterThan(10);
  }

  private static String throwConnectionFailure(String callId, Long cents) throws IOException {
    throw new IOException("connection refused");
  }

  @Test
  void survivesCrashesAndIsDeterministic() {
    Consumer<TestRuntime> scenario =
        runtime -> {
          runtime.fakeService(PAYMENTS, (callId, cents) -> "paid");
          runtime.submit(ORDERS, "order-1", new OrderEvent("placed", 950));
          runtime.advanceTime(Duration.ofHours(3));
          runtime.submit(ORDERS, "order-1", new OrderEvent("shipped", 0));
          assertThat(runtime.getCalls(PAYMENTS)).hasSize(1);
        };

    Scenarios.assertSameOutcomeAfterAnyCrash(OrderApplication::create, scenario);
    Scenarios.assertDeterministic(OrderApplication::create, scenario);
  }

  @Test
  void guideShowsTheseExamples() throws IOException {
    assertPageQuotesSources("testkit.md", "GuideExamplesTest.java", "OrderApplication.java");
  }

  static void assertPageQuotesSources(String page, String... sourceFiles) throws IOException {
    StringBuilder source = new StringBuilder();
    for (String file : sourceFiles) {
      source.append(Files.readString(Path.of("src/test/java/dev/dockslip/testkit", file)));
    }

    assertThat(
            Pattern.compile("(?s)```java\n(.*?)```")
                .matcher(Files.readString(Path.of("../docs", page)))
                .results())
        .isNotEmpty()
        .allSatisfy(block -> assertThat(source).containsIgnoringWhitespaces(block.group(1)));
  }
}
