package dev.dockslip.archive;

import java.io.IOException;

/** The archive lacks an object that is needed, or has one that must not be used. */
public final class ArchiveException extends IOException {
  private static final long serialVersionUID = 1;

  public ArchiveException(String message) {
    super(message);
  }

  /** Creates the exception for the object {@code name}. {@code problem} is a verb phrase. */
  public static ArchiveException forObject(String name, String problem) {
    return new ArchiveException("archive object " + name + " " + problem);
  }
}
