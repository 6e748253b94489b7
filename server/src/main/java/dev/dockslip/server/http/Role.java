package dev.dockslip.server.http;

/** The permission that a route requires. */
public enum Role {
  /** None: the route reveals nothing about keys or the application. */
  PUBLIC,
  /** Submits events. */
  PRODUCE,
  /** Reads state, journals, outputs, status and metrics. */
  CONSUME,
  /** Reads only metrics. */
  METRICS,
  /** Runs operator commands. */
  ADMIN
}
