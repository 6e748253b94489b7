package dev.dockslip.benchmarks.fleet.application;

import java.util.ArrayList;
import java.util.List;

/** A value that grows by one position with each GPS ping. */
public record Route(List<Position> positions) {
  public static final Route EMPTY = new Route(List.of());

  /** Appends {@code position}, or starts a new route with it if this one has {@code maxLength}. */
  public Route appendPosition(Position position, int maxLength) {
    List<Position> appended = new ArrayList<>(positions.size() < maxLength ? positions : List.of());
    appended.add(position);
    return new Route(appended);
  }
}
