package dev.dockslip.storage.state;

import org.jspecify.annotations.Nullable;

/** A failure of the state store's disk or files. The node must stop. */
public class StateStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  StateStoreException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
