package dev.dockslip.api;

/**
 * Declares a map with string keys that each key stores under {@code name}. Entries are read and
 * written one at a time, so the cost of an invocation does not depend on the size of the map.
 */
public record MapState<V>(String name, Codec<V> valueCodec) {
  public MapState {
    Names.checkName("state", name);
  }

  /** Returns a map whose values are stored with {@link Codec#strictJson}. */
  public static <V> MapState<V> of(String name, Class<V> valueType) {
    return new MapState<>(name, Codec.strictJson(valueType));
  }
}
