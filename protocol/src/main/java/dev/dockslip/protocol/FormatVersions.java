package dev.dockslip.protocol;

/**
 * The values of {@link Placement#formatVersion} at which this release can run. The version covers
 * what nodes store and send each other. docs/formats.md has the rules for adding one.
 */
public final class FormatVersions {
  /** The oldest version. A new cluster starts at it, since its founders' releases may differ. */
  public static final int MIN = 2;

  /** The newest version. */
  public static final int MAX = 3;

  /** The first version at which the placement lists each group's recoveries. */
  public static final int RECOVERY_LISTS = 3;

  /** The first version at which a node's write-ahead log has format 2. */
  public static final int LOG_FORMAT_2 = 3;

  /** The first version at which a request holds the subtype of every sealed type's value. */
  public static final int REQUEST_SUBTYPES = 3;

  /** The first version at which a partition stores which keys own its backlog. */
  public static final int BACKLOG_SAMPLES = 3;

  /** The first version at which a node reports its disk usage to the controller. */
  public static final int DISK_USAGE_REPORTS = 3;

  private FormatVersions() {}
}
