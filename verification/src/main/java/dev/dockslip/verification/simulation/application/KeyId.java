package dev.dockslip.verification.simulation.application;

/** A key and its type. */
public record KeyId(String keyType, String key) {
  @Override
  public String toString() {
    return keyType + ":" + key;
  }
}
