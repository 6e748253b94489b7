package dev.dockslip.server.http;

/**
 * Which earlier requests of its connection a pipelined request may overlap. RFC 9112, section
 * 9.3.2, allows that for safe methods. Writes to different resources commute, and so may overlap
 * too.
 */
public sealed interface Concurrency {
  /** A request that changes nothing. */
  record Read() implements Concurrency {}

  /** A request that may change anything, and so runs alone. */
  record Exclusive() implements Concurrency {}

  /**
   * A request that changes only one key.
   *
   * @param namesPredecessor whether the request itself states its order among the key's writes
   */
  record Write(String keyType, String key, boolean namesPredecessor) implements Concurrency {}

  /** Events of any keys, whose positions state their order among the producer's other batches. */
  record Batch(String producer) implements Concurrency {}

  default boolean mayOverlap(Concurrency earlier) {
    return switch (this) {
      case Read _ -> earlier instanceof Read;
      case Exclusive _ -> false;
      case Batch batch -> batch.equals(earlier);
      case Write write ->
          earlier instanceof Write other
              && (write.namesPredecessor()
                  || !write.key().equals(other.key())
                  || !write.keyType().equals(other.keyType()));
    };
  }
}
