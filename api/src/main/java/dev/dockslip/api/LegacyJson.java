package dev.dockslip.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says how to read the JSON that releases before data format 4 have stored for a class whose
 * setters change values. Without it, JSON that the fields and the setters read differently pauses
 * its key. It has no effect on newer values.
 *
 * <p>On the class of a codec, it also applies to the nested classes that have none.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface LegacyJson {
  Reading value();

  /** The members that receive the stored properties. */
  enum Reading {
    /** Data format 2 or 3 wrote the fields. */
    FIELDS,

    /** Data format 1, or Jackson with its default settings, wrote the results of the getters. */
    SETTERS
  }
}
