package dev.dockslip.api;

import dev.dockslip.api.codec.VersionedCodec;
import java.util.function.Function;

/** Declares one value that each key stores under {@code name}. */
public record ValueState<T>(String name, Codec<T> codec) {
  public ValueState {
    Names.checkName("state", name);
    codec = VersionedCodec.fromCodec(codec);
  }

  /** Returns a state that is stored with {@link Codec#strictJson}. */
  public static <T> ValueState<T> of(String name, Class<T> type) {
    return new ValueState<>(name, Codec.strictJson(type));
  }

  /**
   * Declares the next version of this state, stored with {@link Codec#strictJson}. The first
   * declaration is version 1. A value of an earlier version is migrated whenever it is read, and is
   * stored in the newest version when it is next set. Reading a value of a later version than the
   * code declares pauses the key. Versions are numbered by position, so never remove one.
   *
   * <pre>{@code
   * ValueState.of("shipment", ShipmentV1.class).migrateTo(Shipment.class, Shipment::fromV1)
   * }</pre>
   *
   * @param migration deterministic. If it throws, the key pauses with its state unchanged
   */
  public <N> ValueState<N> migrateTo(Class<N> type, Function<? super T, ? extends N> migration) {
    return migrateTo(Codec.strictJson(type), migration);
  }

  /** Like {@link #migrateTo(Class, Function)}, with another codec. */
  public <N> ValueState<N> migrateTo(
      Codec<N> nextCodec, Function<? super T, ? extends N> migration) {
    return new ValueState<>(name, VersionedCodec.fromCodec(codec).addVersion(nextCodec, migration));
  }
}
