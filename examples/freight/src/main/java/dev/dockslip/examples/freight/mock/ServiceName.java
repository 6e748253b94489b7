package dev.dockslip.examples.freight.mock;

import java.util.Locale;

/** The mock services. Each serves {@code POST /<name>}, with its name in lower case. */
public enum ServiceName {
  TEXTS("text-"),
  PAYMENTS("hold-"),
  DOCKS("booking-");

  private final String confirmationPrefix;

  ServiceName(String confirmationPrefix) {
    this.confirmationPrefix = confirmationPrefix;
  }

  /** Returns the name in URLs and file names. */
  public String getPathSegment() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the response to the service's execution number {@code sequenceNumber}. */
  String formatResponse(int sequenceNumber) {
    return "{\"id\":\"" + confirmationPrefix + sequenceNumber + "\"}";
  }
}
