package dev.dockslip.storage.state;

import org.jspecify.annotations.Nullable;

/**
 * The state store's files are damaged or missing, so it needs a {@link StoreRepair}. Once a running
 * store has thrown this, every later opening does too.
 */
public final class CorruptStateStoreException extends StateStoreException {
  private static final long serialVersionUID = 1;

  CorruptStateStoreException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
