package dev.dockslip.storage.state;

import java.nio.file.Path;

/** A segment file is missing, or its bytes are not those that were written. */
final class CorruptSegmentException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CorruptSegmentException(Path file, String problem) {
    super("segment " + file + " " + problem);
  }
}
