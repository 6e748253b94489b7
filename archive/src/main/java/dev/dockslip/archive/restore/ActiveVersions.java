package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the application version that a timeline has run last, which a restore of it needs. */
public final class ActiveVersions {
  private ActiveVersions() {}

  /**
   * Returns that version, or null if none was ever deployed. A timeline that has not recorded one
   * has that of the timeline which it was restored or recovered from.
   */
  public static @Nullable String findVersion(Archive archive, long timelineId) throws IOException {
    List<Long> sequences = archive.listDeploymentSequences(timelineId);
    if (!sequences.isEmpty()) {
      return archive.readActiveVersion(timelineId, sequences.getLast());
    }
    if (archive.listPlanIds().contains(timelineId)) {
      RestorePlan plan = RestorePlan.load(archive, timelineId);
      return plan.sourceLocation().isEmpty() ? findVersion(archive, plan.source().id()) : null;
    }
    List<Long> earlierIds =
        archive.listTimelineIds().stream().filter(id -> id < timelineId).toList();
    return earlierIds.isEmpty() ? null : findVersion(archive, earlierIds.getLast());
  }

  /** Copies the version of {@code plan}'s source into {@code destination}, another archive. */
  static void copyVersion(RestorePlan plan, Archive source, Archive destination)
      throws IOException {
    String version = findVersion(source, plan.source().id());
    if (version != null) {
      destination.writeActiveVersion(plan.timelineId(), /* sequence= */ 0, version);
    }
  }
}
