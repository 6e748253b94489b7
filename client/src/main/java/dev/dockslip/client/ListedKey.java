package dev.dockslip.client;

import dev.dockslip.protocol.message.KeyEntry;

/** An entry of a {@link KeyPage}. */
public final class ListedKey {
  private final KeyEntry entry;

  ListedKey(KeyEntry entry) {
    this.entry = entry;
  }

  public String getKey() {
    return entry.key();
  }

  @Override
  public String toString() {
    return entry.key();
  }
}
