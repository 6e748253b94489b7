package dev.dockslip.benchmarks.fleet.application;

import dev.dockslip.examples.freight.SnakeCaseJson;
import java.util.List;

/** A large value of which each event changes only {@code revision}. */
public record Manifest(long revision, List<Item> items) {
  /** One line of a manifest. */
  @SnakeCaseJson
  public record Item(String sku, String description, int quantity, int weightGrams) {}

  public Manifest incrementRevision() {
    return new Manifest(revision + 1, items);
  }
}
