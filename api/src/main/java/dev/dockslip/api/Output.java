package dev.dockslip.api;

import dev.dockslip.api.codec.JsonCodec;

/** A named stream of emits, or of previews. */
public record Output<T>(String name, Codec<T> codec) {
  /**
   * Receives an emit for each failure record. Every application has it, and no handler can emit to
   * it.
   */
  public static final Output<DeadLetter> DEAD_LETTERS = of("dead-letters", DeadLetter.class);

  public Output {
    Names.checkName("output", name);
  }

  /**
   * Returns an output of JSON values, as {@link Codec#json} writes them, except that a field of
   * type {@code Object} may hold any value that has JSON.
   */
  public static <T> Output<T> of(String name, Class<T> type) {
    return new Output<>(name, JsonCodec.forOutput(type));
  }
}
