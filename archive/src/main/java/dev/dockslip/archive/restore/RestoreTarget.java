package dev.dockslip.archive.restore;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Which state to restore.
 *
 * @param sourceLocation another archive than that of the restored cluster, or null
 * @param timelineId null for the last timeline that had started by {@code time}
 * @param time null for the latest point
 */
public record RestoreTarget(
    @Nullable String sourceLocation, @Nullable Long timelineId, @Nullable Instant time) {
  public static final RestoreTarget LATEST = new RestoreTarget(null, null, null);
}
