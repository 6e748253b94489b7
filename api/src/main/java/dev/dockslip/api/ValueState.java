package dev.dockslip.api;

/** Declares one value that each key stores under {@code name}. */
public record ValueState<T>(String name, Codec<T> codec) {
  public ValueState {
    Names.checkName("state", name);
  }

  /** Returns a state that is stored with {@link Codec#strictJson}. */
  public static <T> ValueState<T> of(String name, Class<T> type) {
    return new ValueState<>(name, Codec.strictJson(type));
  }
}
