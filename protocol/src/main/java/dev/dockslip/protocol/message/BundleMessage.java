package dev.dockslip.protocol.message;

/** Copies the bundle of an application version, which is one file with its jars, between nodes. */
public sealed interface BundleMessage extends Message {
  int MAX_CHUNK_BYTES = 256 << 10;
  long MAX_BUNDLE_BYTES = 1L << 30;

  /** Asks for the chunk at {@code offset}. */
  record Query(String version, long offset) implements BundleMessage {}

  /** A part of a bundle of {@code totalBytes}, which is 0 if the sender lacks the bundle. */
  record Chunk(String version, long offset, long totalBytes, byte[] bytes)
      implements BundleMessage {
    public boolean isLast() {
      return offset + bytes.length == totalBytes;
    }
  }
}
