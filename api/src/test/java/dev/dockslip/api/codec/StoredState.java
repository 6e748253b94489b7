package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Codec;

/** Writes and reads state as a node does. */
final class StoredState {
  private StoredState() {}

  static <T> byte[] writeState(Class<T> type, T value) {
    return VersionedCodec.fromCodec(Codec.strictJson(type)).encodeStored(value, Integer.MAX_VALUE);
  }

  static <T> T readState(Class<T> type, byte[] stored) {
    return VersionedCodec.fromCodec(Codec.strictJson(type)).decodeStored(stored);
  }

  static <T> T readFormat1State(Class<T> type, String json) {
    return readState(type, json.getBytes(UTF_8));
  }

  static <T> T copyState(Class<T> type, T value) {
    return readState(type, writeState(type, value));
  }
}
