package dev.dockslip.testsupport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  @Test
  void statedFailureAbortsTheTest() {
    assertThatThrownBy(() -> runFailingTest(new AssertionError("lost\n3 inputs")))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageContaining("BUG-1");
  }

  @Test
  void otherMessageFailsTheTest() {
    assertThatThrownBy(() -> runFailingTest(new AssertionError("timed out")))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("timed out");
  }

  @Test
  void otherTypeFailsTheTest() {
    assertThatThrownBy(() -> runFailingTest(new IllegalStateException("lost 3 inputs")))
        .isInstanceOf(AssertionError.class)
        .hasCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void passFailsTheTest() {
    assertThatThrownBy(() -> runTest(() -> null))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("remove @ExpectedFailure");
  }

  @ExpectedFailure(bugs = "BUG-1", message = "lost.3")
  void declareExpectedFailure() {}

  private static void runFailingTest(Throwable failure) throws NoSuchMethodException {
    runTest(
        () -> {
          throw failure;
        });
  }

  private static void runTest(Invocation<Void> invocation) throws NoSuchMethodException {
    ExpectedFailureExtension.runTest(
        invocation, ExpectedFailureTest.class.getDeclaredMethod("declareExpectedFailure"));
  }
}
