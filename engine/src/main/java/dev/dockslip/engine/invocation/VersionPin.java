package dev.dockslip.engine.invocation;

import dev.dockslip.api.Application;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/**
 * The application version that made an invocation's latest call, or else the call whose result it
 * handles.
 *
 * @param isReleased whether that version has failed, so that the next run tries the current one
 */
public record VersionPin(String version, boolean isReleased) {
  /** That of an event or timer without calls, which always runs on the current version. */
  public static final VersionPin NONE = new VersionPin("", true);

  static VersionPin readFrom(ByteReader reader) {
    return new VersionPin(reader.readString(), reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(version).writeBoolean(isReleased);
  }

  /** Returns the pinned version if {@code current} has it, and otherwise {@code current}. */
  public Application selectApplication(Application current) {
    return isReleased ? current : current.otherVersions().getOrDefault(version, current);
  }

  /**
   * Returns the pin after {@code failedVersion} has paused the key. An operator's retries thereby
   * alternate: the current version may hold a fix, and the pinned one is known not to diverge.
   */
  VersionPin afterFailureOf(String failedVersion) {
    return equals(NONE) ? NONE : new VersionPin(version, failedVersion.equals(version));
  }
}
