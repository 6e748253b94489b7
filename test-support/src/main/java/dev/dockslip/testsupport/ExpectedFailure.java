package dev.dockslip.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behavior, and fails because of an open bug. The test runs. If
 * it throws the stated failure, it is reported as skipped. Any other failure fails it, and so does
 * a pass, so the bug's fix has to remove the annotation.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The ids of the bugs, as in the known issues of README.md. */
  String[] bugs();

  /** The class, or a superclass, of the failure. */
  Class<? extends Throwable> type() default AssertionError.class;

  /** A regular expression that the failure's message contains. Its dot matches line breaks too. */
  String message();
}
