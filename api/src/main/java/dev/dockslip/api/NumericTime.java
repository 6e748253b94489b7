package dev.dockslip.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.time.temporal.ChronoUnit;

/**
 * Declares the unit of a JSON number for a {@code Duration}, or for a point in time, which then
 * counts from 1970. It also applies to a collection's elements. Writing is unaffected.
 *
 * <pre>{@code
 * record Scan(@NumericTime(ChronoUnit.MILLIS) Instant time) {}
 * }</pre>
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.FIELD, ElementType.METHOD, ElementType.PARAMETER})
public @interface NumericTime {
  /** From {@code NANOS} to {@code DAYS}. */
  ChronoUnit value();
}
