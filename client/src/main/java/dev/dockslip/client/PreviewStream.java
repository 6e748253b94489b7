package dev.dockslip.client;

/** A running watch of previews. Those sent while a node is disconnected or congested are lost. */
public interface PreviewStream extends AutoCloseable {
  /** Stops the watch, without blocking. A preview that is being delivered may still arrive. */
  @Override
  void close();
}
