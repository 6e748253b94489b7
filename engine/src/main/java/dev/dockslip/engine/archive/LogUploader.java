package dev.dockslip.engine.archive;

/**
 * Copies one partition's committed log to the archive, once it has found that the archive's last
 * entry does not contradict that log. Called on the event loop.
 */
public interface LogUploader {
  /** Starts the next request to the store, if one is due or {@code isUrgent}. */
  void tick(boolean isUrgent);

  /** Returns why the archive lacks the recent entries, or an empty string if uploads succeed. */
  String describeProblem();

  /** Returns whether the stream has its first checkpoint, and the store answers. */
  boolean isUploading();

  /** Starts no further request. One that is in progress may still take effect. */
  void close();
}
