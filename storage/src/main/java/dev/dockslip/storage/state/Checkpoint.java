package dev.dockslip.storage.state;

/** The log entry up to which a partition's stored rows are complete. */
public record Checkpoint(long index, long term) {
  /** The checkpoint of an empty partition. */
  public static final Checkpoint EMPTY = new Checkpoint(0, 0);
}
