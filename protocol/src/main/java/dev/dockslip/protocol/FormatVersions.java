package dev.dockslip.protocol;

/**
 * The values of {@link Placement#formatVersion} at which this release can run. The version covers
 * what nodes store and send each other. docs/formats.md has the rules for adding one.
 */
public final class FormatVersions {
  /**
   * The oldest version, at which a new cluster starts. Data of an earlier version takes this one
   * when it is opened, because that upgrade restarts all nodes together.
   */
  public static final int MIN = 4;

  /** The newest version. */
  public static final int MAX = 5;

  private FormatVersions() {}
}
