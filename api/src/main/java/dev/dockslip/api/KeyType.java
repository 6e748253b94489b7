package dev.dockslip.api;

/** A family of keys that share a handler, such as shipments, and the codec of their events. */
public record KeyType<E>(String name, Codec<E> eventCodec) {
  public KeyType {
    Names.checkName("key type", name);
  }

  /** Returns a key type whose events are JSON. */
  public static <E> KeyType<E> of(String name, Class<E> eventType) {
    return new KeyType<>(name, Codec.json(eventType));
  }
}
