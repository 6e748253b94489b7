package dev.dockslip.engine.call;

/**
 * The replicated marker which tells later leaders that an at-most-once call may have been sent.
 * Called on the event loop.
 */
public interface AttemptMarker {
  /** Sets the marker, and runs {@code callback}, on any thread, once it has committed. */
  void set(Runnable callback);

  /** Clears the marker, because the attempt was not sent or had no effect. */
  void clear();
}
