package dev.dockslip.api;

import dev.dockslip.api.codec.VersionedCodec;
import java.util.function.Function;

/**
 * Declares a map with string keys that each key stores under {@code name}. Entries are read and
 * written one at a time, so the cost of an invocation does not depend on the size of the map.
 */
public record MapState<V>(String name, Codec<V> valueCodec) {
  public MapState {
    Names.checkName("state", name);
    valueCodec = VersionedCodec.fromCodec(valueCodec);
  }

  /** Returns a map whose values are stored with {@link Codec#strictJson}. */
  public static <V> MapState<V> of(String name, Class<V> valueType) {
    return new MapState<>(name, Codec.strictJson(valueType));
  }

  /** Like {@link ValueState#migrateTo(Class, Function)}. Each entry has its own version. */
  public <N> MapState<N> migrateTo(Class<N> valueType, Function<? super V, ? extends N> migration) {
    return migrateTo(Codec.strictJson(valueType), migration);
  }

  /** Like {@link #migrateTo(Class, Function)}, with another codec. */
  public <N> MapState<N> migrateTo(Codec<N> nextCodec, Function<? super V, ? extends N> migration) {
    return new MapState<>(
        name, VersionedCodec.fromCodec(valueCodec).addVersion(nextCodec, migration));
  }
}
