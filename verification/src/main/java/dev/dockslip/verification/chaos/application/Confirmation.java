package dev.dockslip.verification.chaos.application;

/** The response of a mock service, such as {@code hold-17}. */
public record Confirmation(String id) {
  /** Returns the service's number for the execution. */
  public long parseNumber() {
    return Long.parseLong(id.substring(id.indexOf('-') + 1));
  }
}
