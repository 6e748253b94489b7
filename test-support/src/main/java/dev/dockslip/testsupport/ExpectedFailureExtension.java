package dev.dockslip.testsupport;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. It covers the test method, but not its set-up or cleanup. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext) {
    runTest(invocation, invocationContext.getExecutable());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext) {
    runTest(invocation, invocationContext.getExecutable());
  }

  static void runTest(Invocation<@Nullable Void> invocation, Method method) {
    ExpectedFailure expected = method.getAnnotation(ExpectedFailure.class);
    String bugs = String.join(", ", expected.bugs());
    try {
      invocation.proceed();
    } catch (Throwable failure) {
      if (isExpected(failure, expected)) {
        throw new TestAbortedException("expected failure of " + bugs, failure);
      }
      throw new AssertionError(
          "expected a %s that matches \"%s\" for %s, but the test threw %s"
              .formatted(expected.type().getName(), expected.message(), bugs, failure),
          failure);
    }
    throw new AssertionError(
        "the test passed; remove @ExpectedFailure and the known issue of " + bugs);
  }

  private static boolean isExpected(Throwable failure, ExpectedFailure expected) {
    return expected.type().isInstance(failure)
        && Pattern.compile(expected.message(), Pattern.DOTALL)
            .matcher(String.valueOf(failure.getMessage()))
            .find();
  }
}
