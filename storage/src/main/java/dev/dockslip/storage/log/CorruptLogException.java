package dev.dockslip.storage.log;

import java.io.IOException;

/** Durable data of the log is damaged or missing. */
final class CorruptLogException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptLogException(String message) {
    super(message);
  }
}
