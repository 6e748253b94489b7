package dev.dockslip.testkit;

import dev.dockslip.engine.history.RecordParser;
import dev.dockslip.raft.Entry;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a test's node crashes. A crash at any instant equals one at a <em>crash point</em>:
 * just before a log entry commits, or just after it has committed and before it has any effect.
 */
@FunctionalInterface
interface CrashPlan {
  CrashPlan NONE = (_, _) -> false;

  /** Each restart waits for progress, because a resent input needs a commit to be answered. */
  CrashPlan AFTER_EACH_RECORD =
      (_, entry) -> entry != null && !RecordParser.listKeys(entry.payload()).isEmpty();

  /**
   * Decides for one point.
   *
   * @param pointIndex counts the points that the test has reached, from 0
   * @param committedEntry null before a commit
   */
  boolean shouldCrash(int pointIndex, @Nullable Entry committedEntry);
}
