package dev.dockslip.protocol.message;

/**
 * The outcome of the input at {@code position}.
 *
 * @param detail the reply for {@code REPLIED}, the error in UTF-8 for {@code FAILED}, else empty
 */
public record InputResult(long position, Status status, byte[] detail) {
  /** The ordinal is stored and sent, so new constants go last. */
  public enum Status {
    /** Durable in the key's inbox or intent, and not yet processed. */
    ACCEPTED,
    PROCESSED,
    /** Processed, with a reply. */
    REPLIED,
    /** Consumed by a failure record. */
    FAILED,
    /** Not applied, because its key's inbox was full. Its position is consumed. */
    REFUSED,
    /** Not applied, because its position was used for another event or for none. Never stored. */
    CONFLICT,
    /** Not applied, because its position was used, and its checksum is not kept. Never stored. */
    POSITION_USED
  }
}
